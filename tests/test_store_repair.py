"""A repair or restore that is killed, members that a repair gave up, and old disks."""

import contextlib
import itertools
import shutil
import signal
import time
from collections.abc import Iterator, Sequence
from pathlib import Path

import pytest

from bench.api_calls import ROUTE
from harness.api import CheckedConnection
from harness.cluster import IPSECGW, Cluster, make_tunnel_options
from harness.loopback_site import LoopbackSite
from harness.process import run_command, run_in_background, wait_until
from harness.served_store import FAILURE_TIMEOUT_SECONDS, CrashPoint, ServedStore
from harness.store import list_tenant_names, make_etcdctl_command, wait_until_sas_are_discarded
from harness.wire_record import WireRecord


@contextlib.contextmanager
def request_repair(store: ServedStore, lost_names: Sequence[str]) -> Iterator[None]:
    """Keep `store repair --lost` running, however slow the members are."""
    with run_in_background(
            ["sh", "-c", 'until setpriv --pdeathsig KILL "$@"; do sleep 0.1; done', "sh",
             IPSECGW, "store", "repair", "--lost", ",".join(lost_names),
             "--config", store.get_config_path("controller-1")],
            store.cluster.state_directory / "logs" / "repair.log"):
        yield


def repair_from_one_member(store: ServedStore, name: str) -> None:
    store.kill_processes(*store.names)
    store.start_processes(name)
    with request_repair(store, [other for other in store.names if other != name]):
        store.wait_for_voters(name)
    store.wait_until_writable()


# A rebuild forks to read the old data, and to write the new. Each later step ends with a sync.
@pytest.mark.parametrize("system_call", ["clone", "fsync"])
@pytest.mark.parametrize("member_count", [3, 5])
def test_repair_from_stale_member_is_killed_at_every_step(
        new_cluster: Cluster, resources: contextlib.ExitStack, member_count: int,
        system_call: str) -> None:
    store = ServedStore(new_cluster, resources, member_count)
    site = resources.enter_context(LoopbackSite(new_cluster))
    record = WireRecord(new_cluster, site)
    for call_number in itertools.count(1):
        record.require_traffic()
        store.kill_processes("store-1")
        store.wait_until_writable()
        new_cluster.run_json(f"tenant create t{call_number}")
        site.peer.ike.delete_ike_sa()
        store.kill_processes(*store.names[1:])
        wal_directory = store.get_data_directory("store-1") / "member/wal"
        old_inode = wal_directory.stat().st_ino

        with request_repair(store, store.names[1:]):
            has_crashed = store.run_until_crash("store-1", CrashPoint(system_call, call_number))
        is_repaired = wal_directory.stat().st_ino != old_inode
        store.start_processes(*store.names[0 if has_crashed else 1:])
        store.wait_for_voters()
        store.wait_until_writable()

        assert is_repaired or f"t{call_number}" in list_tenant_names(new_cluster)
        assert new_cluster.run_json(f"tunnel show {site.tunnel_name}")["state"] != "up"
        record.check_promises_after_move()
        record.reconnect_device()
        if is_repaired:
            break
    # Only a log with uncommitted entries is synced before the repair takes effect.
    assert call_number > 1 or (system_call == "fsync" and has_crashed)


@pytest.mark.parametrize("member_count", [3, 5])
def test_restore_is_killed_at_every_request(new_cluster: Cluster, resources: contextlib.ExitStack,
                                            tmp_path: Path, member_count: int) -> None:
    store = ServedStore(new_cluster, resources, member_count)
    site = resources.enter_context(LoopbackSite(new_cluster))
    record = WireRecord(new_cluster, site)
    for index in range(8):  # Each further tunnel of one peer_id takes a request of the restore.
        new_cluster.run_json(f"tunnel create {site.tunnel['tenant']}/t{index}",
                             **make_tunnel_options(remote_prefix=f"10.7.{index}.0/24",
                                                   committed_rate="100kbit"))
    new_cluster.run_json(f"store backup {tmp_path / 'backup'}")
    record.require_traffic()
    unfinished_count = 0
    for call_number in itertools.count(1):
        result = run_command(
            [*CrashPoint("sendmsg", call_number).make_command_prefix(), IPSECGW, "store", "restore",
             tmp_path / "backup", "--replace", "--revive", "all",
             "--state-dir", new_cluster.state_directory], check=False)
        if result.returncode == 0:
            break
        if unfinished_count or not new_cluster.try_command(f"store backup {tmp_path / 'other'}"):
            unfinished_count += 1
            record.check_promises()

    assert unfinished_count > 0
    store.wait_until_writable()
    assert new_cluster.run_json(f"tunnel show {site.tunnel_name}")["state"] != "up"
    record.check_promises_after_move()
    record.reconnect_device()


