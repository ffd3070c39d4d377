"""P1 and P2 on the wire after etcd is started directly on old copies of every member's disk."""

import collections
import contextlib
import json
import os
import select
import shutil
import signal
import struct
import time
from collections.abc import Sequence
from pathlib import Path

import pytest

from harness.cluster import CLOUD_HOST, IPSECGW, OFFICE_HOST, Cluster, Resource, scrape_metrics
from harness.loopback_site import LoopbackSite
from harness.process import run_command, run_in_background, wait_until
from harness.scapy_endpoints import ScapyPeer, build_udp_packet, open_loopback_socket
from harness.store import (STORE_MEMBERS, kill_processes, make_etcdctl_command, put_filler,
                           serve_members, wait_for_voters, wait_until_sas_are_discarded)
from harness.traffic_history import NON_ESP_MARKER

PACKET_COUNT = 20
SHARD_COUNT = 256
CHECKPOINT_DELAY_SECONDS = 5  # Witnesses keep the counters of a deleted SA this long.


def read_command_line(pid: int) -> list[str]:
    return Path(f"/proc/{pid}/cmdline").read_text().rstrip("\0").split("\0")


def copy_store_disks(cluster: Cluster, directory: Path) -> list[list[str]]:
    """Return the commands that run etcd on the copies."""
    wait_for_voters(cluster)
    processes = cluster.list_processes()
    wait_until(lambda: not any(scrape_metrics(process)["ipsecgw_controller_unstored_records"]
                               for process in processes.values()
                               if process["role"] == "controller"), "every session is stored")
    commands = []
    for name in STORE_MEMBERS:
        pid = processes[name]["pid"]
        command = read_command_line(pid)
        [option] = [option for option in command if option.startswith("--data-dir=")]
        os.kill(pid, signal.SIGSTOP)
        try:
            shutil.copytree(option.removeprefix("--data-dir="), directory / name)
        finally:
            os.kill(pid, signal.SIGCONT)
        commands.append([*command, f"--data-dir={directory / name}"])
    return commands


def advance_revision(etcdctl_command: Sequence[object]) -> int:
    """Return the store's new revision, or zero if it does not answer."""
    result = run_command([*etcdctl_command, "put", "filler", "x", "--write-out=json"], check=False)
    return int(json.loads(result.stdout)["header"]["revision"]) if result.returncode == 0 else 0


def roll_back_store(cluster: Cluster, resources: contextlib.ExitStack,
                    etcd_commands: Sequence[Sequence[str]]) -> None:
    """Kill the controller, run etcd_commands, and write until the store has its old revision."""
    etcdctl_command = make_etcdctl_command(cluster)
    kill_processes(cluster, "controller-1")
    last_revision = wait_until(lambda: advance_revision(etcdctl_command), "the store answers")
    kill_processes(cluster, *STORE_MEMBERS)
    for name, command in zip(STORE_MEMBERS, etcd_commands):
        resources.enter_context(
            run_in_background(command, cluster.state_directory / "logs" / f"{name}.old.log"))
    wait_until(lambda: advance_revision(etcdctl_command) >= last_revision, "the gap is closed", 120)


def start_process(cluster: Cluster, resources: contextlib.ExitStack, name: str) -> None:
    resources.enter_context(run_in_background(
        [IPSECGW, "serve", name.split("-")[0], "--config",
         cluster.state_directory / "config" / f"{name}.yaml"],
        cluster.state_directory / "logs" / f"{name}.restarted.log"))


def replace_controllers_without_store(cluster: Cluster,
                                      resources: contextlib.ExitStack) -> Resource:
    """Kill the store, restart controller-1, and then kill controller-2. Return controller-1."""
    controller = cluster.list_processes()["controller-1"]
    kill_processes(cluster, *STORE_MEMBERS, "controller-1")
    start_process(cluster, resources, "controller-1")
    log_path = cluster.state_directory / "logs" / "controller-1.restarted.log"
    wait_until(lambda: "started as incarnation" in log_path.read_text(), "controller-1 has started")
    kill_processes(cluster, "controller-2")
    wait_until(lambda: scrape_metrics(controller)["ipsecgw_controller_shards"] == SHARD_COUNT,
               "controller-1 runs every shard")
    return controller


