"""A host behind a NAT in a site's office, whose mapping a test can change."""

import contextlib
import itertools

from harness.namespace import NetworkNamespace
from harness.namespace_site import DEVICE_ADDRESS, NamespaceSite

_host_numbers = itertools.count(1)
_outside_ports = itertools.count(20000)


class NatHost:
    """Its IKE ports 500 and 4500 appear as other ports of DEVICE_ADDRESS."""

    def __init__(self, site: NamespaceSite, resources: contextlib.ExitStack) -> None:
        number = next(_host_numbers)
        self._router, self._name = site.office, f"lan{number}"
        self._address = f"172.16.{number}.2"
        self.namespace = resources.enter_context(contextlib.closing(NetworkNamespace()))
        self._router.add_link(self._name, f"172.16.{number}.1", self.namespace, self._address)
        self.namespace.disable_offloads(self._name)
        self.namespace.run_commands(f"ip route add default via 172.16.{number}.1")
        self._router.run_commands(
            "sysctl -w net.ipv4.ip_forward=1", f"nft add table ip {self._name}",
            *(f"nft add chain ip {self._name} {hook} {{ type filter hook {hook} priority 0 ; }}"
              for hook in ("prerouting", "postrouting")))
        resources.callback(self._router.run_commands, f"nft delete table ip {self._name}")
        self.replace_mapping()

    def replace_mapping(self) -> None:
        commands = [f"flush table ip {self._name}"]
        for port in (500, 4500):
            outside_port = next(_outside_ports)
            # nftables would adjust the zero checksum of ESP as if it were a real one.
            commands += [
                f"add rule ip {self._name} prerouting udp dport {outside_port} "
                f"ip daddr set {self._address} udp dport set {port} udp checksum set 0",
                f"add rule ip {self._name} postrouting ip saddr {self._address} udp sport {port} "
                f"ip saddr set {DEVICE_ADDRESS} udp sport set {outside_port}"]
        self._router.run_commands("nft " + " ; ".join(commands))

    def disconnect(self) -> None:
        """Drop its packets until replace_mapping(). It keeps its carrier and its address."""
        self._router.run_commands(
            f"nft flush table ip {self._name} ; "
            f"add rule ip {self._name} postrouting ip saddr {self._address} drop")
