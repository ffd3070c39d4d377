"""Store members that are killed while they join, and while one is removed."""

import contextlib
import itertools
import json
import re
import shutil
import sys
from pathlib import Path

import pytest

from harness.cluster import IPSECGW, Cluster
from harness.loopback_site import LoopbackSite
from harness.process import run_command, wait_until
from harness.served_store import CrashPoint, ServedStore
from harness.store import STORE_MEMBERS, list_tenant_names, make_etcdctl_command
from harness.wire_record import WireRecord


# A join forks once, when it has added its learner. Each later step ends with a rename.
@pytest.mark.parametrize("system_call", ["clone", "renameat"])
@pytest.mark.parametrize("member_count", [3, 5])
def test_join_is_killed_at_every_step(new_cluster: Cluster, resources: contextlib.ExitStack,
                                      member_count: int, system_call: str) -> None:
    store = ServedStore(new_cluster, resources, member_count)
    record = WireRecord(new_cluster, resources.enter_context(LoopbackSite(new_cluster)))
    record.require_traffic()
    acknowledged_names = set()
    for call_number in itertools.count(1):
        store.kill_processes("store-1")
        if not store.run_until_crash("store-1", CrashPoint(system_call, call_number)):
            break
        store.wait_until_writable()
        acknowledged_names.add(new_cluster.run_json(f"tenant create t{call_number}")["name"])
        store.restart_processes("store-2")
        if member_count == 5:
            store.wait_for_voters("store-2")  # The dead learner must not block it.
        store.start_processes("store-1")
        store.wait_for_voters()

    store.wait_until_writable()
    assert acknowledged_names and acknowledged_names <= list_tenant_names(new_cluster)
    record.check_promises_after_move()
    record.require_traffic()


def test_member_keeps_its_vote_until_its_copy_is_verified(new_cluster: Cluster,
                                                          resources: contextlib.ExitStack) -> None:
    store = ServedStore(new_cluster, resources)
    new_cluster.run_json("tenant create acknowledged")
    store.kill_processes("store-1")
    assert store.run_until_crash("store-1", CrashPoint("clone", 1))
    store.kill_processes("store-2", "store-3")
    shutil.rmtree(store.get_data_directory("store-2"))

    store.start_processes(*store.names)

    store.wait_for_voters()
    store.wait_until_writable()
    assert "acknowledged" in list_tenant_names(new_cluster)


@pytest.mark.parametrize("crashes_again", [False, True])
def test_member_that_crashed_just_after_its_promotion_votes(
        new_cluster: Cluster, resources: contextlib.ExitStack, crashes_again: bool) -> None:
    """etcd then still has the URL of its learner, which is its client endpoint."""
    store = ServedStore(new_cluster, resources)
    etcdctl = make_etcdctl_command(new_cluster)
    members = json.loads(run_command([*etcdctl, "member", "list", "-w", "json"]).stdout)["members"]
    [member] = [member for member in members if member["name"] == "store-3"]
    store.kill_processes("store-3")
    store.wait_for_voters("store-1", "store-2")
    run_command([*etcdctl, "member", "update", f"{member['ID']:x}",
                 "--peer-urls", member["clientURLs"][0]])
    if crashes_again:
        store.kill_processes("store-1", "store-2")
        shutil.rmtree(store.get_data_directory("store-2"))
        store.start_processes("store-1", "store-2")

    store.start_processes("store-3")

    store.wait_for_voters()
    store.wait_until_writable()


