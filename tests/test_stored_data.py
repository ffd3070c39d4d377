"""The store and the backup of each earlier release open whole. See stored_data_writer.py."""

import base64
import contextlib
import hashlib
import json
import socket
import subprocess
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from harness.api import CheckedConnection
from harness.cluster import Cluster, Resource, manage_cluster
from harness.ike_initiator import InitiatorConfig
from harness.namespace import NetworkNamespace
from harness.process import TIMEOUT_SECONDS, run_command, wait_until
from harness.scapy_endpoints import MAX_DATAGRAM_SIZE, ScapyPeer, ScapyVtep, open_loopback_socket
from harness.store import make_etcdctl_command, read_log
from stored_data_writer import kill_store_clients, list_history, list_resources

SNAPSHOT_DIRECTORY = Path(__file__).with_name("stored_data")
VERSIONS = ["0.2.0", "0.3.0", "0.4.0", "0.5.0"]
DEFAULT_CLUSTER_OPTIONS = {"gateway_address": "127.0.0.2", "vxlan_address": "127.0.0.3"}
# They describe what runs now, not what is stored.
TRANSIENT_FIELDS = {"state", "node", "worker", "target_node", "fallback_node", "child_sa_count",
                    "coverage", "is_final", "enforced_max_committed_rate",
                    "enforced_max_committed_packet_rate"}
CONNECTION_FIELDS = {"peer_endpoint", "key_exchange"}
CLUSTER_KEY = "ipsecgw/cluster/"


@pytest.fixture
def snapshot(version: str) -> Resource:
    content: Resource = json.loads((SNAPSHOT_DIRECTORY / f"{version}.json").read_text())
    return content


@pytest.fixture
def empty_cluster(tmp_path: Path, snapshot: Resource) -> Iterator[Cluster]:
    """Only its store runs. In a network namespace, every port that the snapshot names is free."""
    options = snapshot.get("cluster_options", DEFAULT_CLUSTER_OPTIONS)
    with (contextlib.closing(NetworkNamespace()) as namespace,
          namespace.enter_with_calling_thread(), manage_cluster(tmp_path / "cluster") as cluster):
        namespace.run_commands(*(f"ip address add {value}/32 dev lo" for value in options.values()))
        cluster.run_json("cluster up", **options)
        kill_store_clients(cluster)
        run_command([*make_etcdctl_command(cluster), "del", "--prefix", "ipsecgw/"])
        (cluster.credentials_directory / "master-key").write_text(snapshot["master_key"])
        yield cluster


def put_records(cluster: Cluster, records: dict[str, str]) -> None:
    etcdctl = list(map(str, make_etcdctl_command(cluster)))

    def put_record(key: str) -> None:
        subprocess.run([*etcdctl, "put", key], input=base64.b64decode(records[key]), check=True,
                       stdout=subprocess.DEVNULL)

    with ThreadPoolExecutor(max_workers=4) as executor:
        list(executor.map(put_record, records))


def encode_field(number: int, value: bytes) -> bytes:
    """Return a length-delimited field of a Protocol Buffers message."""
    size, prefix = len(value), bytes([number << 3 | 2])
    while size >= 0x80:
        size, prefix = size >> 7, prefix + bytes([size & 0x7f | 0x80])
    return prefix + bytes([size]) + value


def get_backup(snapshot: Resource) -> bytes:
    """The snapshots of 0.2.0 and 0.3.0 have no backup, so theirs is made of their records."""
    if "backup" in snapshot:
        return base64.b64decode(snapshot["backup"])
    omitted_tables = ("clients", "cluster", "endpoint_events", "frontends", "leases", "nodes",
                      "placements", "pool_load", "sessions", "tunnel_events")
    values = {key: base64.b64decode(value) for key, value in snapshot["records"].items()}
    cluster = values[CLUSTER_KEY]
    cluster = cluster[8:-8] if cluster.startswith(b"\x01\xfd\xff\x00") else cluster[1:]
    content = b"ipsecgw backup 1\n" + encode_field(2, cluster)
    for key, value in values.items():
        if key.split("/")[1] not in omitted_tables:
            content += encode_field(3, encode_field(1, key.encode()) + encode_field(2, value))
    return content + hashlib.sha256(content).digest()


