"""Headquarters with a default route, two branches, and a route for each VM, with strongSwan."""

import contextlib
import ipaddress
from collections.abc import Sequence
from pathlib import Path

from harness.api import CheckedConnection
from harness.cluster import ROUTER_MAC
from harness.namespace import NetworkNamespace
from harness.namespace_site import VXLAN_ADDRESS
from harness.office import OFFICE_HOSTS, Office, OfficeSite, get_prefix, probe_path
from harness.process import wait_until

NETWORK_PATH = "/v1/tenants/acme/networks/prod"
VM_ADDRESSES = [str(ipaddress.IPv4Address("10.2.1.2") + 100 * index) for index in range(500)]
VTEP_ADDRESSES = [f"198.18.{index}.2" for index in range(3)]
HEADQUARTERS_HOST = "172.16.0.1"
BRANCH_HOSTS = OFFICE_HOSTS[1:]  # The namespace of headquarters has these addresses too.
# Transit must fit the front ends' calibrated capacity on the direct path, also on a slow machine.
COMMITTED_PACKET_RATE = 1500


class RoutedNetwork:
    """The VM with index N is behind the VTEP with index N modulo 3."""

    def __init__(self, directory: Path, resources: contextlib.ExitStack, data_path: str,
                 branch_hosts: Sequence[str] = BRANCH_HOSTS, **network_options: object) -> None:
        self.site = OfficeSite(directory, resources, data_path)
        self.cluster = self.site.cluster
        self.hypervisors = [self._add_hypervisor(index) for index in range(len(VTEP_ADDRESSES))]
        self.cluster.run_json("network update acme/prod", selector="10.2.0.0/16", **network_options)
        self.site.office.run_commands(f"ip address add {HEADQUARTERS_HOST}/32 dev lo")
        self.headquarters = Office(self.site, resources, "headquarters", remote_prefix="0.0.0.0/0",
                                   committed_packet_rate=COMMITTED_PACKET_RATE)
        self.headquarters.connect_device()
        self.offices = {HEADQUARTERS_HOST: self.headquarters,
                        **{host: self.add_branch(host, resources) for host in branch_hosts}}

        api = self.site.gateway.call_function(lambda: CheckedConnection(self.cluster))
        for index, address in enumerate(VM_ADDRESSES):
            route = {"prefix": address, "vtep": VTEP_ADDRESSES[index % 3], "router_mac": ROUTER_MAC}
            api.call_api("POST", f"{NETWORK_PATH}/add-route", {"routes": [route]})
        for host, office in self.offices.items():
            self.wait_for_vm(office, host, len(VM_ADDRESSES) - 1)

    def add_branch(self, host: str, resources: contextlib.ExitStack) -> Office:
        namespace = self.site.add_namespace()
        namespace.run_commands(f"ip address add {host}/32 dev lo")
        name = f"branch-{self.site.link_count}"
        branch = Office(self.site, resources, name, namespace, peer_id=f"{name}.example",
                        remote_prefix=get_prefix(host), committed_packet_rate=COMMITTED_PACKET_RATE)
        branch.start_device(branch.get_device_config())
        return branch

    def probe_vm(self, office: Office, host: str, vm_index: int,
                 vtep_index: int | None = None) -> list[bool]:
        """Return whether a datagram passes to the VM, and whether one passes from it."""
        hypervisor = self.hypervisors[vm_index % 3 if vtep_index is None else vtep_index]
        return [probe_path(office.namespace, host, hypervisor, VM_ADDRESSES[vm_index]),
                probe_path(hypervisor, VM_ADDRESSES[vm_index], office.namespace, host)]

    def wait_for_vm(self, office: Office, host: str, vm_index: int,
                    vtep_index: int | None = None) -> None:
        wait_until(lambda: all(self.probe_vm(office, host, vm_index, vtep_index)),
                   f"{host} of {office.tunnel} and VM {vm_index} reach each other")

    def _add_hypervisor(self, index: int) -> NetworkNamespace:
        namespace = self.site.add_namespace()
        namespace.run_commands(
            f"ip link add vxlan0 address {ROUTER_MAC} type vxlan id 100 "
            f"local {VTEP_ADDRESSES[index]} remote {VXLAN_ADDRESS} dstport 4789",
            "ip link set vxlan0 up",
            *(f"ip address add {address}/32 dev vxlan0" for address in VM_ADDRESSES[index::3]),
            *(f"ip route add {prefix} via 169.254.0.1 dev vxlan0 onlink"
              for prefix in ("10.1.0.0/16", get_prefix(HEADQUARTERS_HOST))))
        return namespace
