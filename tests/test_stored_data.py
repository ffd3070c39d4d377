"""The store of a release opens whole.

`python3 tests/test_stored_data.py EXECUTABLE tests/stored_data/VERSION.json` adds a release. It
needs root, and the repository and tests/ on PYTHONPATH. The file's keys protect nothing else.
"""

import base64
import contextlib
import dataclasses
import functools
import json
import socket
import subprocess
import sys
import tempfile
from collections.abc import Callable
from pathlib import Path

import pytest

from bench.api_calls import ENDPOINT, USER
from harness.api import CheckedConnection
from harness.cluster import IPSECGW, Cluster, Resource, manage_cluster
from harness.ike_initiator import InitiatorConfig
from harness.loopback_site import LoopbackSite
from harness.namespace import NetworkNamespace
from harness.process import TIMEOUT_SECONDS, Value, run_command, wait_until
from harness.scapy_endpoints import MAX_DATAGRAM_SIZE, ScapyPeer, ScapyVtep, open_loopback_socket
from harness.store import STORE_MEMBERS, kill_processes, make_etcdctl_command

SNAPSHOT_DIRECTORY = Path(__file__).with_name("stored_data")
LISTED_KINDS = ("tenant", "network", "tunnel", "endpoint", "user", "token")
PLACEMENT_FIELDS = {"state", "node", "worker", "target_node", "fallback_node", "child_sa_count"}


def call_with_cluster(directory: Path, executable: Path,
                      function: Callable[[Cluster], Value]) -> Value:
    """In a network namespace, every port that a snapshot names is free."""
    def start_cluster_and_call() -> Value:
        with manage_cluster(directory / "cluster", executable=executable) as cluster:
            cluster.run_json("cluster up", gateway_address="127.0.0.2", vxlan_address="127.0.0.3")
            return function(cluster)

    with contextlib.closing(NetworkNamespace()) as namespace:
        return namespace.call_function(start_cluster_and_call)


def list_resources(cluster: Cluster) -> dict[str, list[Resource]]:
    return {kind: cluster.run_json(f"{kind} list")[f"{kind}s"] for kind in LISTED_KINDS}


def kill_store_clients(cluster: Cluster) -> None:
    kill_processes(cluster, *cluster.list_processes().keys() - STORE_MEMBERS)


def create_snapshot(cluster: Cluster) -> Resource:
    with LoopbackSite(cluster) as site:
        site.peer.ike.check_liveness()
        tenant = site.tunnel["tenant"]
        api = CheckedConnection(cluster)
        api.call_api("POST", f"/v1/tenants/{tenant}/endpoints", ENDPOINT)
        api.call_api("POST", f"/v1/tenants/{tenant}/users", USER)
        snapshot = {"token": cluster.run_json(f"token create {tenant}/admin")["token"],
                    "master_key": (cluster.credentials_directory / "master-key").read_text(),
                    "device": dataclasses.asdict(site.config),
                    "ike_spi": site.peer.ike._spi_i.hex(), "resources": list_resources(cluster)}
        kill_store_clients(cluster)
    listing = run_command([*make_etcdctl_command(cluster), "get", "--prefix", "ipsecgw/", "-wjson"])
    return snapshot | {"records": {base64.b64decode(entry["key"]).decode(): entry.get("value", "")
                                   for entry in json.loads(listing.stdout)["kvs"]}}


def load_snapshot(cluster: Cluster, snapshot: Resource) -> None:
    kill_store_clients(cluster)
    etcdctl = list(map(str, make_etcdctl_command(cluster)))
    run_command([*etcdctl, "del", "--prefix", "ipsecgw/"])
    for key, value in snapshot["records"].items():
        subprocess.run([*etcdctl, "put", key], input=base64.b64decode(value), check=True,
                       stdout=subprocess.DEVNULL)
    (cluster.credentials_directory / "master-key").write_text(snapshot["master_key"])
    cluster.run_json("cluster up")


def open_socket(endpoint: str) -> socket.socket:
    address, port = endpoint.split(":")
    udp_socket = socket.socket(type=socket.SOCK_DGRAM)
    udp_socket.bind((address, int(port)))
    udp_socket.settimeout(TIMEOUT_SECONDS)
    return udp_socket


def check_snapshot(cluster: Cluster, snapshot: Resource) -> None:
    [tunnel], [network] = snapshot["resources"]["tunnel"], snapshot["resources"]["network"]
    with (open_socket(tunnel["peer_endpoint"]) as peer_socket, open_loopback_socket() as new_socket,
          open_socket(network["routes"][0]["vtep"]) as vtep_socket):
        load_snapshot(cluster, snapshot)
        for kind, [resource] in list_resources(cluster).items():
            [old_resource] = snapshot["resources"][kind]
            for field in old_resource.keys() - PLACEMENT_FIELDS:
                assert resource[field] == old_resource[field], (kind, field)
        [tenant] = CheckedConnection(cluster, snapshot["token"]).list_items("/v1/tenants?limit=9")
        assert tenant["name"] == tunnel["tenant"]
        assert cluster.run_json("store discard-damaged")["discarded_keys"] == []

        # The stored IKE SA still works: the gateway uses it to replace the child SA.
        expected_spi = bytes.fromhex(snapshot["ike_spi"])
        wait_until(lambda: peer_socket.recv(MAX_DATAGRAM_SIZE)[4:12] == expected_spi,
                   "the gateway uses the stored IKE SA")
        peer = ScapyPeer(new_socket, tunnel, InitiatorConfig(**snapshot["device"]))
        peer.check_round_trip(ScapyVtep(vtep_socket, network), payload_size=32)


@pytest.mark.parametrize("version", ["0.2.0", "0.3.0"])
def test_store_of_release_opens_whole(tmp_path: Path, version: str) -> None:
    snapshot = json.loads((SNAPSHOT_DIRECTORY / f"{version}.json").read_text())
    call_with_cluster(tmp_path, IPSECGW, functools.partial(check_snapshot, snapshot=snapshot))


def write_snapshot(executable: Path, path: Path) -> None:
    with tempfile.TemporaryDirectory() as directory:
        snapshot = call_with_cluster(Path(directory), executable.resolve(), create_snapshot)
    path.write_text(json.dumps(snapshot, indent=1) + "\n")


if __name__ == "__main__":
    write_snapshot(Path(sys.argv[1]), Path(sys.argv[2]))
