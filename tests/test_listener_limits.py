"""Clients that hold a controller's connections or memory, from the operator's own address."""

import contextlib
import resource
import socket
import ssl
from collections import deque
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from harness.api import CheckedConnection
from harness.cluster import Cluster, fetch_page, manage_cluster
from harness.process import TIMEOUT_SECONDS, run_command, wait_until
from harness.store import kill_processes

CONNECTION_COUNT = 2500  # More than any listener keeps.
MAX_BODY_SIZE = 2 << 20


class Flood:
    """Connections to the only controller, which stay open until the test ends."""

    def __init__(self, cluster: Cluster, sockets: contextlib.ExitStack) -> None:
        self.controller = cluster.list_processes()["controller-1"]
        config = cluster.read_role_config("controller")
        self._endpoints = {"api": config["api"]["endpoint"], "rpc": config["control_endpoint"],
                           "metrics": self.controller["metrics_endpoint"]}
        self._sockets = sockets
        self._tls_context = ssl.create_default_context(
            cafile=cluster.credentials_directory / "api-ca.pem")

    def open_connection(self, listener: str, data: bytes, source: str = "") -> socket.socket:
        host, port = self._endpoints[listener].split(":")
        connection = socket.create_connection((host, int(port)), TIMEOUT_SECONDS, (source, 0))
        self._sockets.enter_context(connection).sendall(data)
        return connection

    def start_tls(self, connection: socket.socket) -> ssl.SSLSocket:
        return self._sockets.enter_context(self._tls_context.wrap_socket(
            connection, server_hostname=connection.getpeername()[0]))

    def send_header(self, request_line: str, token: str, fields: str = "") -> ssl.SSLSocket:
        connection = self.start_tls(self.open_connection("api", b""))
        authorization = f"Authorization: Bearer {token}\r\n" if token else ""
        connection.sendall(f"{request_line} HTTP/1.1\r\n{authorization}{fields}\r\n".encode())
        return connection

    def count_descriptors(self) -> int:
        return len(list(Path(f"/proc/{self.controller['pid']}/fd").iterdir()))

    def get_peak_memory_megabytes(self) -> int:
        status = Path(f"/proc/{self.controller['pid']}/status").read_text()
        return int(status.split("VmHWM:")[1].split()[0]) // 1000


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    with manage_cluster(tmp_path_factory.mktemp("shared") / "cluster") as managed_cluster:
        managed_cluster.run_json("cluster up", controllers=1, frontends=1)
        yield managed_cluster


@pytest.fixture
def flood(cluster: Cluster) -> Iterator[Flood]:
    limits = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (limits[1], limits[1]))
    with contextlib.ExitStack() as sockets:
        connections = Flood(cluster, sockets)
        wait_until(lambda: connections.count_descriptors() < 150,
                   "the controller has closed the connections of the previous test")
        yield connections
    resource.setrlimit(resource.RLIMIT_NOFILE, limits)


def make_client_hello() -> bytes:
    output = ssl.MemoryBIO()
    context = ssl.create_default_context()
    context.set_alpn_protocols(["h2"])
    with pytest.raises(ssl.SSLWantReadError):
        context.wrap_bio(ssl.MemoryBIO(), output).do_handshake()
    return output.read()


def create_tenant_token(cluster: Cluster, tenant: str) -> str:
    cluster.run_json(f"tenant create {tenant}")
    return str(cluster.run_json(f"token create {tenant}/admin")["token"])


def drain_and_undrain_node(cluster: Cluster) -> None:
    cluster.run_json("node drain node-1")
    assert cluster.get_node_states()["node-1"] == "drained"
    cluster.run_json("node undrain node-1")


