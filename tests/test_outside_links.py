"""A front end that loses one outside link, or one direction, leaves its traffic to the others."""

import contextlib
import json
import time
from pathlib import Path

import pytest

from harness.cluster import Resource
from harness.deployment import RUN_TIMEOUT_SECONDS, manage_deployment
from harness.host_traffic import PingTraffic
from harness.keepalived_site import FrontendMachine, KeepalivedSite
from harness.namespace import NetworkNamespace
from harness.process import BINARY_DIRECTORY, wait_until
from harness.timing import Timing
from test_frontend_loss import check_tunnel_survives

pytestmark = pytest.mark.failure_detection

PEER_INPUT = ("input", "ip daddr {0} udp dport {{ 500, 4500 }}")
PEER_OUTPUT = ("output", "ip saddr {0} udp sport {{ 500, 4500 }}")
VXLAN_INPUT = ("input", "ip daddr {0} udp dport 4789")
VXLAN_OUTPUT = ("output", "ip saddr {0} udp sport 4789")
FAULTS = {"peer_side": [PEER_INPUT, PEER_OUTPUT], "vxlan_side": [VXLAN_INPUT, VXLAN_OUTPUT],
          "output": [PEER_OUTPUT, VXLAN_OUTPUT], "vxlan_input": [VXLAN_INPUT]}
TRIAL_PHASE_SECONDS = 1.8
# A node's metrics port, whose silence tells the generator when the fault began.
WATCHED_PORT = ("input", "ip daddr {0} tcp dport 7420")
MACHINES: list[Resource] = [
    {"name": "a", "address": "127.0.1.1", "roles": ["store", "controller", "node"]},
    {"name": "b", "address": "127.0.1.2", "roles": ["frontend", "node"], "frontend_group": "edge"},
    {"name": "c", "address": "127.0.1.3", "roles": ["frontend", "node"], "frontend_group": "edge"},
]
SCENARIO = """
duration: 3s
groups: [{name: a, count: 40, committed_rate: 1M, traffic: {packet_rate: 800}}]
events: [{at: 3s, name: link, action: expect_fault, watch: "127.0.1.3:7420"}]
"""


def drop_packets(namespace: NetworkNamespace, rules: list[tuple[str, str]],
                 address: str = "0.0.0.0/0") -> None:
    commands = ["add table ip edge"]
    for hook, match in rules:
        commands += [f"add chain ip edge {hook} {{ type filter hook {hook} priority 0 ; }}",
                     f"add rule ip edge {hook} {match.format(address)} drop"]
    namespace.run_commands("nft " + " ; ".join(commands))


def wait_for_steady_traffic(site: KeepalivedSite) -> None:
    """Wait for a second's pings, by which time the machines have also probed each other."""
    pings = PingTraffic(site, "ping")
    for _ in range(10):
        pings.wait_for_replies()


def stays_withdrawn(machine: FrontendMachine) -> bool:
    """Return whether machine fails its check for longer than a phase of a trial withdraws it."""
    deadline = time.monotonic() + 2 * TRIAL_PHASE_SECONDS
    while not machine.passes_check("forwarding"):
        if time.monotonic() > deadline:
            return True
        time.sleep(0.1)
    return False


@pytest.mark.parametrize("fault", FAULTS)
@pytest.mark.interop
def test_keepalived_moves_addresses_until_the_repair(tmp_path: Path, fault: str,
                                                     timing: Timing) -> None:
    with contextlib.ExitStack() as resources:
        site = KeepalivedSite(tmp_path, resources)

        with check_tunnel_survives(site, timing):
            active, standby = site.wait_for_roles()
            wait_for_steady_traffic(site)
            drop_packets(active.namespace, FAULTS[fault])
            wait_until(lambda: site.wait_for_roles() == (standby, active), "the addresses move")

        def is_withdrawal_reported() -> bool:
            reasons = site.cluster.run_json("cluster show")["unready_reasons"]
            return any("takes no traffic" in reason for reason in reasons)

        # Unless keepalived moves the traffic within a trial's phase, only a later trial succeeds.
        wait_until(lambda: stays_withdrawn(active), "the fault is located", timing.get_timeout(0))
        assert site.wait_for_roles() == (standby, active)
        wait_until(is_withdrawal_reported, "the cluster reports the withdrawal")
        assert "withdrawn" in site.cluster.run_text("frontend list")
        active.namespace.run_commands("nft delete table ip edge")
        wait_until(lambda: active.passes_check("forwarding"), "the repaired machine is healthy")
        wait_until(lambda: not is_withdrawal_reported(), "the cluster reports no withdrawal")


def check_load_balancer_avoids_fault(tmp_path: Path, rules: list[tuple[str, str]],
                                     timing: Timing) -> None:
    with manage_deployment(tmp_path) as deployment:
        scenario_path = tmp_path / "scenario.yaml"
        scenario_path.write_text(SCENARIO)
        deployment.generate_files(MACHINES).check_returncode()
        deployment.start_roles()
        generator = deployment.start_process(
            "load", BINARY_DIRECTORY / "ipsecgw-load", "run", scenario_path,
            *deployment.api_options, "--address", "127.0.2.1", "--frontend-group", "edge",
            "--next-hop", "127.0.1.2:7410,127.0.1.3:7410", "--report", tmp_path / "report.json",
            *timing.get_arguments())
        log_path = deployment.directory / "load.log"
        wait_until(lambda: "expecting the fault" in log_path.read_text(), "the traffic runs")

        drop_packets(deployment.namespace, [*rules, WATCHED_PORT], "127.0.1.3")

        assert generator.wait(RUN_TIMEOUT_SECONDS) == 0, log_path.read_text()
        outage_ms = json.loads((tmp_path / "report.json").read_text())["max_outage_ms"]
        print(f"outage: {outage_ms / 1000:.3f} s")
        assert outage_ms > 0


@pytest.mark.parametrize("fault", FAULTS)
def test_load_balancer_avoids_the_front_end(tmp_path: Path, fault: str, timing: Timing) -> None:
    check_load_balancer_avoids_fault(tmp_path, FAULTS[fault], timing)


@pytest.mark.acceptance
@pytest.mark.xfail(reason="outside links are probed only as far as the group's other machines",
                   raises=AssertionError, strict=False)
def test_load_balancer_avoids_a_front_end_that_reaches_only_its_group(tmp_path: Path,
                                                                      timing: Timing) -> None:
    hook, match = PEER_OUTPUT
    rule = (hook, f"{match} ip daddr != 127.0.1.0/24")
    check_load_balancer_avoids_fault(tmp_path, [rule], timing)
