"""The REST API as an operator uses it. CheckedConnection holds each exchange against OpenAPI."""

import json

import jsonschema
import pytest

from bench.api_calls import ROUTE, make_call_sequence, make_tunnel
from harness.api import OPENAPI_SCHEMA_PATH, CheckedConnection, list_operations
from harness.cluster import Cluster
from harness.process import wait_until

TUNNELS_PATH = "/v1/tenants/acme/tunnels"


@pytest.fixture(scope="module")
def api(cluster: Cluster) -> CheckedConnection:
    connection = CheckedConnection(cluster)
    connection.call_api("POST", "/v1/tenants", {"name": "acme"})
    connection.call_api("POST", "/v1/tenants/acme/networks",
                        {"name": "prod", "vni": 100, "routes": [ROUTE]})
    for index in range(10):
        tunnel = make_tunnel(f"site-{index}", f"10.1.{index}.0/24")
        connection.call_api("POST", TUNNELS_PATH, tunnel)
    wait_until(lambda: not connection.list_items("/v1/tunnels?state=pending"), "all are placed")
    return connection


@pytest.fixture(scope="module")
def other_controller(cluster: Cluster) -> CheckedConnection:
    return CheckedConnection(cluster, controller_index=1)


def test_document_is_valid_openapi(cluster: Cluster, api: CheckedConnection) -> None:
    jsonschema.validate(api.document, json.loads(OPENAPI_SCHEMA_PATH.read_text()))
    assert cluster.run_json("openapi") == api.document


def test_document_gives_generated_clients_no_default_to_send(api: CheckedConnection) -> None:
    """A sent default such as is_revoked=false would overwrite the stored value."""
    def count_defaults(value: object) -> int:
        if isinstance(value, dict):
            return ("default" in value) + count_defaults(list(value.values()))
        return sum(map(count_defaults, value)) if isinstance(value, list) else 0

    for operation in list_operations(api.document):
        assert count_defaults(operation.get("requestBody")) == 0, operation["operationId"]
    assert count_defaults(api.document["components"]["schemas"]) == 0
    apply_body = api.find_operation("POST", "/v1/apply")["requestBody"]
    users = apply_body["content"]["application/json"]["schema"]["properties"]["users"]
    assert "Default: false." in users["items"]["properties"]["is_revoked"]["description"]


def test_every_operation_conforms_on_any_controller(cluster: Cluster) -> None:
    connections = [CheckedConnection(cluster, controller_index=index) for index in range(3)]
    calls = make_call_sequence("globex", vni=200, node="node-4")

    for index, call in enumerate(calls):
        connection = connections[index % len(connections)]
        assert connection.find_operation(call.method, call.path)["operationId"] == call.operation_id
        response = connection.send_request(call.method, call.path, call.body)
        assert response.status in ((404,) if call.is_target_absent else (200, 201, 204)), call

    assert sorted(call.operation_id for call in calls) == sorted(
        operation["operationId"] for operation in list_operations(connections[0].document))


def test_pages_and_filters_select_tunnels(api: CheckedConnection) -> None:
    def list_names(query: str) -> list[str]:
        return [tunnel["name"] for tunnel in api.list_items(f"{TUNNELS_PATH}?{query}")]

    api.call_api("POST", f"{TUNNELS_PATH}/site-3/move", {"to": "node-1"})
    api.call_api("POST", f"{TUNNELS_PATH}/site-4/move", {"to": "node-3"})

    assert list_names("limit=3") == [f"site-{index}" for index in range(10)]
    assert list_names("limit=1&peer_id=SITE-2.example,site-7.example") == ["site-2", "site-7"]
    assert list_names("search=ACME/site-5&network=prod&state=down") == ["site-5"]
    assert {"site-3", "site-4"} & set(list_names("node=node-1,node-2")) == {"site-3"}
    assert not list_names("state=up")
    assert api.call_api("GET", f"{TUNNELS_PATH}?limit=1&fields=state")["items"] == [
        {"tenant": "acme", "name": "site-0", "state": "down"}]
    assert "psk" not in api.call_api("GET", f"{TUNNELS_PATH}?fields=psk")["items"][0]
    for query in ("limit=0", "limit=1001", "fields=color", "color=red", "psk=guess", "state=upp"):
        problem = api.send_request("GET", f"{TUNNELS_PATH}?{query}").body
        assert (problem["status"], problem["field"]) == (400, query.split("=")[0])