@pytest.mark.parametrize("is_removed", [False, True])
@pytest.mark.parametrize("member_count", [4, 6])
def test_crash_during_removal_keeps_quorum(new_cluster: Cluster, resources: contextlib.ExitStack,
                                           member_count: int, is_removed: bool) -> None:
    store = ServedStore(new_cluster, resources, member_count)
    record = WireRecord(new_cluster, resources.enter_context(LoopbackSite(new_cluster)))
    record.require_traffic()
    store.distribute_members([name for name in store.names if name != "store-3"])
    assert "stop it first" in new_cluster.run_expecting_error("store remove-member store-3")
    store.kill_processes("store-3")
    store.wait_for_problem("store-3", "counts toward the quorum")
    if is_removed:
        store.wait_for_voters()
        new_cluster.run_json("store remove-member store-3")

    for crashed_names in (store.names[:len(store.names) // 2], store.names):
        store.restart_processes(*crashed_names)
        store.wait_for_voters()

    if not is_removed:
        new_cluster.run_json("store remove-member store-3")
    assert sorted(store.get_reports()) == store.names
    record.check_promises_after_move()
    record.require_traffic()


def test_removed_member_rejoins_only_with_empty_disk(new_cluster: Cluster,
                                                     resources: contextlib.ExitStack) -> None:
    store = ServedStore(new_cluster, resources, member_count=4)
    store.kill_processes("store-3")
    store.wait_for_voters("store-1", "store-2", "store-4")
    new_cluster.run_json("store remove-member store-3")

    store.start_processes("store-3")
    store.wait_for_problem("store-3", "it was removed from the store")

    store.kill_processes("store-3")
    shutil.rmtree(store.get_data_directory("store-3"))
    store.start_processes("store-3")
    store.wait_for_voters()


def test_controller_is_ready_after_removals_without_a_restart(
        new_cluster: Cluster, resources: contextlib.ExitStack) -> None:
    def list_unready_reasons() -> str:
        return " ".join(new_cluster.run_json("cluster show")["unready_reasons"])

    store = ServedStore(new_cluster, resources, member_count=4)
    controllers = new_cluster.read_role_config("controller")["controllers"]
    store.update_config("controller-1",
                        controllers=[*controllers, controllers[0].split(":")[0] + ":1099"])
    store.restart_processes("controller-1")
    store.kill_processes("store-4")
    store.wait_until_writable()
    wait_until(lambda: "only 1 of 2 controllers" in (reasons := list_unready_reasons())
               and "is unreachable" in reasons, "both losses are reported")

    store.distribute_members(STORE_MEMBERS)
    store.update_config("controller-1", controllers=controllers)

    wait_until(lambda: not list_unready_reasons(), "the cluster is ready")


class SlowLeaderError(Exception):
    """The member with the slow disk has won an election, and keeps its term."""


@pytest.mark.xfail(reason="no member can join a leader with a slow disk", raises=SlowLeaderError,
                   strict=False)
@pytest.mark.parametrize("restarts_all", [False, True])
def test_two_members_form_a_quorum_beside_a_slow_disk(
        new_cluster: Cluster, resources: contextlib.ExitStack, tmp_path: Path,
        restarts_all: bool) -> None:
    store = ServedStore(new_cluster, resources)
    delay_path = tmp_path / "sync-delay"
    delay_path.write_bytes(bytes(8))
    library = IPSECGW.parent.parent / "lib/ipsecgw/libipsecgw-sync-delay.so"
    slow_prefix = ["env", f"LD_PRELOAD={library}", f"IPSECGW_SYNC_DELAY_FILE={delay_path}"]
    store.kill_processes("store-1")
    store.start_processes("store-1", command_prefix=slow_prefix)
    store.wait_for_voters()
    new_cluster.run_json("tenant create acknowledged")
    store.kill_processes("controller-1")  # Without writes, every log becomes the same.
    wait_until(lambda: len({report["revision"] for report in store.get_reports().values()}) == 1,
               "the members have one revision")
    with delay_path.open("r+b") as delay_file:
        delay_file.write((10**9).to_bytes(8, sys.byteorder))

    if restarts_all:
        store.kill_processes(*STORE_MEMBERS)
        store.start_processes("store-1", command_prefix=slow_prefix)
        store.start_processes("store-2", "store-3")
    else:
        store.restart_processes("store-2")

    try:
        store.wait_for_voters("store-2", "store-3")
    except AssertionError as error:
        roles = re.findall(r"became (\S+) at term", store.read_latest_log("store-1"))
        if roles[-1:] == ["leader"]:
            raise SlowLeaderError from error
        raise
    store.start_processes("controller-1")
    store.wait_until_writable()
    assert "acknowledged" in list_tenant_names(new_cluster)


@pytest.mark.parametrize("version", ["3.4.16", "3.8.0"])
def test_member_refuses_an_unsupported_etcd(cluster: Cluster, tmp_path: Path, version: str) -> None:
    (tmp_path / "etcd").write_text(f"#!/bin/sh\necho 'etcd Version: {version}'\n")
    (tmp_path / "etcd").chmod(0o755)

    result = run_command(["env", f"PATH={tmp_path}", IPSECGW, "serve", "store", "--config",
                          cluster.state_directory / "config/store-1.yaml"], check=False)

    assert result.returncode != 0
    assert f"etcd {version}" in result.stderr and "install 3.4 from 3.4.23" in result.stderr
