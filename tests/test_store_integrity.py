"""A controller's copy of the store, when etcd omits events or returns a changed value."""

import base64
import contextlib
import json
import signal
import socket
import socketserver
import subprocess
import threading
import time
from collections.abc import Iterator

import pytest
import yaml

from bench.api_calls import ROUTE, ApiConnection
from harness.api import CheckedConnection
from harness.cluster import IPSECGW, Cluster, scrape_metrics
from harness.process import run_command, run_in_background, wait_until
from harness.store import kill_processes, make_etcdctl_command

# etcd queues 128 responses for a watcher, besides those in the transport's buffers.
FILLER_NETWORK_COUNT = 250
LINK_BYTES_PER_SECOND = 700_000
SLOW_BYTE_COUNT = 6_000_000  # More than gRPC's largest flow-control window.


@contextlib.contextmanager
def serve_slow_link(endpoint: str) -> Iterator[str]:
    """Yield an endpoint that forwards to endpoint, slowly for the first SLOW_BYTE_COUNT."""
    host, port = endpoint.split(":")

    def copy_stream(source: socket.socket, destination: socket.socket) -> None:
        byte_count = 0
        with contextlib.suppress(OSError):
            while data := source.recv(4096):
                destination.sendall(data)
                byte_count += len(data)
                if byte_count < SLOW_BYTE_COUNT:
                    time.sleep(len(data) / LINK_BYTES_PER_SECOND)
            destination.shutdown(socket.SHUT_RDWR)

    class Handler(socketserver.BaseRequestHandler):
        def handle(self) -> None:
            with socket.socket() as upstream:
                # With the loopback interface's sizes, etcd could send many responses at once.
                upstream.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1400)
                upstream.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 8192)
                self.request.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 8192)
                upstream.connect((host, int(port)))
                threading.Thread(target=copy_stream, args=(upstream, self.request)).start()
                copy_stream(self.request, upstream)

    with socketserver.ThreadingTCPServer((host, 0), Handler) as server:
        server.daemon_threads = True
        threading.Thread(target=server.serve_forever).start()
        try:
            yield f"{host}:{server.server_address[1]}"
        finally:
            server.shutdown()


def revoke_token_behind_large_writes(cluster: Cluster) -> None:
    routes = [{**ROUTE, "prefix": f"10.{index // 256}.{index % 256}.0/24"} for index in range(2000)]
    endpoint = cluster.run_json("cluster status")["api_endpoints"][0]
    cluster.run_json("tenant create filler")
    with contextlib.closing(ApiConnection(endpoint, cluster.credentials_directory)) as api:
        for vni in range(1, FILLER_NETWORK_COUNT + 1):
            network = {"name": f"n{vni}", "vni": vni, "routes": routes}
            assert api.send_request("POST", "/v1/tenants/filler/networks", network).status == 201
        assert api.send_request("DELETE", "/v1/operator-tokens/revoked").status == 204
    cluster.run_json("tenant create globex")


@pytest.mark.acceptance
@pytest.mark.parametrize("has_later_writes", [False, True])
def test_slow_controller_sees_changes_that_were_compacted(new_cluster: Cluster,
                                                          has_later_writes: bool) -> None:
    def is_synchronized() -> bool:
        if has_later_writes:
            run_command([*etcdctl, "put", "filler", "value"])
        with contextlib.suppress(OSError):
            return scrape_metrics(process).get("ipsecgw_controller_store_revision", 0) >= revision
        return False

    new_cluster.run_json("cluster up", nodes=1, frontends=1)
    etcdctl = make_etcdctl_command(new_cluster)
    with contextlib.closing(CheckedConnection(new_cluster, controller_index=2)) as api:
        token = api.call_api("POST", "/v1/operator-tokens", {"name": "revoked"})["token"]
        revision: int = api.call_api("GET", "/v1/cluster")["revision"]
    process = new_cluster.list_processes()["controller-3"]
    kill_processes(new_cluster, "controller-3")
    path = new_cluster.state_directory / "config/controller-3.yaml"
    config = yaml.safe_load(path.read_text())
    with contextlib.ExitStack() as stack:
        endpoint = stack.enter_context(serve_slow_link(config["store_endpoints"][0]))
        path.write_text(yaml.safe_dump(config | {"store_endpoints": [endpoint]}))
        controller = stack.enter_context(run_in_background(
            [IPSECGW, "serve", "controller", "--config", path], path.with_suffix(".log")))
        wait_until(is_synchronized, "the controller has started")

        controller.send_signal(signal.SIGSTOP)
        revoke_token_behind_large_writes(new_cluster)
        revision = new_cluster.run_json("cluster show")["revision"]
        run_command([*etcdctl, "compact", "--physical", revision])
        controller.send_signal(signal.SIGCONT)

        wait_until(is_synchronized, "the controller has the compacted revision", 180)
        with contextlib.closing(api):
            tenants = api.call_api("GET", "/v1/tenants")["items"]
            assert [tenant["name"] for tenant in tenants] == ["filler", "globex"]
            api.token = token
            assert api.send_request("GET", "/v1/tenants").status == 401


def test_changed_value_that_still_parses_is_damaged(new_cluster: Cluster) -> None:
    new_cluster.run_json("cluster up", nodes=1, frontends=1, controllers=1)
    with contextlib.closing(CheckedConnection(new_cluster)) as api:
        api.token = api.call_api("POST", "/v1/operator-tokens",
                                 {"name": "viewer", "is_read_only": True})["token"]
    etcdctl = [str(argument) for argument in make_etcdctl_command(new_cluster)]
    key = "ipsecgw/tokens//viewer"
    [entry] = json.loads(run_command([*etcdctl, "get", key, "--write-out=json"]).stdout)["kvs"]
    value = base64.b64decode(entry["value"])
    kill_processes(new_cluster, "controller-1")

    subprocess.run([*etcdctl, "put", key], input=value.replace(b"viewer", b"viewed"), check=True)
    new_cluster.run_json("cluster up")

    metrics = scrape_metrics(new_cluster.list_processes()["controller-1"])
    assert metrics["ipsecgw_controller_damaged_records"] == 1
    with contextlib.closing(api):
        assert api.send_request("GET", "/v1/tenants").status == 401
