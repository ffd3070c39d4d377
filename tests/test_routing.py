"""Headquarters with a default route, two branches, and a route for each VM, with strongSwan."""

import contextlib
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.api import CheckedConnection
from harness.cluster import CLOUD_PREFIX, OFFICE_HOST, ROUTER_MAC, Cluster, make_network_options
from harness.process import wait_until
from harness.routed_network import (BRANCH_HOSTS, HEADQUARTERS_HOST, NETWORK_PATH, VM_ADDRESSES,
                                    VTEP_ADDRESSES, RoutedNetwork)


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
