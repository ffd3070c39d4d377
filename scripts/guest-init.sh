#!/bin/busybox sh
# shellcheck shell=sh
# The first process of the guest that build-guest-image.sh builds. It ends in a shell that reads
# the commands of tests/harness/guest.py from the serial console.
export PATH=/usr/sbin:/usr/bin
busybox mount -t proc proc /proc
busybox --install -s
mount -t sysfs sysfs /sys
mount -t devtmpfs devtmpfs /dev
while read -r module; do insmod "$module"; done < /modules/order
printf '%s\n' 'root:x:0:0::/:/bin/sh' '_iked:x:100:100::/var/empty:/bin/false' > /etc/passwd
printf '%s\n' 'root:x:0:' '_iked:x:100:' > /etc/group
touch /etc/hosts /etc/resolv.conf
stty raw -echo
echo "guest is ready"
# A pipe keeps the shell from prompting and from editing lines. cat would block it in sendfile().
dd bs=4096 | sh