def receive_esp_packets(site: LoopbackSite) -> list[bytes]:
    """Return what arrives at the device until it is silent for half a second."""
    datagrams = []
    while select.select([site.peer.socket], [], [], 0.5)[0]:
        datagrams.append(site.peer.socket.recv(65535))
    return [data for data in datagrams if len(data) > 16 and not data.startswith(NON_ESP_MARKER)]


def send_outbound_packets(site: LoopbackSite) -> list[bytes]:
    for _ in range(PACKET_COUNT):
        site.vtep.send_packet(build_udp_packet(CLOUD_HOST, OFFICE_HOST, os.urandom(8)))
    return receive_esp_packets(site)


@pytest.mark.parametrize("event", ["move", "failover"])
def test_deleted_sa_does_not_restart_at_zero(new_cluster: Cluster, tmp_path: Path, event: str,
                                             resources: contextlib.ExitStack) -> None:
    cluster = new_cluster
    cluster.run_json("cluster up", nodes=4, controllers=1, frontends=1, failure_timeout="2s")
    site = resources.enter_context(LoopbackSite(cluster))

    def show_tunnel() -> dict[str, object]:
        return cluster.run_json(f"tunnel show {site.tunnel_name}")

    site.check_round_trip()
    wait_until(lambda: show_tunnel().get("fallback_node"), "the tunnel has a standby")
    holders = [str(show_tunnel()[field]) for field in ("node", "fallback_node")]
    etcd_commands = copy_store_disks(cluster, tmp_path / "old")

    inner_packets = [build_udp_packet(OFFICE_HOST, CLOUD_HOST, os.urandom(8))
                     for _ in range(PACKET_COUNT)]
    inbound_packets = [site.peer.encrypt_packet(packet) for packet in inner_packets]
    for inner_packet, packet in zip(inner_packets, inbound_packets):
        site.peer.socket.send(packet)
        assert site.vtep.receive_packet() == inner_packet
    outbound_packets = wait_until(lambda: send_outbound_packets(site), "outbound packets arrive")
    site.peer.ike.delete_ike_sa()
    time.sleep(CHECKPOINT_DELAY_SECONDS + 1)

    roll_back_store(cluster, resources, etcd_commands)
    # Otherwise the controller would discard the SA, and the nodes' own rules would go untested.
    etcdctl_command = make_etcdctl_command(cluster)
    run_command([*etcdctl_command, "compact", advance_revision(etcdctl_command), "--physical"])
    kill_processes(cluster, "frontend-1")
    if event == "failover":  # Only the store then has a session record, and that has the SA.
        kill_processes(cluster, *holders)
    start_process(cluster, resources, "frontend-1")
    start_process(cluster, resources, "controller-1")
    frontend_log_path = cluster.state_directory / "logs" / "frontend-1.restarted.log"
    wait_until(lambda: "accepting IKE" in frontend_log_path.read_text(), "the front end listens")
    wait_until(lambda: cluster.try_command("tenant create after-rollback"), "the store is writable")
    if event == "move":
        wait_until(lambda: cluster.try_command(f"tunnel move {site.tunnel_name}"), "it has moved")
    else:
        wait_until(lambda: show_tunnel().get("node") not in (None, *holders), "it fails over")
    wait_until(lambda: show_tunnel()["state"] == "down", "the deleted SA has left the store")

    for packet in inbound_packets:
        site.peer.socket.send(packet)
    outbound_packets += send_outbound_packets(site)
    use_counts = collections.Counter(struct.unpack_from("!II", data) for data in outbound_packets)
    assert [number for number, count in use_counts.items() if count > 1] == []
    # The first packet that the network receives must be that of the new SA, and no replay.
    site.peer = ScapyPeer(resources.enter_context(open_loopback_socket()), site.tunnel, site.config)
    request = build_udp_packet(OFFICE_HOST, CLOUD_HOST, os.urandom(8))
    site.peer.send_packet(request)
    assert site.vtep.receive_packet() == request


