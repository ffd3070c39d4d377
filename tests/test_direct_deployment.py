"""The example deployment on the direct path, across a routed internal network."""

import contextlib
import signal
from collections.abc import Iterator
from pathlib import Path

import pytest

from harness.cluster import IPSECGW
from harness.procedures import PREVIOUS_IPSECGW, restart_in_turn, run_under_load
from harness.process import wait_until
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
    deployment.start_bgp()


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


@pytest.mark.acceptance
def test_previous_release_changes_over_to_the_direct_path(deployment: RoutedDeployment) -> None:
    machines = [*(make_machine(number, "store", "controller", "node") for number in (1, 2, 3)),
                make_machine(4, "frontend"), make_machine(5, "frontend", "node")]
    deployment.inventory_fields = {
        "frontend_groups": [{"gateway_address": "192.0.2.1", "vxlan_address": "198.51.100.1",
                             "addressing": "keepalived"}], "mtu": 9000, "workers": 2}
    deployment.executable = PREVIOUS_IPSECGW
    deployment.generate_files(machines).check_returncode()
    deployment.start_roles()
    deployment.start_keepalived()

    with run_under_load(deployment, Timing(has_limits=True), fault_count=4) as declare_fault:
        def restart_data_plane() -> None:
            for name in deployment.list_names("frontend"):
                declare_fault()  # VRRP leaves the addresses without a holder for its skew time.
                restart_in_turn(deployment, name)
            restart_in_turn(deployment, "node")

        deployment.executable = IPSECGW
        restart_in_turn(deployment, "store", "controller")
        restart_data_plane()

        deployment.inventory_fields["data_path"] = "direct"
        deployment.generate_files(machines).check_returncode()
        restart_data_plane()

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
