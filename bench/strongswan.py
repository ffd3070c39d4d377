"""strongSwan as a responder for any number of peers, with ESP in user space (kernel-libipsec)."""

import ipaddress

from bench.gateway import ExternalGateway, Tunnel
from bench.testbed import GATEWAY_ADDRESS, NETWORK_PREFIX_RANGE, PEER_PREFIX_RANGE, QUEUE_LENGTH
from harness.strongswan import run_strongswan

CONNECTION = """
connections {{
  offices {{
    local_addrs = {gateway_address}
    proposals = aes256gcm16-prfsha256-x25519
    local {{
      auth = psk
      id = {gateway_id}
    }}
    remote {{
      auth = psk
    }}
    children {{
      office {{
        local_ts = {network_range}
        remote_ts = {peer_range}
        esp_proposals = aes256gcm16
      }}
    }}
  }}
}}
secrets {{
  ike {{
    secret = "{psk}"
  }}
}}
"""


class StrongSwanGateway(ExternalGateway):
    kind = "ike"

    def start_with_tunnels(self, tunnels: list[Tunnel]) -> None:
        testbed = self.testbed
        # kernel-libipsec installs a route only if the machine has an address in the local selector.
        batch_path = testbed.directory / "addresses"
        batch_path.write_text("".join(
            f"address add {ipaddress.ip_network(prefix)[2]} dev {testbed.lan.gateway_end.name}\n"
            for prefix in {tunnel["network_prefix"] for tunnel in tunnels}))
        testbed.namespace.run_commands(f"ip -batch {batch_path}", "sysctl net.ipv4.ip_forward=1")
        config = CONNECTION.format(gateway_address=GATEWAY_ADDRESS, peer_range=PEER_PREFIX_RANGE,
                                   network_range=NETWORK_PREFIX_RANGE, **tunnels[0])
        daemon = testbed.resources.enter_context(
            run_strongswan(testbed.namespace, config, testbed.directory))
        testbed.namespace.run_commands(f"ip link set ipsec0 txqueuelen {QUEUE_LENGTH}")
        self.process_roles = {daemon.pid: "charon"}