@pytest.mark.parametrize("rejoined_names", [[], ["store-2"]])
def test_lost_members_do_not_replace_repaired_store(
        new_cluster: Cluster, resources: contextlib.ExitStack, rejoined_names: list[str]) -> None:
    store = ServedStore(new_cluster, resources)
    for _ in range(3):  # Each election raises the term of the logs that will be given up.
        store.restart_processes(store.find_leader())
        store.wait_for_voters()
    repair_from_one_member(store, "store-3")
    store.start_processes(*rejoined_names)
    store.wait_for_voters("store-3", *rejoined_names)
    new_cluster.run_json("tenant create after-repair")

    store.kill_processes("store-3", *rejoined_names)
    store.start_processes(*store.names)

    store.wait_for_voters()
    store.wait_until_writable()
    assert "after-repair" in list_tenant_names(new_cluster)


@contextlib.contextmanager
def pause_and_give_up(store: ServedStore, lost_names: Sequence[str]) -> Iterator[None]:
    """Repair the store from store-3. On exit, the members resume."""
    store.restart_processes(*store.names)
    store.wait_for_voters()
    for name in lost_names:
        store.processes[name].send_signal(signal.SIGSTOP)
    store.restart_processes("store-3")
    with request_repair(store, lost_names):
        store.wait_for_voters("store-3")
    store.wait_until_writable()
    yield
    for name in lost_names:
        store.processes[name].send_signal(signal.SIGCONT)


@pytest.mark.parametrize("subject", ["usage", "audit_entry", "idempotency_key"])
def test_repair_keeps(new_cluster: Cluster, resources: contextlib.ExitStack, subject: str) -> None:
    store = ServedStore(new_cluster, resources)
    store.kill_processes("store-3")  # Every acknowledged write is then in the log of store-1.
    store.wait_until_writable()
    site = resources.enter_context(LoopbackSite(new_cluster))
    api = CheckedConnection(new_cluster)
    creation = ("POST", "/v1/tenants", {"name": "deleted"}, {"Idempotency-Key": "k" * 32})
    api.send_request(*creation)
    api.call_api("DELETE", "/v1/tenants/deleted")
    path = f"/v1/tenants/{site.tunnel['tenant']}/tunnels/office/device-config?device=strongswan"
    site.check_round_trip()
    wait_until(lambda: bool(new_cluster.run_json("usage")["records"]), "the first report is stored")
    api.call_api("GET", path)
    store.kill_processes("store-1", "store-2")
    site.check_round_trip()
    read_count = 1 + (api.send_request("GET", path).status == 200)

    store.start_processes("store-1")
    with request_repair(store, store.names[1:]):
        store.wait_for_voters("store-1")
    store.wait_until_writable()

    if subject == "usage":
        def count_packets() -> int:
            return sum(row["inbound_packets"] + row["outbound_packets"]
                       for row in new_cluster.run_json("usage")["records"])

        wait_until(lambda: count_packets() >= 4, "usage is stored")
        time.sleep(5)  # Two more reports of each node.
        assert count_packets() == 4
    elif subject == "audit_entry":
        assert new_cluster.run_text("audit list").count("device_config") == read_count
    else:
        CheckedConnection(new_cluster).send_request(*creation)
        assert "deleted" not in list_tenant_names(new_cluster)


@pytest.mark.parametrize("is_rollback", [False, True])
def test_store_that_lost_writes_reserves_vnis_for_a_lost_node(
        new_cluster: Cluster, resources: contextlib.ExitStack, tmp_path: Path,
        is_rollback: bool) -> None:
    store = ServedStore(new_cluster, resources)
    site = resources.enter_context(LoopbackSite(new_cluster))
    owner = new_cluster.run_json(f"tunnel show {site.tunnel_name}")["node"]
    lost_node = "node-2" if owner == "node-1" else "node-1"
    new_cluster.signal_process(lost_node, signal.SIGSTOP)

    if is_rollback:
        roll_back_majority(store, site, WireRecord(new_cluster, site), tmp_path / "old",
                           restarts_controller=False)
    else:
        repair_from_one_member(store, "store-1")

    new_cluster.run_json("tenant create acme")
    creation = ("POST", "/v1/tenants/acme/networks", {"name": "prod", "vni": 77, "routes": [ROUTE]})
    api = CheckedConnection(new_cluster)
    response = api.send_request(*creation)
    new_cluster.signal_process(lost_node, signal.SIGCONT)
    assert response.status == 409, response.body
    wait_until(lambda: api.send_request(*creation).status == 201, "the node has returned")


