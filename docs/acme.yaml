tenants:
  - name: acme
    max_committed_rate: 1 Gbit/s
networks:
  - tenant: acme
    name: prod
    vni: 100
    routes:
      - {prefix: 10.2.0.0/24, vtep: 198.51.100.2, router_mac: "02:00:00:00:00:02"}
tunnels:
  - tenant: acme
    name: office
    network: prod
    peer_id: office.acme.example
    remote_prefixes: [10.1.0.0/24]
    committed_rate: 20mbit
    child_lifetime: 30min
