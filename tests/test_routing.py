"""Headquarters with a default route, two branches, and a route for each VM, with strongSwan."""

import contextlib
import ipaddress
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from harness.api import CheckedConnection
from harness.cluster import CLOUD_PREFIX, OFFICE_HOST, ROUTER_MAC, Cluster, make_network_options
from harness.namespace import NetworkNamespace
from harness.namespace_site import VXLAN_ADDRESS
from harness.office import OFFICE_HOSTS, Office, OfficeSite, get_prefix, probe_path
from harness.process import wait_until

NETWORK_PATH = "/v1/tenants/acme/networks/prod"
VM_ADDRESSES = [str(ipaddress.IPv4Address("10.2.1.2") + 100 * index) for index in range(500)]
VTEP_ADDRESSES = [f"198.18.{index}.2" for index in range(3)]
HEADQUARTERS_HOST = "172.16.0.1"
BRANCH_HOSTS = OFFICE_HOSTS[1:]  # The namespace of headquarters has these addresses too.


class RoutedNetwork:
    """The VM with index N is behind the VTEP with index N modulo 3."""

    def __init__(self, directory: Path, resources: contextlib.ExitStack, data_path: str) -> None:
        self.site = OfficeSite(directory, resources, data_path)
        self.cluster = self.site.cluster
        self._link_count = 0
        self.hypervisors = [self._add_hypervisor(index) for index in range(len(VTEP_ADDRESSES))]
        self.cluster.run_json("network update acme/prod", selector="10.2.0.0/16")
        self.site.office.run_commands(f"ip address add {HEADQUARTERS_HOST}/32 dev lo")
        self.headquarters = Office(self.site, resources, "headquarters", remote_prefix="0.0.0.0/0")
        self.headquarters.connect_device()
        self.offices = {HEADQUARTERS_HOST: self.headquarters,
                        **{host: self.add_branch(host, resources) for host in BRANCH_HOSTS}}

        api = self.site.gateway.call_function(lambda: CheckedConnection(self.cluster))
        for index, address in enumerate(VM_ADDRESSES):
            route = {"prefix": address, "vtep": VTEP_ADDRESSES[index % 3], "router_mac": ROUTER_MAC}
            api.call_api("POST", f"{NETWORK_PATH}/add-route", {"routes": [route]})
        for host, office in self.offices.items():
            self.wait_for_vm(office, host, len(VM_ADDRESSES) - 1)

    def add_branch(self, host: str, resources: contextlib.ExitStack) -> Office:
        namespace = self._add_namespace()
        namespace.run_commands(f"ip address add {host}/32 dev lo")
        name = f"branch-{self._link_count}"
        branch = Office(self.site, resources, name, namespace, peer_id=f"{name}.example",
                        remote_prefix=get_prefix(host))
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

    def _add_namespace(self) -> NetworkNamespace:
        """Return a namespace with the address 198.18.N.2 on link N of the gateway."""
        namespace = self.site.resources.enter_context(contextlib.closing(NetworkNamespace()))
        interface, subnet = f"link{self._link_count}", f"198.18.{self._link_count}"
        self._link_count += 1
        self.site.gateway.add_link(interface, f"{subnet}.1", namespace, f"{subnet}.2")
        for end in (namespace, self.site.gateway):
            end.disable_offloads(interface)
        namespace.run_commands(f"ip route add default via {subnet}.1")
        return namespace

    def _add_hypervisor(self, index: int) -> NetworkNamespace:
        namespace = self._add_namespace()
        namespace.run_commands(
            f"ip link add vxlan0 address {ROUTER_MAC} type vxlan id 100 "
            f"local {VTEP_ADDRESSES[index]} remote {VXLAN_ADDRESS} dstport 4789",
            "ip link set vxlan0 up",
            *(f"ip address add {address}/32 dev vxlan0" for address in VM_ADDRESSES[index::3]),
            *(f"ip route add {prefix} via 169.254.0.1 dev vxlan0 onlink"
              for prefix in ("10.1.0.0/16", get_prefix(HEADQUARTERS_HOST))))
        return namespace


@pytest.fixture(scope="module")
def network(tmp_path_factory: pytest.TempPathFactory, data_path: str) -> Iterator[RoutedNetwork]:
    with contextlib.ExitStack() as resources:
        yield RoutedNetwork(tmp_path_factory.mktemp("site"), resources, data_path)


@pytest.mark.interop
def test_each_office_reaches_every_vm_through_its_first_child_sa(network: RoutedNetwork) -> None:
    for host, office in network.offices.items():
        for vm_index in range(len(VM_ADDRESSES)):
            network.wait_for_vm(office, host, vm_index)
        assert office.device.list_sa_ids("INSTALLED") == [1]


