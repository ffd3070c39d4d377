#!/usr/bin/env bash
# The office and the tenant network of the README's first tunnel. It needs root.
#
#   namespace acme-office               this machine                  namespace acme-cloud
#   10.1.0.2, strongSwan  == ESP ==>  192.0.2.1  198.51.100.1  == VXLAN ==>  10.2.0.2
#
#   up       creates both namespaces and their links
#   connect  starts strongSwan in the office, with the swanctl.conf on standard input
#   down     stops strongSwan, and deletes what `up` created
set -euo pipefail

readonly state_directory=/run/ipsecgw-example
readonly timeout_seconds=120

exit_with_error() {
  echo "$0: $*" >&2
  exit 1
}

# Creates namespace $1 with address $2.2, linked to address $2.1 on this machine.
add_namespace() {
  ip netns add "$1"
  ip link add "$1" up type veth peer name eth0 netns "$1"
  ip address add "$2.1/24" dev "$1"
  ip -n "$1" address add "$2.2/24" dev eth0
  ip -n "$1" link set eth0 up
  ip -n "$1" link set lo up
}

create_network() {
  [[ ! -e $state_directory ]] || exit_with_error "the network exists; run 'down' first"
  "$(dirname "$0")/install-packages.sh" example
  [[ -z $(ss --no-header --udp --listening src 0.0.0.0/32 sport 500) ]] ||
    exit_with_error "the gateway needs UDP port 500, which is in use." \
      "If Debian's own strongSwan has it, run 'systemctl stop strongswan-starter'"
  mkdir --mode=700 "$state_directory"

  add_namespace acme-office 192.0.2
  ip -n acme-office address add 10.1.0.2/32 dev lo

  add_namespace acme-cloud 198.51.100
  ip -n acme-cloud link add vxlan0 address 02:00:00:00:00:02 mtu 1400 up \
    type vxlan id 100 local 198.51.100.2 remote 198.51.100.1 dstport 4789
  ip -n acme-cloud address add 10.2.0.2/24 dev vxlan0
  ip -n acme-cloud route add 10.1.0.0/24 dev vxlan0
}

wait_for_log_text() {
  until grep --quiet "$1" "$state_directory/charon.log"; do
    if [[ -z $(jobs -r) ]] || ((SECONDS > timeout_seconds)); then
      cat "$state_directory/charon.log" >&2
      exit_with_error "strongSwan exited or did not log '$1' within $timeout_seconds s"
    fi
    sleep 0.1
  done
}

connect_office() {
  [[ -d $state_directory && ! -e $state_directory/charon.log ]] ||
    exit_with_error "run 'connect' once after each 'up'"
  cd "$state_directory"
  cat > swanctl.conf
  [[ -s swanctl.conf ]] || exit_with_error "expected a swanctl.conf on standard input"
  # kernel-libipsec runs ESP in user space, so the kernel needs no IPsec support.
  cat > strongswan.conf <<'END'
charon {
  load = random nonce openssl kdf kernel-libipsec kernel-netlink socket-default vici
  start-scripts {
    load = /usr/sbin/swanctl --load-all
  }
  filelog {
    stderr {
      flush_line = yes
    }
  }
}
END
  # The mounts are private to the daemon. Debian's AppArmor profiles allow only these paths.
  : > charon.log
  ip netns exec acme-office sh -ec '
    mount --bind strongswan.conf /etc/strongswan.conf
    mount --bind . /etc/swanctl
    mount -t tmpfs tmpfs /run
    exec /usr/lib/ipsec/charon' &>> charon.log &
  wait_for_log_text 'CHILD_SA .* established'
}

delete_network() {
  for namespace in acme-office acme-cloud; do
    [[ -e /run/netns/$namespace ]] || continue
    ip netns pids "$namespace" | xargs --no-run-if-empty kill
    ip link delete "$namespace"
    ip netns delete "$namespace"
  done
  rm -rf "$state_directory"
}

((EUID == 0)) || exit_with_error "root is required to manage network namespaces"
case "$*" in
  up) create_network ;;
  connect) connect_office ;;
  down) delete_network ;;
  *) echo "Usage: $0 up|connect|down" >&2; exit 2 ;;
esac