@pytest.mark.parametrize("is_store_full", [False, True])
def test_rollback_is_detected_after_new_writes_have_closed_the_gap(
        new_cluster: Cluster, tmp_path: Path, resources: contextlib.ExitStack,
        is_store_full: bool) -> None:
    cluster = new_cluster
    cluster.run_json("cluster up", nodes=3, controllers=1, frontends=1, failure_timeout="2s")
    site = resources.enter_context(LoopbackSite(cluster))
    etcd_commands = copy_store_disks(cluster, tmp_path / "old")
    cluster.run_json(f"tunnel move {site.tunnel_name}")
    roll_back_store(cluster, resources,
                    [[*command, "--quota-backend-bytes=4000000"] for command in etcd_commands])
    if is_store_full:
        wait_until(lambda: "space exceeded" in put_filler(cluster, 500_000), "the store is full")

    start_process(cluster, resources, "controller-1")

    wait_until_sas_are_discarded(cluster, site.tunnel_name)


def test_controller_that_started_without_the_store_detects_its_rollback(
        new_cluster: Cluster, tmp_path: Path, resources: contextlib.ExitStack) -> None:
    cluster = new_cluster
    cluster.run_json("cluster up", nodes=3, controllers=2, frontends=1, failure_timeout="2s")
    site = resources.enter_context(LoopbackSite(cluster))
    etcd_commands = copy_store_disks(cluster, tmp_path / "old")
    cluster.run_json(f"tunnel move {site.tunnel_name}")
    replace_controllers_without_store(cluster, resources)
    kill_processes(cluster, "frontend-1", "node-1", "node-2", "node-3")  # They remember it too.

    for name, command in zip(STORE_MEMBERS, etcd_commands):
        resources.enter_context(run_in_background(command, tmp_path / f"{name}.log"))

    wait_until_sas_are_discarded(cluster, site.tunnel_name)


def test_controller_that_started_without_the_store_serves_and_stores_tunnels(
        new_cluster: Cluster, resources: contextlib.ExitStack) -> None:
    cluster = new_cluster
    cluster.run_json("cluster up", nodes=3, controllers=2, frontends=1, failure_timeout="2s")
    site = resources.enter_context(LoopbackSite(cluster))
    closed_site = resources.enter_context(LoopbackSite(cluster))
    controller = replace_controllers_without_store(cluster, resources)

    site.peer.ike.check_liveness()
    closed_site.peer.ike.delete_ike_sa()
    assert scrape_metrics(controller)["ipsecgw_controller_unstored_records"] > 0
    with serve_members(cluster, *STORE_MEMBERS):
        wait_until(lambda: cluster.try_command("tenant create later"), "the store is writable")
        wait_until(lambda: not scrape_metrics(controller)["ipsecgw_controller_unstored_records"],
                   "every session is stored")
        assert cluster.run_json(f"tunnel show {closed_site.tunnel_name}")["state"] == "down"
        site.peer.ike.check_liveness()
        site.check_round_trip()


def test_rollback_is_detected_after_every_frontend_has_restarted(
        new_cluster: Cluster, tmp_path: Path, resources: contextlib.ExitStack) -> None:
    cluster = new_cluster
    cluster.run_json("cluster up", nodes=3, controllers=1, frontends=1, failure_timeout="2s")
    site = resources.enter_context(LoopbackSite(cluster))
    etcd_commands = copy_store_disks(cluster, tmp_path / "old")
    site.peer.ike.delete_ike_sa()
    roll_back_store(cluster, resources, etcd_commands)
    kill_processes(cluster, "frontend-1")

    start_process(cluster, resources, "frontend-1")
    start_process(cluster, resources, "controller-1")

    wait_until_sas_are_discarded(cluster, site.tunnel_name)
