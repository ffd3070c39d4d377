"""A strongSwan tunnel resumes within 3 s, without renegotiation, when its front end fails."""

import contextlib
import ctypes
import os
import re
import signal
import time
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest

from harness.cluster import Cluster, Resource, make_tunnel_options, scrape_metrics
from harness.host_traffic import HostTraffic
from harness.keepalived_site import FrontendMachine, KeepalivedSite
from harness.loopback_site import LoopbackSite
from harness.namespace_site import NamespaceSite
from harness.process import run_command, wait_until
from harness.strongswan import run_strongswan
from harness.timing import OUTAGE_LIMIT_SECONDS, Timing
from harness.traffic_history import Exchange, IkeRequest

pytestmark = pytest.mark.failure_detection

# Longer than the watchdog's timeout, and than keepalived needs to react to any check.
LONG_FAULT_SECONDS = 3
PTRACE_SEIZE, PTRACE_INTERRUPT = 0x4206, 0x4207


def kill_process(pid: int, resources: contextlib.ExitStack) -> None:
    os.kill(pid, signal.SIGKILL)


def stop_process(pid: int, resources: contextlib.ExitStack) -> None:
    os.kill(pid, signal.SIGSTOP)


def stop_packet_thread(pid: int, resources: contextlib.ExitStack) -> None:
    """Stop one thread as a debugger does. The others keep running."""
    thread_id = next(int(task.name) for task in Path(f"/proc/{pid}/task").iterdir()
                     if (task / "comm").read_text() == "forwarder\n")
    for request in (PTRACE_SEIZE, PTRACE_INTERRUPT):
        result = ctypes.CDLL(None, use_errno=True).ptrace(request, thread_id, None, None)
        assert result == 0, f"ptrace request={request:#x}: {os.strerror(ctypes.get_errno())}"
    resources.callback(os.waitpid, thread_id, 0)  # The tracer must reap the thread.
    resources.callback(os.kill, pid, signal.SIGKILL)
    os.waitpid(thread_id, 0)


ProcessFault = Callable[[int, contextlib.ExitStack], None]
PROCESS_FAULTS = [kill_process, stop_process, stop_packet_thread]
PARTITIONS: dict[str, Callable[[FrontendMachine], None]] = {
    "nodes": lambda machine: machine.drop_internal_traffic("udp"),
    "controllers": lambda machine: machine.drop_internal_traffic("tcp"),
    "peers": lambda machine: machine.namespace.run_commands("ip link set wan0 down"),
}


def count_peer_packets(site: NamespaceSite, frontend: Resource) -> float:
    metrics = site.gateway.call_function(lambda: scrape_metrics(frontend))
    return metrics['ipsecgw_frontend_received_packets_total{side="peer"}']


def find_receiving_frontend(site: NamespaceSite) -> Resource:
    frontends = (process for process in site.cluster.list_processes().values()
                 if process["role"] == "frontend")
    return max(frontends, key=lambda frontend: count_peer_packets(site, frontend))


def list_negotiations(site: NamespaceSite) -> set[IkeRequest]:
    return {request for request in site.read_history().ike_requests
            if request.exchange != Exchange.INFORMATIONAL}


@contextlib.contextmanager
def check_tunnel_survives(site: NamespaceSite, timing: Timing) -> Iterator[HostTraffic]:
    """Start a tunnel with traffic, and on exit check what its two hosts saw."""
    site.cluster.run_json("tunnel create acme/office", **make_tunnel_options())
    config = site.cluster.run_text("tunnel device-config acme/office", device="strongswan")
    device = site.resources.enter_context(run_strongswan(site.office, config, site.directory))
    wait_until(lambda: "INSTALLED" in device.run_swanctl("--list-sas"), "there is a child SA")
    traffic = HostTraffic(site)
    expected_negotiations = list_negotiations(site)

    with site.replay_latest_packets():
        yield traffic
        traffic.wait_for_progress()

    timing.check_outage(traffic.get_max_outage_seconds())
    assert list_negotiations(site) == expected_negotiations
    assert traffic.get_duplicate_ping_count() == 0
    site.read_history().check_safety()


@pytest.mark.parametrize("inject_fault", PROCESS_FAULTS)
@pytest.mark.interop
def test_sibling_on_same_machine_takes_over(
        tmp_path: Path, resources: contextlib.ExitStack, inject_fault: ProcessFault, data_path: str,
        timing: Timing) -> None:
    site = NamespaceSite(tmp_path, resources, data_path)

    with check_tunnel_survives(site, timing):
        inject_fault(find_receiving_frontend(site)["pid"], resources)