def test_entity_tags_guard_reads_and_changes(api: CheckedConnection,
                                             other_controller: CheckedConnection) -> None:
    path = f"{TUNNELS_PATH}/site-0"
    tag = api.send_request("GET", path).headers["ETag"]

    def get_status(method: str, header: str, body: object = None) -> int:
        return other_controller.send_request(method, path, body, {header: tag}).status

    assert get_status("GET", "If-None-Match") == 304
    api.call_api("POST", f"{path}/move")
    assert get_status("GET", "If-None-Match") == 200
    assert get_status("PATCH", "If-Match", {"committed_rate": "2M"}) == 200
    assert get_status("PATCH", "If-Match", {"committed_rate": "3M"}) == 412
    assert get_status("DELETE", "If-Match") == 412
    assert api.call_api("GET", path)["committed_rate"] == 2_000_000


def test_repeat_gets_original_outcome(api: CheckedConnection,
                                      other_controller: CheckedConnection) -> None:
    headers = {"Idempotency-Key": "1"}
    created, repeat = (
        connection.send_request("POST", "/v1/operator-tokens", {"name": "robot"}, headers)
        for connection in (api, other_controller))
    assert (repeat.status, repeat.body) == (201, created.body)

    headers["If-Match"] = created.headers["ETag"]
    assert [connection.send_request("DELETE", "/v1/operator-tokens/robot", None, headers).status
            for connection in (api, other_controller)] == [204, 204]


def test_updates_keep_prefixes_distinct_and_fixed_fields_fixed(api: CheckedConnection) -> None:
    network_path = "/v1/tenants/acme/networks/prod"
    tunnel_path = f"{TUNNELS_PATH}/site-1"
    for path, field, value, expected_status in (
            (network_path, "routes", [{**ROUTE, "prefix": "10.1.1.0/24"}], 409),
            (network_path, "vni", 101, 400),
            (tunnel_path, "remote_prefixes", ["10.1.0.0/24"], 409),
            (tunnel_path, "remote_prefixes", [ROUTE["prefix"]], 409),
            (tunnel_path, "network", "test", 400)):
        problem = api.send_request("PATCH", path, {field: value}).body
        assert (problem["status"], problem["field"]) == (expected_status, field)

    api.call_api("PATCH", network_path, {"routes": [{**ROUTE, "prefix": "10.3.0.0/24"}]})
    tunnel = api.call_api("PATCH", tunnel_path, {"remote_prefixes": [ROUTE["prefix"]]})
    assert tunnel["remote_prefixes"] == [ROUTE["prefix"]]


def test_network_has_up_to_ten_thousand_routes(api: CheckedConnection) -> None:
    routes = [{**ROUTE, "prefix": f"2001:db8:{index:x}::/48", "vtep": "[::1]:4789"}
              for index in range(1, 10_002)]
    networks = [{"tenant": "acme", "name": f"large-{vni}", "vni": vni, "routes": routes[:count]}
                for vni, count in ((301, 10_000), (302, 10_000), (303, 10_001))]

    results = api.call_api("POST", "/v1/apply", {"networks": networks[:2]})["results"]
    [refusal] = api.call_api("POST", "/v1/apply", {"networks": networks[2:]})["results"]

    assert results == [{"action": "create"}] * 2
    assert api.call_api("GET", "/v1/tenants/acme/networks/large-302")["routes"] == routes[:-1]
    assert refusal["error"]["detail"] == "has 10001 elements, expected at most 10000"
    assert api.send_request("POST", "/v1/apply", {"networks": networks}).status == 413
