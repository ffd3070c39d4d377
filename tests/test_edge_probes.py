"""Probes of the responders beyond the routers of the example deployment."""

import contextlib
import json
from collections.abc import Iterator
from pathlib import Path

import pytest

from harness.echo_responder import serve_udp_echo
from harness.procedures import run_under_load
from harness.process import run_command, wait_until
from harness.routed_deployment import RoutedDeployment, get_machine_number, make_machine
from harness.timing import Timing

pytestmark = pytest.mark.failure_detection

MACHINES = [make_machine(1, "store", "controller", "node"), make_machine(2, "node"),
            make_machine(3, "node"), make_machine(4, "frontend"), make_machine(5, "frontend")]
NODES = ["node-m1", "node-m2", "node-m3"]
WITHDRAWAL_MESSAGE = "leaving the traffic to other members"


@pytest.fixture
def deployment(tmp_path: Path) -> Iterator[RoutedDeployment]:
    with contextlib.ExitStack() as stack:
        yield RoutedDeployment(tmp_path, stack, machine_count=5)


def start_cluster(deployment: RoutedDeployment) -> None:
    deployment.generate_files(MACHINES).check_returncode()
    deployment.start_roles()


@contextlib.contextmanager
def filter_at_router(deployment: RoutedDeployment, names: list[str], match: str) -> Iterator[None]:
    """Make the router drop the packets that match from the machines of the processes names."""
    addresses = []
    for name in names:
        prefix = deployment.machines[get_machine_number(name)].command_prefix
        addresses += [link["address"]
                      for link in json.loads(run_command([*prefix, "ip", "-json", "link"]).stdout)
                      if link["ifname"] in ("wan0", "vtep0")]
    deployment.namespace.run_commands(
        "nft add table ip router ; "
        "add chain ip router prerouting { type filter hook prerouting priority 0 ; } ; "
        f"add rule ip router prerouting ether saddr {{ {', '.join(addresses)} }} {match} drop")
    yield
    deployment.namespace.run_commands("nft delete table ip router")


def count_tunnels(deployment: RoutedDeployment, node: str) -> int:
    tunnels = deployment.read_api("tunnel", "list")["tunnels"]
    return sum(tunnel["node"] == node for tunnel in tunnels)


def wait_for_reason(deployment: RoutedDeployment, expected_text: str) -> None:
    wait_until(lambda: expected_text in "\n".join(
        deployment.read_api("cluster", "show").get("unready_reasons", [])),
        f"an unready reason has {expected_text!r}")


def list_withdrawn_members(deployment: RoutedDeployment) -> list[str]:
    """Return those that have been withdrawn at any time."""
    return sorted(name for name in deployment.processes
                  if WITHDRAWAL_MESSAGE in deployment.read_log(name))


@pytest.mark.parametrize("match", ["ip saddr 192.0.2.1", "udp sport 4500"], ids=["ping", "udp"])
def test_tunnel_leaves_a_node_whose_router_filters_its_source_address(
        deployment: RoutedDeployment, match: str, timing: Timing) -> None:
    if match.startswith("udp"):
        deployment.inventory_fields["frontend_groups"][0]["peer_responders"] = (
            deployment.stack.enter_context(serve_udp_echo(deployment.responders, "203.0.113.10")))
    start_cluster(deployment)

    with run_under_load(deployment, timing, fault_count=1,
                        lasts_for_a_rekey=False) as declare_fault:
        node = max(NODES, key=lambda name: count_tunnels(deployment, name))
        declare_fault()
        with filter_at_router(deployment, [node], match):
            wait_until(lambda: count_tunnels(deployment, node) == 0, "the tunnels leave the node")
            wait_for_reason(deployment, f"node '{node}': no reply from 203.0.113.10")

            deployment.stop_role(node)
            deployment.start_role(node)
            wait_until(lambda: WITHDRAWAL_MESSAGE in deployment.read_log(node), "it is withdrawn")
            assert "is active" not in deployment.read_log(node)
        wait_until(deployment.is_complete, "the node joins again")

    assert list_withdrawn_members(deployment) == [node]


def test_routers_avoid_a_frontend_whose_source_address_they_filter(deployment: RoutedDeployment,
                                                                   timing: Timing) -> None:
    deployment.inventory_fields["data_path"] = "relay"
    start_cluster(deployment)

    with run_under_load(deployment, timing, fault_count=1,
                        lasts_for_a_rekey=False) as declare_fault:
        declare_fault()
        with filter_at_router(deployment, ["frontend-m4"], "ip saddr 198.51.100.1"):
            deployment.wait_for_next_hops({5})
            wait_for_reason(deployment, "front end 'frontend-m4': no reply from 198.18.0.10 of "
                            "tenant_responders to probes from 198.51.100.1")
        deployment.wait_for_next_hops({4, 5})
        wait_until(deployment.is_complete, "the cluster is ready")

    assert list_withdrawn_members(deployment) == ["frontend-m4"]


