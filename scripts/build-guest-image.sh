#!/usr/bin/env bash
# Usage: build-guest-image.sh OUTPUT_DIRECTORY
# Writes vmlinuz and initramfs.cpio: a QEMU guest with kernel ESP, BIRD, strongSwan, Libreswan and
# OpenIKED. Packages that conflict with this machine's are unpacked instead of installed. All other
# files are this machine's, from the groups [test] and [interop] of packages.txt.
set -euo pipefail
PATH=$PATH:/usr/sbin:/sbin
init_script=$(realpath "$(dirname "$0")/guest-init.sh")
mkdir -p "$1"
cd "$1"
rm -rf packages kernel root
mkdir -p packages root/{dev,etc,proc,run,sys,tmp,var/empty,usr/{bin,sbin,lib,lib64}}
for directory in bin sbin lib lib64; do ln -s "usr/$directory" "root/$directory"; done
ln -s /run root/var/run

unpack_package() {
  dpkg-deb --fsys-tarfile packages/"$1"_*.deb |
    tar --extract --keep-directory-symlink --exclude=./usr/share --directory=root
}

kernel_package=$(apt-cache depends linux-image-cloud-amd64 | awk '$2 ~ /^linux-image/ { print $2 }')
(cd packages && apt-get download --quiet "$kernel_package" busybox-static libreswan openiked)
for package in busybox-static libreswan openiked; do unpack_package "$package"; done

dpkg-deb --extract packages/linux-image-*.deb kernel
kernel_version=${kernel_package#linux-image-}
depmod --basedir kernel "$kernel_version"
modprobe --dirname "$PWD/kernel" --set-version "$kernel_version" --config /dev/null \
  --show-depends --all virtio_pci virtio_net virtio-rng tun vfio-pci sha512_generic ctr drbg \
  ghash-generic gcm seqiv echainiv authenc authencesn xfrm_user xfrm_interface dummy af_key esp4 |
  awk '$1 == "insmod" && !seen[$2]++ { print $2 }' | while read -r module; do
  install -D "$module" "root/modules/${module##*/}"
  echo "/modules/${module##*/}" >> root/modules/order
done

programs=(/usr/lib/ipsec/charon /usr/sbin/{swanctl,bird} /usr/bin/{certutil,pk12util} /bin/ip
  /usr/lib/ipsec/plugins/libstrongswan-{random,nonce,openssl,kdf,pem,pkcs1,pkcs8,x509}.so
  /usr/lib/ipsec/plugins/libstrongswan-{kernel-netlink,socket-default,vici}.so
  /usr/lib/x86_64-linux-gnu/{libsoftokn3.so,libfreeblpriv3.so,libgcc_s.so.1}
  /usr/lib/x86_64-linux-gnu/ossl-modules/legacy.so)
mapfile -t libraries < <(ldd "${programs[@]}" root/usr/sbin/{iked,ikectl} \
  root/usr/libexec/ipsec/{pluto,addconn,whack} | grep -oP '/\S+(?= \(0x)' | sort -u)
for file in "${programs[@]}" "${libraries[@]}"; do install -D "$file" "root$file"; done
install "$init_script" root/init

cp "kernel/boot/vmlinuz-$kernel_version" vmlinuz
(cd root && find . | cpio --create --format=newc --owner=0:0 --quiet) > initramfs.partial
mv initramfs.partial initramfs.cpio
rm -rf packages kernel root
