"""One store member's database changes on its disk, and the intact copies must prevail."""

import contextlib
import os
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from bench.api_calls import ApiConnection
from harness.cluster import Cluster, make_network_options, make_tunnel_options
from harness.database_file import list_entries
from harness.process import run_command, wait_until
from harness.served_store import ServedStore
from harness.store import make_etcdctl_command

PEER_ID = b"headquarters.example"
WRITER_COUNT = 4


@pytest.fixture
def store(new_cluster: Cluster, resources: contextlib.ExitStack) -> ServedStore:
    served_store = ServedStore(new_cluster, resources)
    new_cluster.run_json("tenant create acme")
    new_cluster.run_json("network create acme/prod", **make_network_options())
    new_cluster.run_json("tunnel create acme/office", **make_tunnel_options(
        peer_id=PEER_ID.decode(), committed_rate="1mbit"))
    wait_until(lambda: all(PEER_ID in get_database_path(served_store, name).read_bytes()
                           for name in served_store.names), "each database has the tunnel")
    return served_store


def get_database_path(store: ServedStore, name: str) -> Path:
    return store.get_data_directory(name) / "member/snap/db"


def flip_bit(path: Path, text: bytes) -> None:
    """Change every copy of text in place, because free pages hold some."""
    with path.open("r+b") as file:
        content, offset = file.read(), 0
        assert text in content
        while (offset := content.find(text, offset + 1)) > 0:
            os.pwrite(file.fileno(), bytes([text[-2] ^ 1]), offset + len(text) - 2)


def corrupt_running_member(store: ServedStore, name: str) -> None:
    def is_reported() -> bool:  # etcd may be rewriting the page at that moment.
        with contextlib.suppress(AssertionError):
            flip_bit(get_database_path(store, name), PEER_ID)
        return "its data differs" in (store.get_reports()[name]["problem"] or "")

    wait_until(is_reported, f"`store status` reports {name}")


def write_until_log_is_compacted(store: ServedStore) -> None:
    """Afterwards, a member that joins receives the leader's database file."""
    cluster = store.cluster
    endpoint = cluster.run_json("cluster status")["api_endpoints"][0]

    def update_tenant(name: str) -> None:
        cluster.run_json(f"tenant create {name}")
        with contextlib.closing(ApiConnection(endpoint, cluster.credentials_directory)) as api:
            while not all(any(get_database_path(store, member).parent.glob("*.snap"))
                          for member in store.names):
                for quota in range(100):
                    api.send_request("PATCH", f"/v1/tenants/{name}", {"max_tunnels": quota})

    with ThreadPoolExecutor(WRITER_COUNT) as executor:
        list(executor.map(update_tenant, (f"writer-{index}" for index in range(WRITER_COUNT))))


def check_tunnel_is_intact(store: ServedStore, tmp_path: Path) -> None:
    store.restart_processes("controller-1")
    store.wait_until_writable()
    assert store.cluster.run_json("tunnel show acme/office")["peer_id"] == PEER_ID.decode()
    assert store.cluster.run_json(f"store backup {tmp_path / 'backup'}")["tunnel_count"] == 1
    assert [report["problem"] for report in store.get_reports().values()] == [None] * 3


def crash_with_equal_logs(store: ServedStore) -> None:
    """store-1 would then start first. The databases have every write."""
    store.kill_processes("controller-1")
    run_command([*make_etcdctl_command(store.cluster), "put", "last-key", "last-value"])
    wait_until(lambda: all(b"last-value" in get_database_path(store, name).read_bytes()
                           for name in store.names), "each database has the last write")
    run_command([*make_etcdctl_command(store.cluster), "defrag", "--cluster"])  # It commits them.
    store.kill_processes(*store.names)


def flip_bit_outside_records(path: Path, damage: str) -> None:
    content = path.read_bytes()
    entries = list(list_entries(content))
    offset = {
        "deletion": [start + len(value) - 1 for key, value, start in entries
                     if key.endswith(b"t") and b"tokens/" in value],
        "applied_index": [start + 5 for key, _, start in entries if key == b"consistent_index"],
        "branch_key": [start - len(key) + 4 for key, value, start in entries
                       if key[8:9] == b"_" and not value][1:],
    }[damage][0]
    with path.open("r+b") as file:
        os.pwrite(file.fileno(), bytes([content[offset] ^ 0x10]), offset)


def test_restart_in_turn_does_not_spread_leaders_corruption(store: ServedStore,
                                                            tmp_path: Path) -> None:
    write_until_log_is_compacted(store)
    leader = store.find_leader()
    corrupt_running_member(store, leader)

    for name in sorted(store.names, key=lambda name: name == leader):
        store.restart_processes(name)
        store.wait_for_voters()

    check_tunnel_is_intact(store, tmp_path)


def test_commands_read_from_intact_member(store: ServedStore, tmp_path: Path) -> None:
    corrupt_running_member(store, "store-1")

    store.cluster.run_json(f"store backup {tmp_path / 'backup'}")
    assert PEER_ID in (tmp_path / "backup").read_bytes()
    assert store.cluster.run_json("store discard-damaged")["discarded_keys"] == []

    store.restart_processes("store-1")
    store.wait_for_voters()
    check_tunnel_is_intact(store, tmp_path)


@pytest.mark.parametrize("damage", ["key", "truncated_database", "log"])
def test_damaged_disk_does_not_start_after_crash(store: ServedStore, tmp_path: Path,
                                                 damage: str) -> None:
    crash_with_equal_logs(store)
    if damage == "key":
        flip_bit(get_database_path(store, "store-1"), b"ipsecgw/tunnels/")
    elif damage == "log":
        flip_bit(next(store.get_data_directory("store-1").glob("member/wal/*.wal")), PEER_ID)
    else:
        os.truncate(get_database_path(store, "store-1"), 8192)

    store.start_processes(*store.names, "controller-1")

    store.wait_for_voters()
    check_tunnel_is_intact(store, tmp_path)


@pytest.mark.parametrize("damage", ["deletion", "applied_index", "branch_key"])
def test_damage_outside_records_does_not_start_after_crash(store: ServedStore, tmp_path: Path,
                                                           damage: str) -> None:
    store.cluster.run_json("token create acme/leaked")
    store.cluster.run_text("token delete acme/leaked")
    crash_with_equal_logs(store)
    flip_bit_outside_records(get_database_path(store, "store-1"), damage)

    store.start_processes(*store.names, "controller-1")

    store.wait_for_voters()
    store.wait_until_writable()
    store.cluster.run_json("tenant create after-crash")
    check_tunnel_is_intact(store, tmp_path)
    assert b"after-crash" in (tmp_path / "backup").read_bytes()
    assert "leaked" not in store.cluster.run_text("token list acme")
