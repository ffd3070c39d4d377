"""Faults of real etcd members, while a tunnel carries packets and liveness checks."""

import contextlib
import functools
import itertools
import os
import shutil
import signal
import time
from collections.abc import Iterator
from pathlib import Path

import pytest
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey

from audit.peer import encode_ike_rekey
from harness.cluster import IPSECGW, Cluster, manage_cluster, scrape_metrics
from harness.ike_initiator import PayloadType
from harness.loopback_site import LoopbackSite
from harness.process import run_command, run_in_background, wait_until
from harness.served_store import ServedStore
from harness.store import (STORE_MEMBERS, get_members, kill_processes, list_tenant_names,
                           make_etcdctl_command, put_filler, put_stored_value, read_log,
                           require_lossless_tunnel, run_attached_scenario, serve_members,
                           wait_for_voters)

CREATE_CHILD_SA = 36


@pytest.fixture
def cluster(new_cluster: Cluster) -> Iterator[Cluster]:
    new_cluster.run_json("cluster up")
    with require_lossless_tunnel(new_cluster):
        yield new_cluster


def test_changes_continue_after_leader_is_paused_or_killed(cluster: Cluster) -> None:
    for signal_number in (signal.SIGSTOP, signal.SIGKILL):
        wait_for_voters(cluster)
        leader = wait_until(lambda: [name for name, member in get_members(cluster).items()
                                     if member["state"] == "leader"], "a member leads")[0]
        cluster.signal_process(leader, signal_number)
        cluster.run_json(f"tenant create after-{signal_number.name.lower()}")
        if signal_number == signal.SIGSTOP:
            cluster.signal_process(leader, signal.SIGCONT)
    assert {"after-sigstop", "after-sigkill"} <= list_tenant_names(cluster)


def test_cluster_is_not_ready_while_a_member_is_paused_or_killed(cluster: Cluster) -> None:
    def is_ready() -> bool:
        return bool(cluster.run_json("cluster show")["is_ready"])

    def is_member_reported(name: str) -> bool:
        status = cluster.run_json("cluster show")
        expected_reasons = [f"store member {members[name]['endpoint']} is unreachable"]
        return (status["unready_reasons"] == expected_reasons and status["is_operational"]
                and not status["is_ready"])

    members = get_members(cluster)
    for name, signal_number in (("store-1", signal.SIGSTOP), ("store-3", signal.SIGKILL)):
        wait_until(is_ready, "the cluster is ready")
        cluster.signal_process(name, signal_number)
        wait_until(functools.partial(is_member_reported, name), f"{name} is reported")
        if signal_number == signal.SIGSTOP:
            cluster.signal_process(name, signal.SIGCONT)
    cluster.run_json("cluster up")
    wait_until(is_ready, "the cluster is ready again")


def test_quorum_loss_refuses_changes_and_then_converges(cluster: Cluster) -> None:
    tunnel = cluster.run_json("tunnel list")["tunnels"][0]
    kill_processes(cluster, "store-1", "store-2")

    assert "the store does not answer" in cluster.run_expecting_error("tenant create refused")
    assert not cluster.run_json("store status")["has_quorum"]
    assert list_tenant_names(cluster) == {tunnel["tenant"]}

    cluster.run_json("cluster up")
    assert cluster.run_json(f"tunnel move {tunnel['tenant']}/office")["node"] != tunnel["node"]
    assert list_tenant_names(cluster) == {tunnel["tenant"]}


def test_member_with_old_or_empty_disk_rejoins_as_learner(cluster: Cluster, tmp_path: Path) -> None:
    disk = cluster.state_directory / "data" / "store-1"
    kill_processes(cluster, "store-1")
    disk.rename(tmp_path / "old")
    cluster.run_json("cluster up")
    cluster.run_json("tenant create acknowledged")
    kill_processes(cluster, "store-1")
    shutil.rmtree(disk)
    (tmp_path / "old").rename(disk)

    cluster.run_json("cluster up")

    assert read_log(cluster, "store-1").count("joins as a learner") >= 2
    kill_processes(cluster, "store-2")
    cluster.run_json("tenant create later")
    assert "acknowledged" in list_tenant_names(cluster)


def test_promotion_survives_crash_of_other_members(cluster: Cluster) -> None:
    kill_processes(cluster, "store-3")
    cluster.run_json("cluster up")
    kill_processes(cluster, "store-1", "store-2")
    cluster.run_json("cluster up")
    assert cluster.run_json("store status")["has_quorum"]