def test_fault_of_all_members_is_reported_and_withdraws_none(deployment: RoutedDeployment) -> None:
    start_cluster(deployment)

    with filter_at_router(deployment, NODES, "ip saddr 192.0.2.1"):
        wait_for_reason(deployment, "nodes 'node-m1', 'node-m2', 'node-m3': no reply from")
        assert deployment.sum_metric("controller-m1", "ipsecgw_controller_outside_faults") > 0
    wait_until(deployment.is_complete, "the cluster is ready")
    deployment.responders.run_commands("ip address delete 198.18.0.11/32 dev lo")
    wait_for_reason(deployment,
                    "front ends 'frontend-m4', 'frontend-m5': no reply from 198.18.0.11")
    deployment.responders.run_commands("ip address add 198.18.0.11/32 dev lo")
    wait_until(deployment.is_complete, "the cluster is ready")

    assert list_withdrawn_members(deployment) == []


def test_first_direct_node_stays_out_if_the_router_filters_it(deployment: RoutedDeployment) -> None:
    deployment.inventory_fields["data_path"] = "relay"
    start_cluster(deployment)
    deployment.stop_role("node-m3")
    deployment.inventory_fields["data_path"] = "direct"
    deployment.generate_files(MACHINES).check_returncode()

    with filter_at_router(deployment, NODES, "ip saddr 192.0.2.1"):
        deployment.start_role("node-m3")
        wait_until(lambda: list_withdrawn_members(deployment) == ["node-m3"], "it is withdrawn")
        assert "is active" not in deployment.read_log("node-m3")

    wait_until(deployment.is_complete, "the node joins")


@pytest.mark.parametrize("protocol", ["icmp", "udp"])
def test_filter_on_the_input_of_the_group_address_is_reported(deployment: RoutedDeployment,
                                                              data_path: str,
                                                              protocol: str) -> None:
    group = deployment.inventory_fields["frontend_groups"][0]
    group["peer_responders"] = "203.0.113.10" if protocol == "icmp" else (
        deployment.stack.enter_context(serve_udp_echo(deployment.responders, "203.0.113.10")))
    deployment.inventory_fields["data_path"] = data_path
    start_cluster(deployment)
    deployment.namespace.run_commands("ip route add 192.0.2.1 via 192.0.2.14 table 7",
                                      "ip rule add from 203.0.113.10 table 7")

    for match in ("", "iifname wan0"):
        deployment.machines[5].run_commands(
            "nft add table ip edge ; "
            "add chain ip edge input { type filter hook input priority 0 ; } ; "
            f"add rule ip edge input {match} ip daddr 192.0.2.1 drop")

        wait_for_reason(deployment, "front end 'frontend-m5': the machine filters packets from "
                        "203.0.113.10 to 192.0.2.1 that arrive on wan0")
        deployment.wait_for_next_hops({4})
        deployment.machines[5].run_commands("nft delete table ip edge")
        deployment.wait_for_next_hops({4, 5})
        wait_until(deployment.is_complete, "the cluster is ready")

    assert list_withdrawn_members(deployment) == ["frontend-m5"]


def test_only_the_routes_to_the_responders_decide(deployment: RoutedDeployment) -> None:
    """Nothing answers for the host number 253."""
    for number in (1, 2, 3):
        deployment.machines[number].run_commands(
            "ip route replace default via 192.0.2.253",
            "ip route add 203.0.113.0/24 nexthop via 192.0.2.253 nexthop via 192.0.2.254")
    start_cluster(deployment)
    assert list_withdrawn_members(deployment) == []

    deployment.machines[2].run_commands("ip route add 203.0.113.11 via 192.0.2.253")

    wait_until(lambda: list_withdrawn_members(deployment) == ["node-m2"], "node-m2 is withdrawn")
    wait_until(lambda: deployment.read_api("cluster", "show").get("ready_node_count") == 2,
               "node-m2 leaves")
    wait_for_reason(deployment, "node 'node-m2': no reply from 203.0.113.11 of peer_responders to "
                    "probes from 192.0.2.1 through 192.0.2.253 on wan0")
