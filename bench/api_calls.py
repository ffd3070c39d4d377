"""An HTTPS client of a local cluster, and a sequence of calls that uses every API operation."""

import http.client
import json
import ssl
from dataclasses import dataclass
from pathlib import Path
from typing import Any

REQUEST_TIMEOUT_SECONDS = 30
ROUTE = {"prefix": "10.2.0.0/24", "vtep": "127.0.0.2", "router_mac": "02:00:00:00:00:02"}
ENDPOINT: dict[str, object] = {"name": "prod", "address_pools": ["10.8.0.0/24"],
                               "committed_rate": "1mbit"}
USER: dict[str, object] = {"name": "alice", "networks": ["prod"], "password": "first password"}


@dataclass(frozen=True)
class ApiCall:
    operation_id: str
    method: str
    path: str
    body: object = None
    is_target_absent: bool = False  # The expected status is 404.


@dataclass(frozen=True)
class ApiResponse:
    status: int
    headers: http.client.HTTPMessage
    content: bytes

    @property
    def body(self) -> Any:
        return json.loads(self.content)


class ApiConnection:
    """One persistent connection to a controller. The default token is the cluster's own."""

    def __init__(self, endpoint: str, credentials_directory: Path, token: str = "") -> None:
        context = ssl.create_default_context(cafile=credentials_directory / "api-ca.pem")
        self.token = token or (credentials_directory / "api-token").read_text().strip()
        self._connection = http.client.HTTPSConnection(
            endpoint.removeprefix("https://"), context=context, timeout=REQUEST_TIMEOUT_SECONDS)

    def send_request(self, method: str, path: str, body: object = None,
                     headers: dict[str, str] | None = None) -> ApiResponse:
        self._connection.request(method, path, None if body is None else json.dumps(body).encode(),
                                 {"Authorization": f"Bearer {self.token}", **(headers or {})})
        response = self._connection.getresponse()
        return ApiResponse(response.status, response.headers, response.read())

    def close(self) -> None:
        self._connection.close()


def make_tunnel(name: str, prefix: str = "10.1.0.0/24") -> dict[str, Any]:
    return {"name": name, "network": "prod", "peer_id": f"{name}.example",
            "remote_prefixes": [prefix], "committed_rate": "1mbit"}


def make_resource_calls(noun: str, parent_path: str, body: dict[str, object],
                        update: dict[str, object]) -> list[ApiCall]:
    """Return the calls on one resource, with its deletion last."""
    collection_path = f"{parent_path}/{noun.replace('_', '-')}s"
    path = f"{collection_path}/{body['name']}"
    calls = [ApiCall(f"create_{noun}", "POST", collection_path, body),
             ApiCall(f"get_{noun}", "GET", path),
             ApiCall(f"update_{noun}", "PATCH", path, update),
             ApiCall(f"list_{noun}s", "GET", collection_path)]
    if parent_path != "/v1":
        calls.append(ApiCall(f"list_all_{noun}s", "GET", f"/v1/{noun}s"))
    if not noun.endswith("token"):
        calls.append(ApiCall(f"export_{noun}s", "GET", f"/v1/export/{noun}s"))
    return calls + [ApiCall(f"delete_{noun}", "DELETE", path)]


