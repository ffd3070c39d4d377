#!/bin/sh
# Usage: announce-addresses.sh METRICS_ENDPOINT...
# Has BIRD announce the group's addresses while a front end of this machine is healthy. It repeats
# each command, because BIRD may have restarted.
while :; do
  action=disable
  # Each is asked twice, so that one late answer withdraws nothing.
  for endpoint in "$@" "$@"; do
    if check-frontend.sh "$endpoint" most_nodes; then
      action=enable
      break
    fi
  done
  birdc "$action" '"ipsecgw_*"' > /dev/null
  sleep 0.3
done
