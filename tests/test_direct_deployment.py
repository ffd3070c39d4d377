"""The example deployment on the direct path, across a routed internal network."""

import contextlib
import signal
import time
from collections.abc import Iterator
from pathlib import Path

import pytest

from harness.cluster import CLOUD_PREFIX, IPSECGW, ROUTER_MAC
from harness.procedures import restart_in_turn, run_under_load
from harness.process import run_command, wait_until
from harness.routed_deployment import RoutedDeployment, make_machine
from harness.timing import Timing

STEERED_METRIC = "ipsecgw_frontend_steered_packets_total"
RELAYED_METRIC = "ipsecgw_frontend_sent_packets_total"
MACHINES = [make_machine(1, "store", "controller", "node"), make_machine(2, "node"),
            make_machine(3, "frontend"), make_machine(4, "frontend", "node"),
            make_machine(5, "frontend", "node")]


@pytest.fixture
def deployment(tmp_path: Path) -> Iterator[RoutedDeployment]:
    with contextlib.ExitStack() as stack:
        yield RoutedDeployment(tmp_path, stack, machine_count=5)


def start_with_bgp(deployment: RoutedDeployment) -> None:
    deployment.generate_files(MACHINES).check_returncode()
    deployment.start_roles()


def check_direct_path(deployment: RoutedDeployment, frontends: list[str]) -> None:
    """Require that frontends steer in the kernel, and send little more than IKE."""
    def count_packets(metric: str) -> float:
        return sum(deployment.sum_metric(name, metric) for name in frontends)

    steered_count, relayed_count = count_packets(STEERED_METRIC), count_packets(RELAYED_METRIC)
    wait_until(lambda: count_packets(STEERED_METRIC) > steered_count + 300, f"{frontends} steer")
    relayed_count = count_packets(RELAYED_METRIC) - relayed_count
    assert relayed_count < (count_packets(STEERED_METRIC) - steered_count) / 3


def test_ecmp_withdraws_each_failed_frontend(deployment: RoutedDeployment, timing: Timing) -> None:
    start_with_bgp(deployment)
    outside = deployment.namespace

    with run_under_load(deployment, timing, fault_count=4) as declare_fault:
        for name in deployment.list_names("frontend"):
            check_direct_path(deployment, [name])
        for name in deployment.list_names("node"):
            assert "without AF_XDP" not in deployment.read_log(name)

        declare_fault()
        deployment.processes["frontend-m3"].kill()
        deployment.wait_for_next_hops({4, 5})
        deployment.start_role("frontend-m3")
        deployment.wait_for_next_hops({3, 4, 5})

        declare_fault()
        deployment.processes["frontend-m4"].send_signal(signal.SIGSTOP)
        deployment.wait_for_next_hops({3, 5})
        deployment.processes["frontend-m4"].send_signal(signal.SIGCONT)
        deployment.wait_for_next_hops({3, 4, 5})

        declare_fault()
        outside.run_commands("bridge link set dev vtep0-3 state disabled")  # Only BFD notices.
        deployment.wait_for_next_hops({4, 5}, "vtep0")
        outside.run_commands("bridge link set dev vtep0-3 state forwarding")
        deployment.wait_for_next_hops({3, 4, 5})

        def count_tunnels(node: str) -> int:
            tunnels = deployment.read_api("tunnel", "list")["tunnels"]
            return sum(tunnel["node"] == node for tunnel in tunnels)

        node = max(("node-m1", "node-m2"), key=count_tunnels)
        assert count_tunnels(node) > 0
        declare_fault()
        outside.run_commands(f"bridge link set dev wan0-{node[-1]} state disabled")
        wait_until(lambda: count_tunnels(node) == 0, "the tunnels leave the node without a router")
        join_count = deployment.read_log(node).count("is active")

        deployment.stop_role("frontend-m3")  # It is no fault, so it must lose nothing.
        deployment.wait_for_next_hops({4, 5})

        assert deployment.read_log(node).count("is active") == join_count
        outside.run_commands(f"bridge link set dev wan0-{node[-1]} state forwarding")
        wait_until(lambda: deployment.read_log(node).count("is active") > join_count,
                   "the node joins again")