def make_call_sequence(tenant: str, vni: int, node: str) -> list[ApiCall]:
    """Return calls that are valid in this order, and leave the configuration as it was."""
    tenant_path = f"/v1/tenants/{tenant}"
    tunnel_path = f"{tenant_path}/tunnels/office"
    # Only a sign-in by a client creates a session.
    session_path = f"{tenant_path}/sessions/session-{0:016x}"
    resources = [
        make_resource_calls("tenant", "/v1", {"name": tenant}, {"max_tunnels": 10}),
        make_resource_calls("network", tenant_path, {"name": "prod", "vni": vni, "routes": [ROUTE]},
                            {"routes": [ROUTE, {**ROUTE, "prefix": "10.3.0.0/24"}]}),
        make_resource_calls("tunnel", tenant_path, make_tunnel("office"), {"committed_rate": "2M"}),
        make_resource_calls("endpoint", tenant_path, ENDPOINT, {
            "dns_servers": ["10.2.0.53"], "radius_servers": ["10.2.0.10"],
            "radius_secret": "a shared secret"}),
        make_resource_calls("user", tenant_path, USER, {"password": "another password"}),
        make_resource_calls("token", tenant_path, {"name": "pipeline"}, {"is_read_only": True}),
        make_resource_calls("operator_token", "/v1", {"name": tenant}, {"description": "text"}),
    ]
    declaration = {"tenant": tenant, "name": "office", "peak_rate": "1gbit"}
    return [
        *(call for calls in resources for call in calls[:-1]),
        ApiCall("get_tenant_gateway_ca", "GET", f"{tenant_path}/gateway-ca"),
        ApiCall("add_route_network", "POST", f"{tenant_path}/networks/prod/add-route",
                {"routes": [{**ROUTE, "prefix": "10.4.0.7/32"}]}),
        ApiCall("remove_route_network", "POST", f"{tenant_path}/networks/prod/remove-route",
                {"prefixes": ["10.4.0.7/32"]}),
        ApiCall("get_tunnel_events", "GET", f"{tunnel_path}/events"),
        ApiCall("get_tunnel_diagnose", "GET", f"{tunnel_path}/diagnose"),
        ApiCall("get_tunnel_routes", "GET", f"{tunnel_path}/routes"),
        ApiCall("get_network_routes", "GET", f"{tenant_path}/networks/prod/routes"),
        ApiCall("get_tunnel_device_config", "GET",
                f"{tunnel_path}/device-config?device=strongswan"),
        ApiCall("apply", "POST", "/v1/apply", {"tunnels": [declaration]}),
        ApiCall("reset_tunnel", "POST", f"{tunnel_path}/reset", {}),
        ApiCall("list_log_entries", "GET", f"{tenant_path}/log"),
        ApiCall("move_tunnel", "POST", f"{tunnel_path}/move", {}),
        ApiCall("get_endpoint_events", "GET", f"{tenant_path}/endpoints/prod/events"),
        ApiCall("get_endpoint_device_config", "GET",
                f"{tenant_path}/endpoints/prod/device-config?device=strongswan&user=alice"),
        ApiCall("get_user_device_config", "GET",
                f"{tenant_path}/users/alice/device-config?device=strongswan"),
        ApiCall("list_sessions", "GET", f"{tenant_path}/sessions"),
        ApiCall("list_all_sessions", "GET", "/v1/sessions"),
        ApiCall("get_session", "GET", session_path, is_target_absent=True),
        ApiCall("move_session", "POST", f"{session_path}/move", is_target_absent=True),
        ApiCall("delete_session", "DELETE", session_path, is_target_absent=True),
        ApiCall("list_audit_entries", "GET", "/v1/audit"),
        ApiCall("list_usage_records", "GET", "/v1/usage"),
        ApiCall("list_usage_entries", "GET", "/v1/usage/entries"),
        ApiCall("list_frontends", "GET", "/v1/frontends"),
        ApiCall("get_capacity", "GET", "/v1/capacity"),
        ApiCall("list_nodes", "GET", "/v1/nodes"),
        ApiCall("get_node", "GET", f"/v1/nodes/{node}"),
        ApiCall("get_cluster", "GET", "/v1/cluster"),
        ApiCall("get_pool", "GET", "/v1/pool"),
        ApiCall("get_pool_history", "GET", "/v1/pool/history"),
        ApiCall("get_pool_transfers", "GET", "/v1/pool/transfers"),
        ApiCall("get_pool_transfer", "GET", "/v1/pool/transfers/0", is_target_absent=True),
        ApiCall("forget_member", "POST", "/v1/cluster/forget", {"name": node}),
        ApiCall("confirm_frontends", "POST", "/v1/cluster/confirm-frontends", {}),
        ApiCall("get_identity", "GET", "/v1/identity"),
        ApiCall("get_openapi_document", "GET", "/v1/openapi.json"),
        *(calls[-1] for calls in reversed(resources)),
        ApiCall("drain_nodes", "POST", "/v1/nodes/drain", {"nodes": [node]}),
        ApiCall("undrain_nodes", "POST", "/v1/nodes/undrain", {"nodes": [node]}),
    ]