@pytest.mark.interop
def test_route_of_a_vm_moves_and_ends_without_a_new_child_sa(network: RoutedNetwork) -> None:
    office, address = network.headquarters, VM_ADDRESSES[3]
    expected_sa_ids = office.device.list_sa_ids("INSTALLED")

    def route_vm_to(vtep_index: int) -> None:
        result = network.cluster.run_json("network add-route acme/prod", prefix=address,
                                          vtep=VTEP_ADDRESSES[vtep_index], router_mac=ROUTER_MAC)
        assert result["route_count"] == 1 + len(VM_ADDRESSES)
        network.wait_for_vm(office, HEADQUARTERS_HOST, 3, vtep_index)

    network.hypervisors[1].run_commands(f"ip address add {address}/32 dev vxlan0")
    route_vm_to(1)
    network.cluster.run_json("network remove-route acme/prod", prefix=address)
    wait_until(lambda: not network.probe_vm(office, HEADQUARTERS_HOST, 3, 1)[0],
               "the VM receives nothing")
    route_vm_to(0)
    assert office.device.list_sa_ids("INSTALLED") == expected_sa_ids


@pytest.mark.interop
def test_headquarters_cannot_use_the_addresses_of_a_branch(network: RoutedNetwork) -> None:
    def count_mismatches() -> int:
        return network.site.gateway.call_function(
            lambda: network.cluster.get_drop_count("selector_mismatch"))

    for _ in network.headquarters.iterate_placements():
        network.wait_for_vm(network.headquarters, HEADQUARTERS_HOST, 0)
        for host in BRANCH_HOSTS:
            drop_count = count_mismatches()
            assert network.probe_vm(network.headquarters, host, 0) == [False, False]
            wait_until(lambda: count_mismatches() > drop_count, "the node counts the forged packet")
            network.wait_for_vm(network.offices[host], host, 0)


@pytest.mark.interop
def test_branch_has_its_addresses_from_its_creation_to_its_deletion(network: RoutedNetwork) -> None:
    network.wait_for_vm(network.headquarters, OFFICE_HOST, 0)
    with contextlib.ExitStack() as resources:
        branch = network.add_branch(OFFICE_HOST, resources)
        network.wait_for_vm(branch, OFFICE_HOST, 0)
        branch.device.run_swanctl(f"--terminate --ike {branch.tunnel.replace('/', '-')}")
        wait_until(lambda: str(branch.show_tunnel()["state"]) == "down", "the branch is down")
        wait_until(lambda: not any(network.probe_vm(network.headquarters, OFFICE_HOST, 0)),
                   "headquarters has lost the addresses")
    network.wait_for_vm(network.headquarters, OFFICE_HOST, 0)


def test_concurrent_route_changes_keep_each_other(cluster: Cluster) -> None:
    cluster.run_json("tenant create acme")
    [route] = cluster.run_json("network create acme/prod", **make_network_options())["routes"]
    token = cluster.run_json("token create acme/admin")["token"]
    connections = [CheckedConnection(cluster, token, index) for index in range(3)]
    prefixes = [f"{address}/32" for address in VM_ADDRESSES[:90]]

    def add_routes(index: int) -> None:
        for prefix in prefixes[index::3]:
            connections[index].call_api("POST", f"{NETWORK_PATH}/add-route",
                                        {"routes": [{**route, "prefix": prefix}]})

    with ThreadPoolExecutor() as executor:
        list(executor.map(add_routes, range(3)))

    expected_prefixes = [CLOUD_PREFIX, *prefixes]
    for action, body, expected_status, expected_field in [
            ("add-route", {"routes": [{**route, "vtep": "127.0.0.9"}]}, 400, "routes[0].vtep"),
            ("add-route", {"routes": [route, route]}, 400, "routes[1].prefix"),
            ("remove-route", {"prefixes": [CLOUD_PREFIX, "10.9.0.0/24"]}, 404, "prefixes"),
            ("remove-route", {"prefixes": expected_prefixes}, 409, None)]:
        problem = connections[0].send_request("POST", f"{NETWORK_PATH}/{action}", body).body
        assert (problem["status"], problem.get("field")) == (expected_status, expected_field)
    stored = connections[0].call_api("GET", NETWORK_PATH)
    assert sorted(route["prefix"] for route in stored["routes"]) == sorted(expected_prefixes)
    assert stored["effective_selectors"] == ["10.2.0.0/18"]
