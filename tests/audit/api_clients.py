"""Concurrent clients of the REST API, which record each call and its outcome."""

import contextlib
import http.client
import itertools
import json
import random
import ssl
import threading
import time
import uuid
from pathlib import Path
from typing import NamedTuple

from audit.record import Call, Move, Record
from harness.cluster import Resource

CALL_TIMEOUT_SECONDS = 90
# A short timeout abandons a request that the gateway is still processing.
ATTEMPT_TIMEOUTS_SECONDS = (0.002, 0.01, 1.0, 1.0, 1.0)
LIMITED_TENANT_PATH, TUNNEL_QUOTA = "/v1/tenants/limited", 2
SHARED_TENANT_COUNT = 2

_unique_values = itertools.count(1000)


class ApiAccess(NamedTuple):
    endpoints: list[str]
    token_file: Path
    ca_file: Path


class Response(NamedTuple):
    status: int
    body: Resource
    is_stale: bool


class ApiClient:
    """Its methods must run in a thread that reaches the API."""

    def __init__(self, api: ApiAccess, record: Record, seed: float) -> None:
        self._record = record
        self._random = random.Random(seed)
        self._endpoints = api.endpoints
        self._token = api.token_file.read_text(encoding="utf-8-sig").strip()
        self._tls_context = ssl.create_default_context(cafile=api.ca_file)

    def send_request(self, method: str, path: str, body: Resource | None = None,
                     token: str = "") -> Response:
        """Repeat the request on random controllers, with one key, until its outcome is known."""
        headers = {"Authorization": f"Bearer {token or self._token}",
                   "Idempotency-Key": str(uuid.uuid4())}
        deadline = time.time() + CALL_TIMEOUT_SECONDS
        while time.time() < deadline:
            connection = http.client.HTTPSConnection(
                self._random.choice(self._endpoints).removeprefix("https://"), timeout=0.5,
                context=self._tls_context)
            with (contextlib.closing(connection),
                  contextlib.suppress(OSError, http.client.HTTPException)):
                connection.request(method, path, None if body is None else json.dumps(body),
                                   headers)
                connection.sock.settimeout(self._random.choice(ATTEMPT_TIMEOUTS_SECONDS))
                response = connection.getresponse()
                if response.status != 503:
                    return Response(response.status, json.loads(response.read() or "{}"),
                                    response.getheader("Ipsecgw-Stale") == "true")
            time.sleep(0.02)
        raise TimeoutError(f"{method} {path} has no outcome after {CALL_TIMEOUT_SECONDS} s")

    def create_resource(self, path: str, **body: object) -> Resource:
        response = self.send_request("POST", path, body)
        assert response.status == 201, response
        return response.body

    def change_configuration_until(self, stop_event: threading.Event) -> None:
        while not stop_event.wait(self._random.uniform(0, 0.1)):
            self._random.choice((self._change_quota, self._create_contested_tenant,
                                 self._create_and_delete_tunnel))()

    def move_tunnels_until(self, stop_event: threading.Event) -> None:
        while not stop_event.wait(self._random.uniform(0, 0.2)):
            index = self._random.choice((0, *self._random.sample(
                range(len(self._record.tunnels)), 3)))
            tenant, name = self._record.tunnels[index].name.split("/")
            path, names = f"/v1/tenants/{tenant}/tunnels", [name]
            if self._record.tunnels[index].is_laptop:
                path = f"/v1/tenants/{tenant}/sessions"
                names = [item["name"] for item in self.send_request("GET", path).body["items"]]
            for name in names:
                start_time = time.time()
                if self.send_request("POST", f"{path}/{name}/move", {}).status == 200:
                    self._record.moves.append(Move(index, start_time, time.time()))

    def drain_nodes_until(self, stop_event: threading.Event) -> None:
        indices = {tunnel.name: index for index, tunnel in enumerate(self._record.tunnels)
                   if not tunnel.is_laptop}
        while not stop_event.wait(self._random.uniform(1, 4)):
            nodes = {f"{tunnel['tenant']}/{tunnel['name']}": tunnel["node"]
                     for tunnel in self.send_request("GET", "/v1/tunnels").body["items"]}
            names = sorted({nodes[name] for name in self._random.sample(sorted(indices), 2)}
                           - {None})  # A tunnel has no node during its failover.
            start_time = time.time()
            if not names or self.send_request("POST", "/v1/nodes/drain",
                                              {"nodes": names}).status != 200:
                continue
            self._record.moves.extend([Move(index, start_time, time.time())
                                       for name, index in indices.items() if nodes[name] in names])
            stop_event.wait(self._random.uniform(0, 1.5))
            while self.send_request("POST", "/v1/nodes/undrain", {"nodes": names}).status != 200:
                if stop_event.wait(0.2):  # A node that has failed is unknown until it returns.
                    return

    def read_resource(self, path: str) -> None:
        start_time = time.time()
        response = self.send_request("GET", path)
        value = response.body.get("committed_rate" if "/tunnels/" in path else "max_tunnels")
        self._record.calls.append(
            Call("GET", path, value, response.status, start_time, time.time(), response.is_stale))

    def _change_resource(self, method: str, path: str, value_field: str, **body: object) -> bool:
        value, start_time = next(_unique_values), time.time()
        body[value_field] = value
        request_path = path
        if method == "POST":
            request_path, body["name"] = path.rsplit("/", 1)
        status = self.send_request(method, request_path, body).status
        self._record.calls.append(Call(method, path, value, status, start_time, time.time()))
        self.read_resource(path)
        return status < 300

    def _change_quota(self) -> None:
        path = f"/v1/tenants/tenant-{self._random.randrange(SHARED_TENANT_COUNT)}"
        # 1,000 bit/s is below the tenant's total, so that the whole change must be refused.
        rate = self._random.choice(("unlimited", "unlimited", 1000))
        self._change_resource("PATCH", path, "max_tunnels", max_committed_rate=rate)

    def _create_contested_tenant(self) -> None:
        self._change_resource("POST", f"/v1/tenants/name-{int(time.time() * 4)}", "max_tunnels")

    def _create_and_delete_tunnel(self) -> None:
        number = next(_unique_values)
        path = f"{LIMITED_TENANT_PATH}/tunnels/tunnel-{number}"
        if not self._change_resource("POST", path, "committed_rate", network="prod", peer_id="a.b",
                                     remote_prefixes=[f"10.9.{number >> 8}.{number & 255}/32"]):
            return
        self._change_resource("PATCH", path, "committed_rate",
                              committed_packet_rate=self._random.choice((10, "900M")))
        start_time = time.time()
        status = self.send_request("DELETE", path).status
        self._record.calls.append(Call("DELETE", path, None, status, start_time, time.time()))
        self.read_resource(path)