def test_relay_nodes_avoid_a_frontend_without_a_router(deployment: RoutedDeployment,
                                                       timing: Timing) -> None:
    deployment.inventory_fields["data_path"] = "relay"
    start_with_bgp(deployment)

    def count_sent_packets() -> tuple[float, float]:
        return (deployment.sum_metric("frontend-m3", RELAYED_METRIC),
                deployment.sum_metric("frontend-m4", RELAYED_METRIC))

    def is_avoided() -> bool:
        """IKE messages still use it."""
        first_count, other_count = count_sent_packets()
        wait_until(lambda: count_sent_packets()[1] > other_count + 200, "frontend-m4 sends")
        return count_sent_packets()[0] < first_count + 20

    with run_under_load(deployment, timing, fault_count=2) as declare_fault:
        for interface, command, fault, repair in (
                ("wan0", "ip link set wan0-3", "down", "up"),
                ("vtep0", "bridge link set dev vtep0-3 state", "disabled", "forwarding")):
            wait_until(lambda: not is_avoided(), "nodes send through frontend-m3")
            declare_fault()

            deployment.namespace.run_commands(f"{command} {fault}")

            deployment.wait_for_next_hops({4, 5}, interface)
            wait_until(lambda: "'frontend-m3' takes no traffic" in " ".join(
                deployment.read_api("cluster", "show").get("unready_reasons", [])),
                "the cluster reports the withdrawal")
            wait_until(is_avoided, "nodes avoid frontend-m3")
            deployment.namespace.run_commands(f"{command} {repair}")
            deployment.wait_for_next_hops({3, 4, 5}, interface)


def test_frontend_that_starts_without_a_router_is_not_ready_and_adds_no_capacity(
        deployment: RoutedDeployment) -> None:
    deployment.inventory_fields["data_path"] = "relay"
    deployment.inventory_fields["node"]["capacity"] = {"rate": "1G", "packet_rate": "1M"}
    deployment.inventory_fields["frontend"]["capacity"] = {"rate": "10M", "packet_rate": "1M"}
    start_with_bgp(deployment)

    def run_api(*arguments: str) -> str:
        """Return the error message, which is empty after a success."""
        result = deployment.run_command(IPSECGW, *arguments, *deployment.api_options)
        return result.stderr if result.returncode else ""

    def list_states() -> list[str]:
        frontends = deployment.read_api("frontend", "list").get("frontends", [])
        return [frontend["state"] for frontend in frontends]

    assert not run_api("tenant", "create", "acme")
    assert not run_api("network", "create", "acme/prod", "--vni", "100", "--prefix", CLOUD_PREFIX,
                       "--vtep", "198.51.100.9", "--router-mac", ROUTER_MAC)
    deployment.stop_role("frontend-m3")
    wait_until(lambda: "withdrawn" not in list_states(), "the old record is removed")
    deployment.namespace.run_commands("ip link set wan0-3 down")
    deployment.start_role("frontend-m3")
    ready_command = [*deployment.machines[3].command_prefix, "curl", "--fail", "--noproxy", "*",
                     "http://10.0.3.2:7410/readyz"]
    wait_until(lambda: run_command(ready_command, check=False).returncode == 0, "it has started")
    time.sleep(1)  # A healthy front end reports itself ready within two heartbeats.

    wait_until(lambda: list_states() == ["withdrawn", "active", "active"], "it is withdrawn")
    commit_arguments = ["tenant", "update", "acme", "--committed-rate", "11M"]
    assert "front-end group" in run_api(*commit_arguments)

    deployment.namespace.run_commands("ip link set wan0-3 up")
    wait_until(deployment.is_complete, "the cluster is ready")
    wait_until(lambda: not run_api(*commit_arguments), "the commitment is admitted")


@pytest.mark.acceptance
def test_relay_behind_keepalived_changes_to_the_direct_path(deployment: RoutedDeployment) -> None:
    machines = [*(make_machine(number, "store", "controller", "node") for number in (1, 2, 3)),
                make_machine(4, "frontend"), make_machine(5, "frontend", "node")]
    [group] = deployment.inventory_fields["frontend_groups"]
    del group["bgp"]
    group["addressing"] = "keepalived"
    deployment.inventory_fields["data_path"] = "relay"
    deployment.generate_files(machines).check_returncode()
    deployment.start_roles()

    with run_under_load(deployment, Timing(has_limits=True), fault_count=2) as declare_fault:
        deployment.inventory_fields["data_path"] = "direct"
        deployment.generate_files(machines).check_returncode()
        for name in deployment.list_names("frontend"):
            declare_fault()  # VRRP leaves the addresses without a holder for its skew time.
            restart_in_turn(deployment, name)
        restart_in_turn(deployment, "node")

        check_direct_path(deployment, deployment.list_names("frontend"))


@pytest.mark.acceptance
def test_changing_the_data_path_behind_ecmp_loses_nothing(deployment: RoutedDeployment) -> None:
    start_with_bgp(deployment)
    with run_under_load(deployment, Timing(has_limits=True)):
        for data_path, roles in (("relay", ("node", "frontend")), ("direct", ("frontend", "node"))):
            deployment.inventory_fields["data_path"] = data_path
            deployment.generate_files(MACHINES).check_returncode()
            restart_in_turn(deployment, *roles)
        check_direct_path(deployment, deployment.list_names("frontend"))
    assert "0 in faults, 0 around moves, 0 elsewhere" in deployment.read_log("load")