@pytest.mark.parametrize("first_bytes", [b"", b"\x16\x03"], ids=["silent", "partial_hello"])
def test_idle_connections_displace_no_handshake(cluster: Cluster, flood: Flood,
                                                first_bytes: bytes) -> None:
    visitor = flood.send_header("HEAD /", token="")
    assert visitor.recv(4096).startswith(b"HTTP/1.1 200")

    for _ in range(CONNECTION_COUNT):
        flood.open_connection("api", first_bytes)

    drain_and_undrain_node(cluster)
    visitor.sendall(b"HEAD / HTTP/1.1\r\n\r\n")
    assert visitor.recv(4096).startswith(b"HTTP/1.1 200")
    assert flood.count_descriptors() < 700


def test_handshakes_of_one_address_do_not_starve_another(cluster: Cluster, flood: Flood) -> None:
    client_hello = make_client_hello()
    with ThreadPoolExecutor(max_workers=1) as executor:
        connections = deque(flood.open_connection("api", client_hello, source="127.0.0.9")
                            for _ in range(2 * CONNECTION_COUNT))
        drain = executor.submit(drain_and_undrain_node, cluster)
        while not drain.done():
            connections.append(flood.open_connection("api", client_hello, source="127.0.0.9"))
            connections.popleft().close()
        drain.result()


@pytest.mark.parametrize("has_token", [False, True])
def test_persistent_connections_displace_no_operator(cluster: Cluster, flood: Flood,
                                                     has_token: bool) -> None:
    token = create_tenant_token(cluster, "persistent") if has_token else ""
    with contextlib.closing(CheckedConnection(cluster)) as operator:
        for index in range(1100):
            assert flood.send_header("GET /v1/identity" if token else "HEAD /", token).recv(4096)
            if index % 100 == 0:
                operator.call_api("GET", "/v1/identity")

        assert operator.call_api("GET", "/v1/identity")["role"] == "operator"
    drain_and_undrain_node(cluster)


@pytest.mark.parametrize("sender", ["anonymous", "invalid", "tenant"])
def test_unfinished_bodies_take_little_memory(cluster: Cluster, flood: Flood, sender: str) -> None:
    token = {"anonymous": "", "invalid": "invalid"}.get(sender)
    if token is None:
        token = create_tenant_token(cluster, "unfinished")
    framings = [(f"Content-Length: {MAX_BODY_SIZE}\r\n", b""),
                ("Transfer-Encoding: chunked\r\n", b"%x\r\n" % MAX_BODY_SIZE),
                ("Transfer-Encoding: chunked\r\n", b"1;extension=")]

    for fields, prefix in framings * 100:
        connection = flood.send_header("POST /v1/apply", token, fields)
        connection.sendall(prefix + b"x" * (MAX_BODY_SIZE - 1))

    drain_and_undrain_node(cluster)
    assert flood.get_peak_memory_megabytes() < 250


def test_unfinished_requests_do_not_block_health_checks(flood: Flood) -> None:
    for _ in range(CONNECTION_COUNT):
        flood.open_connection("metrics", b"GET /metrics HTTP/1.1\r\n")

    assert fetch_page(flood.controller, "/readyz") == (200, "ok\n")
    assert "ipsecgw_controller_shards 256" in fetch_page(flood.controller, "/metrics")[1]
    assert flood.count_descriptors() < 700


def test_members_join_while_handshakes_without_certificate_are_stalled(cluster: Cluster,
                                                                       flood: Flood) -> None:
    def list_node_connections() -> list[str]:
        lines = run_command(["ss", "--tcp", "--numeric", "--processes"]).stdout.splitlines()
        return [line.split()[3] for line in lines if f"pid={node_pid}," in line]

    node_pid = cluster.list_processes()["node-1"]["pid"]
    [expected_connection] = list_node_connections()
    kill_processes(cluster, "node-2")
    for first_bytes in [b"", make_client_hello()] * CONNECTION_COUNT:
        flood.open_connection("rpc", first_bytes)

    cluster.run_json("cluster up")

    assert flood.count_descriptors() < 2200  # 512 silent, 512 waiting, and 2 x 512 started.
    wait_until(lambda: flood.count_descriptors() < 150, "the handshakes have timed out")
    assert set(cluster.get_node_states().values()) == {"active"}
    assert list_node_connections() == [expected_connection]
