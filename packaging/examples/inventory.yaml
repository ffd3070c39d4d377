# The smallest deployment that survives the loss of any rack. This writes each machine's files:
#
#   ipsecgw cluster generate --inventory inventory.yaml --output-dir deployment
frontend_groups:
  - name: default
    gateway_address: 192.0.2.1    # Where customers' devices connect.
    vxlan_address: 198.51.100.1   # Where tenant networks send VXLAN.
    addressing: bgp               # The routers spread the flows over all front ends.
    bgp: {local_as: 65001, router_as: 65000, peer_routers: [192.0.2.254], tenant_routers: [198.51.100.254]}
    # Hosts beyond the routers of each side that answer ping.
    peer_responders: [203.0.113.10, 203.0.113.11]
    tenant_responders: [198.18.0.10, 198.18.0.11]
machines:
  - {name: c1, address: 10.0.0.11, roles: [store, controller], failure_domain: rack-1}
  - {name: c2, address: 10.0.0.12, roles: [store, controller], failure_domain: rack-2}
  - {name: c3, address: 10.0.0.13, roles: [store, controller], failure_domain: rack-3}
  - {name: e1, address: 10.0.2.1, roles: [frontend], failure_domain: rack-1}
  - {name: e2, address: 10.0.2.2, roles: [frontend], failure_domain: rack-2}
  - {name: n1, address: 10.0.4.1, roles: [node], failure_domain: rack-1}
  - {name: n2, address: 10.0.4.2, roles: [node], failure_domain: rack-2}
  - {name: n3, address: 10.0.4.3, roles: [node], failure_domain: rack-3}
  - {name: n4, address: 10.0.4.4, roles: [node], failure_domain: rack-4}
data_path: direct
mtu: 9000     # Of the internal network.
workers: 2    # Packet threads of each node.
frontend: {peer_interfaces: wan0, tenant_interfaces: vtep0}
node: {peer_interfaces: wan0, tenant_interfaces: vtep0}