def test_old_disk_forms_no_quorum_with_lagging_member(cluster: Cluster, tmp_path: Path) -> None:
    disk = cluster.state_directory / "data" / "store-1"
    kill_processes(cluster, "store-2")
    run_command(["cp", "--archive", disk, tmp_path / "old"])
    cluster.run_json("tenant create acknowledged")
    kill_processes(cluster, "store-1", "store-3")
    shutil.rmtree(disk)
    (tmp_path / "old").rename(disk)

    with serve_members(cluster, "store-1", "store-2"):
        wait_until(lambda: all("--lost store-3" in get_members(cluster)[name]["problem"]
                               for name in ("store-1", "store-2")), "both wait for store-3")
        assert "--lost store-3" in cluster.run_expecting_error("tenant create refused")
        with serve_members(cluster, "store-3"):
            wait_for_voters(cluster)
            cluster.run_json("tenant create later")
            assert "acknowledged" in list_tenant_names(cluster)


def test_repair_regains_quorum_without_member_that_never_returns(cluster: Cluster) -> None:
    assert "has a quorum" in cluster.run_expecting_error("store repair", lost="store-3")
    kill_processes(cluster, *STORE_MEMBERS)
    assert "no member 'store-9'" in cluster.run_expecting_error("store repair", lost="store-9")

    with serve_members(cluster, "store-1", "store-2"):
        config = cluster.state_directory / "config" / "controller-2.yaml"
        assert cluster.run_json("store repair", lost="store-3", config=config)["has_quorum"]
        cluster.run_json("tenant create later")


def test_full_quota_is_named_and_one_command_repairs_it(cluster: Cluster, tmp_path: Path) -> None:
    cluster.run_json(f"store backup {tmp_path / 'backup'}")
    kill_processes(cluster, *STORE_MEMBERS)
    with serve_members(cluster, *STORE_MEMBERS, quota_bytes="4M"):
        wait_for_voters(cluster)
        wait_until(lambda: "space exceeded" in put_filler(cluster, 500_000),
                   "the quota is exceeded")
        wait_until(lambda: "the store is full" in cluster.run_text("cluster show"),
                   "the controller has seen the alarm")

        assert "the store is full" in cluster.run_expecting_error("tenant create refused")
        assert "the store is full" in cluster.run_text("store status")
        assert "the store is full" in " ".join(cluster.run_json("cluster show")["unready_reasons"])
        assert "store repair" in cluster.run_expecting_error(f"store restore {tmp_path / 'backup'}")

        cluster.run_json("store repair")
        cluster.run_json("tenant create later")


def test_store_above_its_quota_starts_and_is_repaired(new_cluster: Cluster) -> None:
    new_cluster.run_json("cluster up", nodes=2, controllers=1, frontends=1)
    for _ in range(5):
        assert put_filler(new_cluster, 1_000_000) == ""
    kill_processes(new_cluster, *STORE_MEMBERS)
    for _ in range(2):  # The second start has the alarm.
        with serve_members(new_cluster, *STORE_MEMBERS, quota_bytes="4M"):
            wait_for_voters(new_cluster)
            assert "space exceeded" in put_filler(new_cluster, 1)

    with serve_members(new_cluster, "store-1", "store-2"):
        config = new_cluster.state_directory / "config" / "controller-1.yaml"
        assert new_cluster.run_json("store repair", lost="store-3", config=config)["has_quorum"]
        new_cluster.run_json("store repair")
        wait_until(lambda: new_cluster.try_command("tenant create later"), "there is space")


def test_controller_leaves_a_repair_in_progress_to_its_command(new_cluster: Cluster) -> None:
    start_without_store(new_cluster)
    with serve_members(new_cluster, *STORE_MEMBERS, quota_bytes="4M"):
        wait_for_voters(new_cluster)
        wait_until(lambda: "space exceeded" in put_filler(new_cluster, 200_000),
                   "the quota is exceeded")
        members = get_members(new_cluster)
        for name in ("store-1", "store-2"):  # The first steps of `store repair`.
            etcdctl = make_etcdctl_command(new_cluster, name)
            run_command([*etcdctl, "compact", "--physical", members[name]["revision"]], check=False)
            run_command([*etcdctl, "defrag"])

        time.sleep(3)  # A controller looks for a member to shrink each second.

        assert "space exceeded" in put_filler(new_cluster, 1)
        assert get_members(new_cluster)["store-3"]["size_bytes"] >= members["store-3"]["size_bytes"]


