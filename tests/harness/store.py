"""Faults of a local cluster's store, and the traffic that must survive them."""

import contextlib
import json
import os
import shutil
import signal
import subprocess
import threading
import zlib
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import yaml

from harness.cluster import IPSECGW, Cluster, Resource
from harness.loopback_site import LoopbackSite
from harness.process import BINARY_DIRECTORY, run_command, run_in_background, wait_until
from harness.scapy_endpoints import ScapyPeer

STORE_MEMBERS = ("store-1", "store-2", "store-3")


def kill_processes(cluster: Cluster, *names: str) -> None:
    processes = cluster.list_processes()
    for name in names:
        os.kill(processes[name]["pid"], signal.SIGKILL)
    wait_until(lambda: cluster.list_processes().keys().isdisjoint(names), f"{names} have exited")


def copy_disks(store_pids: list[int], data_directory: Path, output_directory: Path) -> None:
    for pid in store_pids:
        os.kill(pid, signal.SIGSTOP)
    try:
        wait_until(lambda: all(map(_is_stopped, store_pids)), "the store's members have stopped")
        shutil.copytree(data_directory, output_directory)
    finally:
        for pid in store_pids:
            os.kill(pid, signal.SIGCONT)


def _is_stopped(pid: int) -> bool:
    return all(path.read_text().rpartition(")")[2].split()[0] == "T"
               for path in Path(f"/proc/{pid}/task").glob("*/stat"))


def get_members(cluster: Cluster) -> dict[str, Resource]:
    return dict(zip(STORE_MEMBERS, cluster.run_json("store status")["members"]))


def wait_for_voters(cluster: Cluster, count: int = len(STORE_MEMBERS)) -> None:
    wait_until(lambda: count == sum(member["state"] in ("leader", "follower")
                                    for member in get_members(cluster).values()),
               f"{count} store members vote")


def make_etcdctl_command(cluster: Cluster, name: str = "store-1") -> list[object]:
    credentials = cluster.credentials_directory
    return ["etcdctl", "--endpoints", "https://" + get_members(cluster)[name]["endpoint"],
            "--cacert", credentials / "store-ca.pem", "--cert", credentials / "store.pem",
            "--key", credentials / "store.key"]


def encode_record(key: str, serialized_record: bytes) -> bytes:
    """Return the stored value of a record. key includes "ipsecgw/"."""
    content = b"\4" + serialized_record
    return b"\2gw" + zlib.crc32(key.encode() + content).to_bytes(4, "big") + content


def put_stored_value(cluster: Cluster, key: str, value: bytes) -> None:
    subprocess.run([*map(str, make_etcdctl_command(cluster)), "put", key], input=value, check=True,
                   stdout=subprocess.DEVNULL)


def list_tenant_names(cluster: Cluster) -> set[str]:
    return {tenant["name"] for tenant in cluster.run_json("tenant list")["tenants"]}


def read_log(cluster: Cluster, name: str) -> str:
    return (cluster.state_directory / "logs" / f"{name}.log").read_text()


@contextlib.contextmanager
def serve_members(cluster: Cluster, *names: str, **overrides: object) -> Iterator[None]:
    """Run stopped members with `serve store`, as on separate machines."""
    with contextlib.ExitStack() as processes:
        for name in names:
            path = cluster.state_directory / "config" / f"{name}.yaml"
            path.write_text(yaml.safe_dump(yaml.safe_load(path.read_text()) | overrides))
            processes.enter_context(run_in_background([IPSECGW, "serve", "store", "--config", path],
                                                      path.with_suffix(".log")))
        yield


@contextlib.contextmanager
def require_lossless_tunnel(cluster: Cluster) -> Iterator[LoopbackSite]:
    """Send packets and liveness checks throughout the context, and require every answer."""
    stop_event = threading.Event()

    def send_traffic() -> None:
        is_last_round = False
        while not is_last_round:
            is_last_round = stop_event.wait(0.01)
            site.check_round_trip()
            site.peer.ike.check_liveness()

    with LoopbackSite(cluster) as site, ThreadPoolExecutor(max_workers=1) as executor:
        traffic = executor.submit(send_traffic)
        try:
            yield site
        finally:
            stop_event.set()
            traffic.result()


def wait_for_new_generation(cluster: Cluster) -> None:
    """Require every process to leave the old generation by itself."""
    for name in cluster.list_processes().keys() - STORE_MEMBERS:
        wait_until(lambda: "restarting, because" in read_log(cluster, name), f"{name} restarts")
    cluster.run_json("cluster up")


def reconnect_in_new_generation(cluster: Cluster, site: LoopbackSite) -> None:
    wait_for_new_generation(cluster)
    assert cluster.run_json(f"tunnel show {site.tunnel_name}")["state"] in ("pending", "down")
    site.peer = ScapyPeer(site.peer.socket, site.tunnel, site.config)
    site.check_round_trip()


@contextlib.contextmanager
def run_attached_scenario(cluster: Cluster, scenario: str,
                          interrupts_on_exit: bool = False) -> Iterator[Resource]:
    """Enter when the tunnels are up. On exit, wait for the end and fill the yielded report."""
    path = cluster.state_directory.with_name("scenario.yaml")
    log_path, report_path = path.with_suffix(".log"), path.with_suffix(".json")
    path.write_text(scenario)
    report: Resource = {}
    command = [BINARY_DIRECTORY / "ipsecgw-load", "run", path,
               "--report", report_path, "--state-dir", cluster.state_directory]
    with run_in_background(command, log_path) as process:
        wait_until(lambda: "tunnels are up" in log_path.read_text(), "the tunnels are up", 120)
        yield report
        if interrupts_on_exit:
            process.send_signal(signal.SIGINT)
        process.wait(180)
    report.update(json.loads(report_path.read_text()))


def wait_until_sas_are_discarded(cluster: Cluster, tunnel_name: str) -> None:
    """Wait until a controller has reported a rollback of the store, and the tunnel is down."""
    def is_loss_logged() -> bool:
        return any("the store has lost acknowledged writes" in path.read_text()
                   for path in (cluster.state_directory / "logs").glob("controller-*"))

    def is_tunnel_down() -> bool:
        with contextlib.suppress(AssertionError):  # The controller restarts.
            return bool(cluster.run_json(f"tunnel show {tunnel_name}")["state"] != "up")
        return False

    wait_until(is_loss_logged, "the rollback is detected")
    wait_until(is_tunnel_down, "the old SA is discarded")


def put_filler(cluster: Cluster, byte_count: int) -> str:
    """Return etcdctl's standard error."""
    return run_command(["sh", "-c", f'head -c {byte_count} /dev/zero | "$@"', "sh",
                        *make_etcdctl_command(cluster), "put", "filler"], check=False).stderr