def test_lost_members_that_resume_are_not_used(new_cluster: Cluster, tmp_path: Path,
                                               resources: contextlib.ExitStack) -> None:
    store = ServedStore(new_cluster, resources)
    lost_names = ["store-1", "store-2"]
    with pause_and_give_up(store, lost_names):
        new_cluster.run_json("tenant create after-repair")

    for name in lost_names:
        store.wait_for_problem(name, "gave up; restart it")
    new_cluster.run_json(f"store backup {tmp_path / 'backup'}")
    assert b"after-repair" in (tmp_path / "backup").read_bytes()
    for _ in range(4):  # A controller starts with a random member.
        store.restart_processes("controller-1")
        store.wait_until_writable()
        assert "after-repair" in list_tenant_names(new_cluster)
    for name in lost_names:
        store.restart_processes(name)
        store.wait_for_voters(name)
    assert "after-repair" in list_tenant_names(new_cluster)


def test_disk_of_earlier_store_does_not_replace_new_store(
        new_cluster: Cluster, resources: contextlib.ExitStack, tmp_path: Path) -> None:
    store = ServedStore(new_cluster, resources)
    for _ in range(3):
        store.restart_processes(store.find_leader())
        store.wait_for_voters()
    store.kill_processes(*store.names)
    for name in store.names:
        store.get_data_directory(name).rename(tmp_path / name)
    store.start_processes(*store.names)
    store.wait_until_writable()
    new_cluster.run_json("tenant create in-new-store")
    store.wait_for_voters()
    store.kill_processes(*store.names)
    shutil.rmtree(store.get_data_directory("store-1"))
    (tmp_path / "store-1").rename(store.get_data_directory("store-1"))

    store.start_processes(*store.names)

    store.wait_for_problem("store-2", "the disks belong to different stores")
    with request_repair(store, ["store-1"]):
        store.wait_for_voters()
    store.wait_until_writable()
    assert "in-new-store" in list_tenant_names(new_cluster)


def test_repair_after_key_rotation_erases_old_values_from_every_file(
        new_cluster: Cluster, resources: contextlib.ExitStack) -> None:
    def list_files_with_value() -> list[Path]:
        paths = []
        for path in (new_cluster.state_directory / "data").rglob("*"):
            with contextlib.suppress(FileNotFoundError, IsADirectoryError):
                if b"an old ciphertext" in path.read_bytes():
                    paths.append(path)
        return paths

    store = ServedStore(new_cluster, resources)
    for value in ("an old ciphertext", "a new ciphertext"):
        run_command([*make_etcdctl_command(new_cluster), "put", "secret", value])
    new_cluster.run_json("credentials add-master-key")
    store.restart_processes("controller-1")
    store.wait_until_writable()
    new_cluster.run_json("store rotate-key")
    store.kill_processes("store-3")
    store.wait_for_voters("store-1", "store-2")
    assert "when every member runs" in new_cluster.run_expecting_error("store repair")
    store.start_processes("store-3")
    store.wait_for_voters()
    assert list_files_with_value()

    run_command([IPSECGW, "store", "repair", "--state-dir", new_cluster.state_directory],
                timeout=600)

    assert not list_files_with_value()
    store.restart_processes(*store.names)
    wait_until(lambda: new_cluster.try_command("tenant create later"), "the store is writable")


def roll_back_majority(store: ServedStore, site: LoopbackSite, record: WireRecord,
                       old_disk: Path, restarts_controller: bool,
                       extra_write_count: int = 0, deletes_sa: bool = True) -> None:
    """Regain a quorum from a member that lags and one whose disk is old, without the third."""
    record.require_traffic()
    store.kill_processes("store-1")
    store.wait_until_writable()
    disk = store.get_data_directory("store-2")
    store.kill_processes("store-2")
    shutil.copytree(disk, old_disk)
    store.start_processes("store-2")
    with request_repair(store, ["store-1"]):
        store.wait_for_voters("store-2", "store-3")
    store.wait_until_writable()
    api = CheckedConnection(store.cluster)
    for index in range(extra_write_count):
        api.call_api("POST", "/v1/tenants", {"name": f"lost-{index}"})
    if deletes_sa:
        site.peer.ike.delete_ike_sa()
    else:  # Only a heartbeat, of which this covers four, gives the front end a mark of the writes.
        time.sleep(FAILURE_TIMEOUT_SECONDS)
    store.kill_processes("store-2", "store-3")
    if restarts_controller:
        store.restart_processes("controller-1")
    shutil.rmtree(disk)
    old_disk.rename(disk)
    store.start_processes("store-1", "store-2")
    with request_repair(store, ["store-3"]):
        store.wait_for_voters("store-1", "store-2")
    store.wait_until_writable()