def test_member_that_was_paused_during_repair_needs_no_second_repair(
        new_cluster: Cluster, resources: contextlib.ExitStack) -> None:
    store = ServedStore(new_cluster, resources)
    # Concurrent writes can leave a file above the quota. A lower quota makes that certain.
    store.update_config("store-3", quota_bytes="4M")
    store.restart_processes("store-3")
    store.wait_for_voters()
    store.processes["store-3"].send_signal(signal.SIGSTOP)
    try:
        store.wait_until_writable()
        for _ in range(6):
            wait_until(lambda: put_filler(new_cluster, 1_000_000) == "", "a write succeeds")
        new_cluster.run_json("store repair")
    finally:
        store.processes["store-3"].send_signal(signal.SIGCONT)

    store.wait_for_voters()

    put_filler(new_cluster, 1)  # store-3 now raises the alarm.
    wait_until(lambda: int(store.get_reports()["store-3"]["size_bytes"] or 4e6) < 4e6,
               "its file shrinks")
    wait_until(lambda: put_filler(new_cluster, 1) == "", "the alarm is cleared")
    assert put_filler(new_cluster, 1) + put_filler(new_cluster, 1) == ""


def start_without_store(cluster: Cluster) -> None:
    cluster.run_json("cluster up", nodes=2, controllers=1, frontends=1)
    kill_processes(cluster, *STORE_MEMBERS)