def open_socket(endpoint: str) -> socket.socket:
    address, port = endpoint.split(":")
    udp_socket = socket.socket(type=socket.SOCK_DGRAM)
    udp_socket.bind((address, int(port)))
    udp_socket.settimeout(TIMEOUT_SECONDS)
    return udp_socket


def check_items(items: list[Resource], old_items: list[Resource], ignored_fields: set[str]) -> None:
    """Require each field of old_items. A later release may add fields."""
    assert len(items) == len(old_items), items
    for item, old_item in zip(items, old_items):
        fields = old_item.keys() - ignored_fields
        assert {name: item[name] for name in fields} == {name: old_item[name] for name in fields}


def check_contents(cluster: Cluster, snapshot: Resource, ignored_fields: set[str]) -> None:
    for kind, resources in list_resources(cluster).items():
        check_items(resources, snapshot["resources"][kind], ignored_fields)
    if "history" in snapshot:
        history = list_history(cluster)
        check_items(history["usage"], snapshot["history"]["usage"], ignored_fields)
        old_entries = snapshot["history"]["audit"]  # The newest is first.
        check_items(history["audit"][-len(old_entries):], old_entries, ignored_fields)
        export = cluster.run_json("export --secrets")
        for kind, old_resources in snapshot["export"].items():
            check_items(export[kind], old_resources, ignored_fields)
    [tenant] = CheckedConnection(cluster, snapshot["token"]).list_items("/v1/tenants?limit=9")
    assert tenant["name"] == find_device_tunnel(snapshot)[0]["tenant"]
    assert cluster.run_json("store discard-damaged")["discarded_keys"] == []


def find_device_tunnel(snapshot: Resource) -> tuple[Resource, Resource]:
    """Return the tunnel of the snapshot's device, and its network."""
    [tunnel] = (tunnel for tunnel in snapshot["resources"]["tunnel"]
                if tunnel["gateway_id"] == snapshot["device"]["remote_id"])
    [network] = (network for network in snapshot["resources"]["network"]
                 if network["tenant"] == tunnel["tenant"])
    return tunnel, network


def check_new_handshake(snapshot: Resource) -> None:
    tunnel, network = find_device_tunnel(snapshot)
    with (open_loopback_socket() as peer_socket,
          open_socket(network["routes"][0]["vtep"]) as vtep_socket):
        peer = ScapyPeer(peer_socket, tunnel, InitiatorConfig(**snapshot["device"]))
        peer.check_round_trip(ScapyVtep(vtep_socket, network), payload_size=32)


@pytest.mark.parametrize("version", VERSIONS)
def test_store_of_release_opens_whole(empty_cluster: Cluster, snapshot: Resource,
                                      tmp_path: Path, version: str) -> None:
    cluster = empty_cluster
    put_records(cluster, snapshot["records"])
    assert "start a controller" in cluster.run_expecting_error(f"store backup {tmp_path}/backup")

    with open_socket(find_device_tunnel(snapshot)[0]["peer_endpoint"]) as peer_socket:
        cluster.run_json("cluster up")

        check_contents(cluster, snapshot, TRANSIENT_FIELDS)
        # The stored IKE SA still works: the gateway uses it to replace the child SA.
        expected_spi = bytes.fromhex(snapshot["ike_spi"])
        wait_until(lambda: peer_socket.recv(MAX_DATAGRAM_SIZE)[4:12] == expected_spi,
                   "the gateway uses the stored IKE SA")
        check_new_handshake(snapshot)
    logs = "".join(read_log(cluster, f"controller-{number}") for number in (1, 2, 3))
    assert "damaged" not in logs
    migrated_records = "the cluster record" if version == "0.5.0" else "records"
    assert f"{migrated_records} to store format 4\n" in logs


@pytest.mark.parametrize("version", VERSIONS)
def test_backup_of_release_is_restored_whole(empty_cluster: Cluster, snapshot: Resource,
                                             tmp_path: Path) -> None:
    (tmp_path / "backup").write_bytes(get_backup(snapshot))

    empty_cluster.run_json(f"store restore {tmp_path}/backup", revive="all")
    empty_cluster.run_json("cluster up")

    check_contents(empty_cluster, snapshot, TRANSIENT_FIELDS | CONNECTION_FIELDS)
    check_new_handshake(snapshot)