def test_controller_discards_sas_of_store_that_was_rolled_back(
        new_cluster: Cluster, resources: contextlib.ExitStack, tmp_path: Path) -> None:
    store = ServedStore(new_cluster, resources)
    site = resources.enter_context(LoopbackSite(new_cluster))
    record = WireRecord(new_cluster, site)

    roll_back_majority(store, site, record, tmp_path / "old", restarts_controller=False)

    assert new_cluster.run_json(f"tunnel show {site.tunnel_name}")["state"] != "up"
    assert "1 of 1 tunnels wait to reconnect" in new_cluster.run_text("cluster show")
    record.check_promises_after_move()
    record.reconnect_device()


def test_front_end_reveals_rollback_to_restarted_controller(
        new_cluster: Cluster, resources: contextlib.ExitStack, tmp_path: Path) -> None:
    store = ServedStore(new_cluster, resources)
    site = resources.enter_context(LoopbackSite(new_cluster))
    record = WireRecord(new_cluster, site)

    roll_back_majority(store, site, record, tmp_path / "old", restarts_controller=True,
                       extra_write_count=500)

    wait_until_sas_are_discarded(new_cluster, site.tunnel_name)
    record.check_promises_after_move()
    record.reconnect_device()


def test_rollback_without_a_change_of_steering_is_detected(
        new_cluster: Cluster, resources: contextlib.ExitStack, tmp_path: Path) -> None:
    store = ServedStore(new_cluster, resources)
    site = resources.enter_context(LoopbackSite(new_cluster))

    roll_back_majority(store, site, WireRecord(new_cluster, site), tmp_path / "old",
                       restarts_controller=True, extra_write_count=100, deletes_sa=False)

    wait_until_sas_are_discarded(new_cluster, site.tunnel_name)


def test_repair_from_a_majority_revives_no_deleted_sa(new_cluster: Cluster,
                                                      resources: contextlib.ExitStack) -> None:
    def get_state() -> str:
        return str(new_cluster.run_json(f"tunnel show {site.tunnel_name}")["state"])

    store = ServedStore(new_cluster, resources)
    site = resources.enter_context(LoopbackSite(new_cluster))
    wait_until(lambda: get_state() == "up", "the tunnel is up")
    store.kill_processes(*store.names)
    site.peer.ike.delete_ike_sa()
    store.kill_processes("controller-1")  # Only the nodes now know of the deletion.
    store.start_processes(*store.names[:2])

    new_cluster.run_json("store repair", lost="store-3",
                         config=store.get_config_path("controller-1"))
    store.start_processes("controller-1")

    store.wait_until_writable()
    wait_until(lambda: get_state() == "down", "the tunnel is down")


def test_store_that_was_rolled_back_without_controller_has_no_old_sa(
        new_cluster: Cluster, resources: contextlib.ExitStack, tmp_path: Path) -> None:
    store = ServedStore(new_cluster, resources)
    site = resources.enter_context(LoopbackSite(new_cluster))

    roll_back_majority(store, site, WireRecord(new_cluster, site), tmp_path / "old",
                       restarts_controller=True)

    wait_until_sas_are_discarded(new_cluster, site.tunnel_name)


def test_lost_members_that_resume_are_not_used_while_repaired_store_is_down(
        new_cluster: Cluster, resources: contextlib.ExitStack, tmp_path: Path) -> None:
    store = ServedStore(new_cluster, resources)
    with pause_and_give_up(store, ["store-1", "store-2"]):
        new_cluster.run_json("tenant create after-repair")
        assert store.get_reports()["store-3"]["generation"] == 1
        store.update_config("controller-1", store_generation=1)
        store.kill_processes("store-3", "controller-1")
    store.start_processes("controller-1")

    store.wait_for_problem("store-1", "store_generation requires 1")
    wait_until(lambda: "refusing a store member" in store.read_latest_log("controller-1"),
               "the controller has reached the lost members")
    assert not new_cluster.try_command("tenant create in-old-store")
    assert "store_generation" in new_cluster.run_expecting_error(f"store backup {tmp_path}/backup")
    store.restart_processes(*store.names)
    store.wait_until_writable()
    assert "after-repair" in list_tenant_names(new_cluster)


