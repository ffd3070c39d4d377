"""A front end that loses one outside link, or one direction, leaves its traffic to the others."""

import contextlib
import json
from pathlib import Path

import pytest

from harness.cluster import Resource
from harness.deployment import GROUPS, RUN_TIMEOUT_SECONDS, manage_deployment
from harness.echo_responder import serve_udp_echo
from harness.host_traffic import PingTraffic
from harness.keepalived_site import CORE_ADDRESS, KeepalivedSite
from harness.namespace import NetworkNamespace
from harness.namespace_site import VXLAN_ADDRESS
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
    """Wait for a second's pings, by which time the probes have had their first replies."""
    pings = PingTraffic(site, "ping")
    for _ in range(10):
        pings.wait_for_replies()


def list_unready_reasons(site: KeepalivedSite) -> list[str]:
    reasons: list[str] = site.cluster.run_json("cluster show")["unready_reasons"]
    return reasons


@pytest.mark.parametrize("fault", FAULTS)
@pytest.mark.interop
def test_keepalived_moves_addresses_until_the_repair(tmp_path: Path, fault: str,
                                                     timing: Timing) -> None:
    with contextlib.ExitStack() as resources:
        site = KeepalivedSite(tmp_path, resources)

        with check_tunnel_survives(site, timing):
            active, vrrp_backup = site.wait_for_roles()
            wait_for_steady_traffic(site)
            drop_packets(active.namespace, FAULTS[fault])
            wait_until(lambda: site.wait_for_roles() == (vrrp_backup, active),
                       "the addresses move")

        def is_withdrawal_reported() -> bool:
            return any(f"'{active.name}' takes no traffic" in reason
                       for reason in list_unready_reasons(site))

        wait_until(is_withdrawal_reported, "the cluster reports the withdrawal")
        assert any(reason.startswith(f"front end '{active.name}': no reply from")
                   for reason in list_unready_reasons(site))
        assert not active.passes_check("forwarding") and not active.passes_check("routers")
        assert site.wait_for_roles() == (vrrp_backup, active)
        assert "withdrawn" in site.cluster.run_text("frontend list")
        active.namespace.run_commands("nft delete table ip edge")
        wait_until(lambda: active.passes_check("forwarding"), "the repaired machine is healthy")
        wait_until(lambda: not is_withdrawal_reported(), "the cluster reports no withdrawal")


@pytest.mark.interop
def test_keepalived_moves_an_address_whose_input_is_filtered(tmp_path: Path,
                                                             timing: Timing) -> None:
    with contextlib.ExitStack() as resources:
        site = KeepalivedSite(tmp_path, resources)

        with check_tunnel_survives(site, timing):
            active, vrrp_backup = site.wait_for_roles()
            wait_for_steady_traffic(site)
            drop_packets(active.namespace, [VXLAN_INPUT], VXLAN_ADDRESS)
            wait_until(lambda: site.wait_for_roles() == (vrrp_backup, active), "the addresses move")


@pytest.mark.interop
def test_vrrp_backup_that_starts_without_a_carrier_is_unhealthy(tmp_path: Path) -> None:
    with contextlib.ExitStack() as resources:
        site = KeepalivedSite(tmp_path, resources)
        active, vrrp_backup = site.wait_for_roles()
        port = vrrp_backup.name.replace("edge", "vtep0")
        vrrp_backup.frontend.kill()
        vrrp_backup.frontend.wait()
        site.gateway.run_commands(f"ip link set {port} down")
        vrrp_backup.namespace.run_commands("ip route delete 198.51.100.0/24",
                                           f"ip route add default via {CORE_ADDRESS}")

        vrrp_backup.start_frontend()

        wait_until(lambda: "accepting IKE" in (tmp_path / f"{vrrp_backup.name}.log").read_text(),
                   "the front end has started")
        wait_until(lambda: f"front end '{vrrp_backup.name}': none of tenant_interfaces (vtep0) has "
                   "a carrier" in list_unready_reasons(site), "the cluster reports the carrier")
        wait_until(lambda: not vrrp_backup.passes_check("forwarding"), "the backup is withdrawn")
        assert active.passes_check("forwarding")
        site.gateway.run_commands(f"ip link set {port} up")
        vrrp_backup.namespace.run_commands("ip route add 198.51.100.0/24 dev vtep0")
        wait_until(lambda: vrrp_backup.passes_check("routers"), "the repaired machine is healthy")


def check_load_balancer_avoids_fault(tmp_path: Path, rules: list[tuple[str, str]],
                                     timing: Timing) -> None:
    with manage_deployment(tmp_path) as deployment:
        scenario_path = tmp_path / "scenario.yaml"
        scenario_path.write_text(SCENARIO)
        responder = deployment.stack.enter_context(
            serve_udp_echo(deployment.namespace, "127.0.2.9"))
        deployment.inventory_fields["frontend_groups"] = [
            GROUPS[0] | {"peer_responders": responder, "tenant_responders": responder}]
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


def test_load_balancer_avoids_a_front_end_that_reaches_only_its_group(tmp_path: Path,
                                                                      timing: Timing) -> None:
    hook, match = PEER_OUTPUT
    rule = (hook, f"{match} ip daddr != 127.0.1.0/24")
    check_load_balancer_avoids_fault(tmp_path, [rule], timing)