def fill_store(cluster: Cluster, used_byte_count: int) -> None:
    """Add history until a member uses used_byte_count bytes.

    A commit copies the latest values, and etcd counts their old pages as used until a later
    commit. The values shrink toward the end, so those pages stay a small part of the size.
    """
    def count_missing_bytes() -> int:
        members = cluster.run_json("store status")["members"]
        return used_byte_count - max(int(member["used_bytes"] or 0) for member in members)

    while (missing_byte_count := count_missing_bytes()) > 0:
        assert put_filler(cluster, max(missing_byte_count // 16, 20_000)) == ""


def test_api_leaves_the_end_of_the_quota_to_tunnels(new_cluster: Cluster) -> None:
    cluster = new_cluster
    start_without_store(cluster)
    with serve_members(cluster, *STORE_MEMBERS, quota_bytes="20M", history_retention="1h"):
        wait_for_voters(cluster)
        with LoopbackSite(cluster) as site:
            fill_store(cluster, 18_300_000)
            names = (f"tenant-{index}" for index in itertools.count())
            wait_until(lambda: not cluster.try_command(f"tenant create {next(names)}"),
                       "the controller has read the store's size")

            assert "its reserve" in cluster.run_expecting_error("tenant create refused")
            cluster.run_json(f"tunnel move {site.tunnel_name}")
            site.check_round_trip()

            cluster.run_json("store repair")
            wait_until(lambda: cluster.try_command("tenant create later"), "there is space")


def test_rekey_completes_in_a_full_store(new_cluster: Cluster) -> None:
    start_without_store(new_cluster)
    with serve_members(new_cluster, *STORE_MEMBERS, quota_bytes="4M"):
        wait_for_voters(new_cluster)
        with LoopbackSite(new_cluster) as site:
            wait_until(lambda: "space exceeded" in put_filler(new_cluster, 500_000),
                       "the quota is exceeded")
            request = encode_ike_rekey(os.urandom(8), os.urandom(32), X25519PrivateKey.generate())

            assert PayloadType.SA in site.peer.ike._exchange_encrypted(CREATE_CHILD_SA, request)


@contextlib.contextmanager
def start_cluster_on_small_disk(directory: Path) -> Iterator[tuple[Cluster, list[str]]]:
    """Yield a cluster whose store has 1 GB, and the prefix of a command that sees that disk."""
    data_directory = directory / "cluster" / "data"
    data_directory.mkdir(parents=True)
    script = 'mount -t tmpfs -o size=1g tmpfs "$0"; echo mounted; exec sleep infinity'
    log_path = directory / "mount.log"
    with run_in_background(["unshare", "--mount", "sh", "-ec", script, data_directory],
                           log_path) as holder:
        wait_until(lambda: "mounted" in log_path.read_text(), "the tmpfs is mounted")
        prefix = ["nsenter", f"--target={holder.pid}", "--mount"]
        with manage_cluster(directory / "cluster", prefix) as cluster:
            cluster.run_json("cluster up")
            yield cluster, prefix


def test_full_disk_is_named_and_store_returns_with_space(tmp_path: Path) -> None:
    with start_cluster_on_small_disk(tmp_path) as (cluster, prefix):
        filler_path = cluster.state_directory / "data" / "filler"
        with require_lossless_tunnel(cluster):
            run_command([*prefix, "cp", "/dev/zero", filler_path], check=False)
            acknowledged_names = create_tenants_until_refused(cluster)

            kill_processes(cluster, *(cluster.list_processes().keys() & STORE_MEMBERS))
            assert "its disk is full" in cluster.run_expecting_error("cluster up")

            run_command([*prefix, "rm", filler_path])
            cluster.run_json("cluster up")
            cluster.run_json("tenant create later")
            assert acknowledged_names <= list_tenant_names(cluster)


def test_repair_is_refused_without_disk_space_for_a_copy(tmp_path: Path) -> None:
    with start_cluster_on_small_disk(tmp_path) as (cluster, prefix):
        for index in range(20):
            put_stored_value(cluster, f"filler-{index}", bytes(1_000_000))
        filler_path = cluster.state_directory / "data" / "filler"
        free_byte_count = int(run_command(
            [*prefix, "df", "--block-size=1", "--output=avail", filler_path.parent]
        ).stdout.split()[-1])
        run_command([*prefix, "fallocate", f"--length={free_byte_count - 15_000_000}", filler_path])

        assert "MB for a copy" in cluster.run_expecting_error("store repair")

        assert set(STORE_MEMBERS) <= cluster.list_processes().keys()
        run_command([*prefix, "rm", filler_path])
        cluster.run_json("store repair")


def test_member_deletes_the_copy_of_an_interrupted_defragmentation(tmp_path: Path) -> None:
    with start_cluster_on_small_disk(tmp_path) as (cluster, prefix):
        kill_processes(cluster, *STORE_MEMBERS)
        copy_path = cluster.state_directory / "data/store-1/member/snap/db.tmp.123"
        run_command([*prefix, "cp", "/dev/zero", copy_path], check=False)

        with run_in_background([*prefix, IPSECGW, "serve", "store", "--config",
                                cluster.state_directory / "config/store-1.yaml"],
                               tmp_path / "store-1.log"):
            wait_until(lambda: "no quorum" in get_members(cluster)["store-1"]["problem"],
                       "store-1 has disk space, and waits for the others")


def create_tenants_until_refused(cluster: Cluster) -> set[str]:
    names: set[str] = set()
    while run_command([IPSECGW, "tenant", "create", f"name-{len(names)}", "--state-dir",
                       cluster.state_directory], check=False).returncode == 0:
        names.add(f"name-{len(names)}")
    return names


def test_whole_cluster_crash_brings_tunnels_back_without_handshake(new_cluster: Cluster) -> None:
    new_cluster.run_json("cluster up", node_rate="10G", node_packet_rate="1M",
                         frontend_rate="10G", frontend_packet_rate="1M")
    with run_attached_scenario(new_cluster, """
duration: 15s
groups: [{name: offices, count: 2000, committed_rate: 1M, traffic: {packet_rate: 4000}}]
events:
  - {at: 1s, every: 2s, until: expect_traffic, action: replay, count: 500}
  - {at: 15s, action: expect_traffic}  # It extends the run until every tunnel has returned.
""") as report:
        new_cluster.run_json("tenant create acknowledged")
        kill_processes(new_cluster, *new_cluster.list_processes())
        new_cluster.run_json("cluster up")

    assert "acknowledged" in list_tenant_names(new_cluster)
    assert report["renegotiation_count"] >= report["tunnel_count"] == 2000
    for field in ("unreachable_tunnel", "sequence_reuse", "duplicate_delivery", "misdelivery"):
        assert report[f"{field}_count"] == 0
    assert report["replayed_packet_count"] > 0

    def count_events(kind: str) -> float:
        return sum(scrape_metrics(process).get(f'ipsecgw_ike_events_total{{kind="{kind}"}}', 0)
                   for process in new_cluster.list_processes().values())

    assert count_events("child_created") + count_events("child_rekeyed") >= 2000
    assert count_events("ike_sa_established") == 0