def test_store_commands_learn_of_the_repair_from_a_controller(
        new_cluster: Cluster, resources: contextlib.ExitStack, tmp_path: Path) -> None:
    store = ServedStore(new_cluster, resources)
    with pause_and_give_up(store, ["store-1", "store-2"]):
        store.kill_processes("store-3")

    store.wait_for_problem("store-1", "gave up")

    assert not new_cluster.try_command(f"store backup {tmp_path}/backup")


def test_unpinned_controller_learns_of_the_repair_from_its_peers(
        new_cluster: Cluster, resources: contextlib.ExitStack) -> None:
    def has_refused_lost_members() -> bool:
        assert not new_cluster.try_command("tenant create in-old-store")
        return "refusing a store member" in store.read_latest_log("controller-1")

    store = ServedStore(new_cluster, resources)
    with pause_and_give_up(store, ["store-1", "store-2"]):
        new_cluster.run_json("tenant create after-repair")
        wait_until(lambda: "active" in new_cluster.get_node_states().values(), "a node has joined")
        store.kill_processes("store-3", "controller-1")
    store.wait_for_voters("store-1", "store-2")
    store.start_processes("controller-1")

    wait_until(has_refused_lost_members, "the controller has refused the lost members")
    assert not new_cluster.try_command("tenant create in-old-store")
    store.restart_processes(*store.names)
    store.wait_until_writable()
    assert "after-repair" in list_tenant_names(new_cluster)


def test_killed_repair_command_still_increments_the_generation(
        new_cluster: Cluster, resources: contextlib.ExitStack) -> None:
    store = ServedStore(new_cluster, resources)
    store.kill_processes(*store.names)
    names = store.names[:2]
    store.start_processes(*names)

    with request_repair(store, ["store-3"]):
        wait_until(lambda: all("starting etcd" in store.read_latest_log(name) for name in names),
                   "both members have accepted the request")

    store.wait_for_voters(*names)
    wait_until(lambda: [store.get_reports()[name]["generation"] for name in names] == [1, 1],
               "the generation is 1")
    store.wait_until_writable()


def test_cold_start_reserves_vnis_before_it_answers_any_client(
        new_cluster: Cluster, resources: contextlib.ExitStack) -> None:
    def list_reservations() -> list[str]:
        result = run_command([*make_etcdctl_command(new_cluster), "get", "--prefix", "--keys-only",
                              "ipsecgw/retired_vnis/"], check=False)
        return [result.stdout.strip()] if result.returncode == 0 else []

    store = ServedStore(new_cluster, resources)
    assert wait_until(list_reservations, "the store answers") == [""]
    store.kill_processes(*store.names, "controller-1")

    store.start_processes(*store.names)

    assert wait_until(list_reservations, "the store answers") != [""]


def test_each_repair_increments_the_generation_and_an_emptied_store_needs_a_restore(
        new_cluster: Cluster, resources: contextlib.ExitStack, tmp_path: Path) -> None:
    store = ServedStore(new_cluster, resources)
    new_cluster.run_json("tenant create acme")
    new_cluster.run_json(f"store backup {tmp_path}/backup")
    config_path = store.get_config_path("controller-1")
    for generation, names in enumerate((["store-1", "store-2"], ["store-1"]), start=1):
        store.kill_processes(*store.names)
        store.start_processes(*names)
        report = new_cluster.run_json("store repair", config=config_path,
                                      lost=",".join(sorted(set(store.names) - set(names))))
        assert report["members"][0]["generation"] == generation
        store.update_config("controller-1", store_generation=generation)
        store.start_processes(*set(store.names) - set(names))
        store.wait_for_voters()

    store.kill_processes(*store.names, "controller-1")
    shutil.rmtree(new_cluster.state_directory / "data")
    store.start_processes(*store.names, "controller-1")
    store.wait_for_problem("store-1", "run `store restore`")
    wait_until(lambda: "--revive all" in new_cluster.run_expecting_error(
        f"store restore {tmp_path}/backup"), "a majority of the members answers")
    assert not any(report["generation"] for report in store.get_reports().values())
    wait_until(lambda: new_cluster.try_command(f"store restore {tmp_path}/backup", revive="all"),
               "a majority of the members answers")

    store.wait_until_writable()
    assert "acme" in list_tenant_names(new_cluster)
