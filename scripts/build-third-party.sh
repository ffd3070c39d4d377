#!/usr/bin/env bash
# Usage: build-third-party.sh openssl|strongswan
# Builds a program that Debian 12 has only without ML-KEM, from Debian 13's source package:
#   openssl     a static libcrypto 3.5, which the gateway links
#   strongswan  strongSwan 6, a peer for the tests
# The result is a subdirectory of $IPSECGW_THIRD_PARTY, by default of build/third_party. It is
# complete once it has the file `version`. Delete it to build the newest source package.
set -euo pipefail
package=$1
scripts_directory=$(realpath "$(dirname "$0")")
output_directory=$(realpath --canonicalize-missing \
  "${IPSECGW_THIRD_PARTY:-$scripts_directory/../build/third_party}/$package")
job_count=6
unset MAKEFLAGS MAKELEVEL

build_openssl() {
  ./Configure -fPIC no-{shared,module,dso,engine,legacy} \
    no-{apps,docs,tests,makedepend,deprecated,autoload-config,atexit,err,filenames,thread-pool} \
    no-{tls,dtls,quic,sock,http,cmp,cms,comp,ct,ocsp,srp,ts,ui-console,async,rfc3779} \
    no-{dh,dsa,ec,ml-dsa,slh-dsa,sm2,sm3,sm4,argon2,aria,bf,blake2,camellia,cast,chacha,cmac} \
    no-{des,idea,md4,mdc2,ocb,poly1305,rc2,rc4,rmd160,scrypt,seed,siphash,siv,whirlpool}
  make --jobs $job_count build_generated
  make --jobs $job_count libcrypto.a
  install -D --mode=644 --target-directory="$output_directory" libcrypto.a
  install -D --mode=644 --target-directory="$output_directory/include/openssl" include/openssl/*.h
}

# Its ML-KEM is the plugin `ml`, which shares no code with OpenSSL's.
build_strongswan() {
  find . -type f -exec touch --reference=configure {} +  # Or Debian's patches make it run automake.
  ./configure CFLAGS=-O1 --prefix="$output_directory" --sysconfdir=/etc --with-piddir=/run \
    --disable-{defaults,dependency-tracking,static} --enable-{monolithic,charon,ikev2,swanctl,vici} \
    --enable-{random,nonce,pem,pkcs1,pkcs8,x509,constraints,openssl,kdf,ml,md4,des} \
    --enable-{kernel-libipsec,kernel-netlink,socket-default,eap-identity,eap-mschapv2}
  make --jobs $job_count --directory src
  make --directory src install DESTDIR="$PWD/installed"
  cp --archive "installed$output_directory/." "$output_directory"
}

[[ ! -e $output_directory/version ]] || exit 0
mkdir -p "$output_directory"
exec {lock}> "$output_directory.lock"
flock $lock  # Several build directories share the result.
[[ ! -e $output_directory/version ]] || exit 0

source_directory=$(mktemp --directory)
trap 'rm -rf "$source_directory"' EXIT
log_path=$output_directory.log
(
  version=$("$scripts_directory/fetch-debian-source.sh" "$package" "$source_directory/source")
  cd "$source_directory/source"
  "build_$package"
  echo "$package (= $version)" > "$output_directory/version"
) > "$log_path" 2>&1 &
wait $! || {
  tail "$log_path"
  echo "Cannot build $package from Debian 13's source package: see $log_path"
  exit 1
} >&2