@pytest.mark.interop
def test_sibling_on_same_machine_takes_over_during_partition(
        tmp_path: Path, resources: contextlib.ExitStack, data_path: str, timing: Timing) -> None:
    site = NamespaceSite(tmp_path, resources, data_path)

    with check_tunnel_survives(site, timing) as traffic:
        frontend = find_receiving_frontend(site)
        sockets = run_command([*site.gateway.command_prefix, "ss", "-uanp"]).stdout
        [link_port] = re.findall(rf"127[\d.]+:(\d+) .*pid={frontend['pid']},", sockets)
        site.gateway.drop_outgoing_packets(f"udp sport {link_port}")
        time.sleep(OUTAGE_LIMIT_SECONDS + 0.5)
        traffic.wait_for_progress()
        site.gateway.stop_dropping_packets()
        packet_count = count_peer_packets(site, frontend)
        log_path = site.cluster.state_directory / "logs" / f"{frontend['name']}.log"
        wait_until(lambda: log_path.read_text().count("accepting IKE") >= 2, "the edge reopens")
        # SO_REUSEPORT may leave the peer's only flow with the sibling for as long as that runs.
        [sibling] = {"frontend-1", "frontend-2"} - {frontend["name"]}
        site.cluster.signal_process(sibling, signal.SIGKILL)
        wait_until(lambda: count_peer_packets(site, frontend) > packet_count,
                   "the front end receives packets again")


def test_stall_of_whole_machine_kills_no_front_end(new_cluster: Cluster) -> None:
    new_cluster.run_json("cluster up", frontends=2)
    processes = new_cluster.list_processes().values()

    for signal_number in (signal.SIGSTOP, signal.SIGCONT):
        for process in processes:
            os.kill(process["pid"], signal_number)
        time.sleep(LONG_FAULT_SECONDS)

    assert [scrape_metrics(process)["ipsecgw_frontend_edge_open"] for process in processes
            if process["role"] == "frontend"] == [1, 1]
    with LoopbackSite(new_cluster) as site:
        site.check_round_trip()


@pytest.mark.parametrize("inject_fault", PROCESS_FAULTS)
@pytest.mark.interop
def test_keepalived_moves_addresses_from_failed_front_end(
        tmp_path: Path, resources: contextlib.ExitStack, data_path: str, inject_fault: ProcessFault,
        timing: Timing) -> None:
    site = KeepalivedSite(tmp_path, resources, data_path)

    with check_tunnel_survives(site, timing):
        active, vrrp_backup = site.wait_for_roles()
        inject_fault(active.frontend.pid, resources)
        wait_until(lambda: site.wait_for_roles() == (vrrp_backup, active), "the addresses move")


@pytest.mark.parametrize("unreachable_side", PARTITIONS)
@pytest.mark.interop
def test_keepalived_moves_addresses_from_partitioned_front_end(
        tmp_path: Path, resources: contextlib.ExitStack, unreachable_side: str,
        timing: Timing) -> None:
    site = KeepalivedSite(tmp_path, resources)

    with check_tunnel_survives(site, timing):
        active, vrrp_backup = site.wait_for_roles()
        PARTITIONS[unreachable_side](active)
        wait_until(lambda: site.wait_for_roles() == (vrrp_backup, active), "the addresses move")


@pytest.mark.interop
def test_without_controllers_only_front_end_with_table_holds_addresses(
        tmp_path: Path, resources: contextlib.ExitStack, timing: Timing) -> None:
    site = KeepalivedSite(tmp_path, resources)

    with check_tunnel_survives(site, timing):
        active, vrrp_backup = site.wait_for_roles()
        for process in site.cluster.list_processes().values():
            if process["role"] == "controller":
                os.kill(process["pid"], signal.SIGKILL)
        vrrp_backup.frontend.kill()
        vrrp_backup.frontend.wait()
        vrrp_backup.start_frontend()
        time.sleep(LONG_FAULT_SECONDS)
        assert not active.passes_check("controller")

    active.frontend.kill()
    wait_until(lambda: not active.holds_addresses(), "the addresses are withdrawn")
    assert not vrrp_backup.passes_check("forwarding") and not vrrp_backup.holds_addresses()
