"""What a tenant's token can do and learn."""

import dataclasses
import json
import re
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from bench.api_calls import ROUTE, ApiCall, make_call_sequence, make_tunnel
from harness.api import CheckedConnection
from harness.cluster import Cluster, Resource
from harness.process import BINARY_DIRECTORY, REPOSITORY_DIRECTORY, run_command, wait_until

TUNNELS_PATH = "/v1/tenants/acme/tunnels"
GLOBEX_CALLS = make_call_sequence("globex", vni=200, node="node-4")


def create_tenant(cluster: Cluster, name: str) -> CheckedConnection:
    cluster.run_json(f"tenant create {name}")
    return CheckedConnection(cluster, cluster.run_json(f"token create {name}/admin")["token"])


@pytest.fixture(scope="module", autouse=True)
def operator(cluster: Cluster) -> CheckedConnection:
    """Creates the tenant globex, with one resource of each kind."""
    connection = CheckedConnection(cluster)
    for call in GLOBEX_CALLS:
        if call.operation_id.startswith("create_"):
            connection.call_api(call.method, call.path, call.body)
    return connection


@pytest.fixture(scope="module")
def acme(cluster: Cluster, operator: CheckedConnection) -> CheckedConnection:
    connection = create_tenant(cluster, "acme")
    operator.call_api("PATCH", "/v1/tenants/acme", {
        "max_tunnels": 2, "max_committed_rate": "9999G", "max_committed_packet_rate": "9G"})
    operator.call_api("POST", "/v1/tenants/acme/networks",
                      {"name": "prod", "vni": 100, "routes": [{**ROUTE, "vtep": "127.0.0.3"}]})
    connection.call_api("POST", TUNNELS_PATH, make_tunnel("office"))
    return connection


def export_configuration(cluster: Cluster) -> str:
    return "".join(map(cluster.run_text, ("export --secrets", "token list", "operator-token list")))


def test_other_tenant_is_indistinguishable_from_absent_one(cluster: Cluster,
                                                           acme: CheckedConnection) -> None:
    def describe_response(call: ApiCall, tenant: str) -> tuple[int, str]:
        response = acme.send_request(call.method, call.path, call.body)
        assert tenant in json.dumps(dataclasses.astuple(call)) or b"globex" not in response.content
        return response.status, response.content.decode().replace(tenant, "TENANT")

    expected_configuration = export_configuration(cluster)

    for call, absent_call in zip(GLOBEX_CALLS, make_call_sequence("absent", 300, "node-9")):
        if call.operation_id == "list_audit_entries":
            continue  # It has this tenant's own refused calls.
        status, text = describe_response(call, "globex")
        assert (status, text) == describe_response(absent_call, "absent")
        if call.path.startswith("/v1/tenants/"):
            assert status == 404, call
        elif acme.find_operation(call.method, call.path)["x-operator-only"]:
            assert status == 403, call

    assert export_configuration(cluster) == expected_configuration


def test_own_resources_show_no_node(cluster: Cluster, operator: CheckedConnection) -> None:
    tenant = create_tenant(cluster, "initech")
    operator_calls = set()

    for call in make_call_sequence("initech", vni=400, node="node-4")[1:]:
        response = tenant.send_request(call.method, call.path, call.body)
        assert b"node-" not in response.content and b"globex" not in response.content, call
        assert response.status in (200, 201, 204, 403) or call.is_target_absent, response.body
        if response.status == 403:
            operator_calls.add(call.operation_id)
            operator.send_request(call.method, call.path, call.body)

    assert {name for name in operator_calls if "operator_token" not in name} == {
        "list_frontends", "get_capacity", "confirm_frontends",
        "create_network", "delete_network", "delete_tenant", "move_tunnel", "move_session",
        "list_nodes", "get_node", "update_tenant", "drain_nodes", "undrain_nodes", "get_cluster",
        "get_pool", "get_pool_history", "get_pool_transfers", "get_pool_transfer", "forget_member",
        "list_usage_records", "list_usage_entries"}


def test_queries_stay_within_the_tenant(acme: CheckedConnection) -> None:
    for page_token in ("a", "globex", "globex~office", "~globex"):
        for path in ("/v1/tenants", "/v1/tunnels", "/v1/tokens", "/v1/export/tunnels"):
            assert "globex" not in str(acme.call_api("GET", f"{path}?page_token={page_token}"))
    assert acme.call_api("GET", "/v1/tenants?limit=1")["next_page_token"] is None
    assert not acme.list_items("/v1/networks?vni=200")
    assert "node" not in acme.list_items("/v1/tunnels?fields=node")[0]
    assert acme.send_request("GET", "/v1/tunnels?node=node-1").status == 400
    for path in ("/v1/audit", "/v1/export/tunnels"):
        assert acme.send_request("GET", f"{path}?tenant=globex").status == 404


def test_tenant_cannot_raise_quota_or_choose_vni_or_vtep(cluster: Cluster,
                                                         acme: CheckedConnection) -> None:
    network_path = "/v1/tenants/acme/networks/prod"
    network: Resource = {"tenant": "acme", "name": "prod"}
    expected_configuration = export_configuration(cluster)

    assert acme.send_request("PATCH", "/v1/tenants/acme", {"max_tunnels": 3}).status == 403
    for vtep in (ROUTE["vtep"], "127.0.0.3:53"):
        problem = acme.send_request("PATCH", network_path, {"routes": [{**ROUTE, "vtep": vtep}]})
        assert (problem.status, problem.body["field"]) == (400, "routes[0].vtep")
    results = acme.call_api("POST", "/v1/apply", {
        "tenants": [{"name": "acme", "max_tunnels": "unlimited"}],
        "networks": [{**network, "routes": [ROUTE]},
                     {**network, "name": "new", "vni": 200, "routes": [ROUTE]}]})["results"]

    assert [result["error"]["status"] for result in results] == [403, 400, 403]
    assert export_configuration(cluster) == expected_configuration
    routes = [{**ROUTE, "prefix": "10.9.0.0/16", "vtep": "127.0.0.3:4789"}]
    assert acme.call_api("PATCH", network_path, {"routes": routes})["routes"] == routes


def test_tenant_can_name_only_a_public_peer_address(acme: CheckedConnection) -> None:
    def plan_update(address: str) -> Resource:
        body = {"tunnels": [{"tenant": "acme", "name": "office", "peer_address": address}]}
        result: Resource = acme.call_api("POST", "/v1/apply?dry_run=true", body)["results"][0]
        return result

    for address in ("127.0.0.1", "10.0.0.1", "::1", "fd00::1", "::ffff:127.0.0.1"):
        assert plan_update(address)["error"]["field"] == "peer_address"
    for address in ("203.0.113.9", "2001:db8::9"):
        assert plan_update(address)["action"] == "update"


def test_refusal_shows_own_quota_but_not_spare_capacity(operator: CheckedConnection,
                                                        acme: CheckedConnection) -> None:
    large_tunnel = {**make_tunnel("large", "10.4.0.0/24"), "committed_rate": "9000G"}

    assert "at most" in operator.send_request("POST", TUNNELS_PATH, large_tunnel).body["detail"]
    problem = acme.send_request("POST", TUNNELS_PATH, large_tunnel).body
    assert problem["code"] == "resource_exhausted"
    assert not any(character.isdigit() for character in problem["detail"])
    tunnels = [tunnel | {"tenant": "acme"} for tunnel in (
        make_tunnel("overlapping"), large_tunnel, make_tunnel("third", "10.6.0.0/24"))]
    results = acme.call_api("POST", "/v1/apply?dry_run=true", {"tunnels": tunnels})["results"]
    assert (results[0]["error"]["field"], results[1]["action"]) == ("remote_prefixes", "create")
    assert "max_tunnels is 2" in results[2]["error"]["detail"]

    acme.call_api("POST", TUNNELS_PATH, make_tunnel("second", "10.5.0.0/24"))
    problem = acme.send_request("POST", TUNNELS_PATH, large_tunnel).body
    assert "max_tunnels is 2" in problem["detail"]
    acme.call_api("DELETE", f"{TUNNELS_PATH}/second")


def test_idempotency_key_is_scoped_to_its_token(operator: CheckedConnection,
                                                acme: CheckedConnection) -> None:
    statuses = [connection.send_request("POST", "/v1/tenants/acme/tokens", {"name": "shared"},
                                        {"Idempotency-Key": "1"}).status
                for connection in (operator, acme, operator)]

    assert statuses == [201, 409, 201]


@pytest.mark.parametrize("token_name", ["token {} acme/viewer", "operator-token {} viewer"])
def test_read_only_token_reads_no_secret_and_is_revocable(cluster: Cluster, acme: CheckedConnection,
                                                          token_name: str) -> None:
    token = cluster.run_json(token_name.format("create"), read_only="on")["token"]
    viewer = CheckedConnection(cluster, token, controller_index=2)

    assert viewer.call_api("GET", f"{TUNNELS_PATH}/office")["name"] == "office"
    for method, path in (("DELETE", f"{TUNNELS_PATH}/office"), ("POST", "/v1/tenants/acme/tokens"),
                         ("GET", f"{TUNNELS_PATH}/office/device-config?device=strongswan"),
                         ("GET", "/v1/export/tunnels?secrets=true")):
        assert viewer.send_request(method, path).status == 403
    assert token not in cluster.run_text(token_name.format("show"))

    cluster.run_json(token_name.format("delete"))
    assert viewer.send_request("GET", "/v1/tunnels").status == 401


def test_audit_log_has_changes_refusals_and_reads_of_secrets(cluster: Cluster,
                                                             acme: CheckedConnection) -> None:
    path = f"{TUNNELS_PATH}/audited"
    acme.call_api("POST", TUNNELS_PATH, make_tunnel("audited", "10.6.0.0/24"))
    acme.call_api("PATCH", path, {"psk": 3 * "s3cret", "peer_id": "audited.example"})
    acme.send_request("PATCH", path, {"remote_prefixes": ["10.1.0.0/24"]})
    acme.call_api("GET", f"{path}/device-config?device=strongswan")
    acme.send_request("POST", f"{path}/move")
    cluster.run_json("tunnel delete acme/audited")

    entries = acme.list_items("/v1/audit?resource=acme/audited&limit=2")

    assert [(entry["role"], entry["token"], entry["operation"], entry["outcome"], entry["details"])
            for entry in reversed(entries)] == [
        ("tenant", "admin", "create_tunnel", "ok", None),
        ("tenant", "admin", "update_tunnel", "ok", "psk"),
        ("tenant", "admin", "update_tunnel", "already_exists", "remote_prefixes"),
        ("tenant", "admin", "get_tunnel_device_config", "ok", None),
        ("tenant", "admin", "move_tunnel", "permission_denied", None),
        ("operator", None, "delete_tunnel", "ok", None)]
    assert cluster.run_json("audit list", resource="acme/audited")["entries"] == entries
    assert {entry["tenant"] for entry in acme.list_items("/v1/audit?limit=1000")} == {"acme"}


def test_new_tenant_inherits_nothing_from_one_of_the_same_name(cluster: Cluster) -> None:
    former_tenant = create_tenant(cluster, "reused")
    assert "still has token 'admin'" in cluster.run_expecting_error("tenant delete reused")
    cluster.run_json("token delete reused/admin")
    cluster.run_json("tenant delete reused")

    entries = create_tenant(cluster, "reused").list_items("/v1/audit?limit=1")

    assert [entry["operation"] for entry in entries] == ["create_token", "create_tenant"]
    assert former_tenant.send_request("GET", "/v1/tenants/reused").status == 401


def test_rate_limit_affects_only_its_tenant(cluster: Cluster, acme: CheckedConnection,
                                            tmp_path: Path) -> None:
    busy_tenant = create_tenant(cluster, "busy")
    (tmp_path / "token").write_text(busy_tenant.token)

    def get_retry_delay() -> str | None:
        response = busy_tenant.send_request("PATCH", "/v1/tenants/busy", {"name": "x" * 1_000_000})
        return response.headers["Retry-After"] if response.status == 429 else None

    assert int(wait_until(get_retry_delay, "the tenant exceeds its rate limit")) >= 1
    assert acme.call_api("GET", "/v1/tenants/acme")["name"] == "acme"
    tenants = cluster.run_json("tenant list", token_file=tmp_path / "token")["tenants"]
    assert [tenant["name"] for tenant in tenants] == ["busy"]


def test_concurrent_applies_stay_within_the_rate_limit(cluster: Cluster) -> None:
    token = create_tenant(cluster, "batching").token
    tunnels = [make_tunnel(f"office-{index}") | {"tenant": "batching"} for index in range(1000)]
    connections = [CheckedConnection(cluster, token) for _ in range(8)]
    start_time = time.monotonic()

    def send_batch(connection: CheckedConnection) -> int:
        return connection.send_request("POST", "/v1/apply", {"tunnels": tunnels}).status

    with ThreadPoolExecutor(len(connections)) as executor:
        statuses = list(executor.map(send_batch, connections))

    assert set(statuses) == {200, 429}
    assert (statuses.count(200) - 1) * len(tunnels) <= 50 * (10 + time.monotonic() - start_time)


def test_backup_has_token_digests_and_audit_log(new_cluster: Cluster, tmp_path: Path) -> None:
    new_cluster.run_json("cluster up", nodes=1, controllers=1, frontends=1)
    token = create_tenant(new_cluster, "acme").token
    (tmp_path / "token").write_text(token)
    new_cluster.run_json(f"store backup {tmp_path}/backup")
    new_cluster.run_json("token delete acme/admin")

    new_cluster.run_json(f"store restore {tmp_path}/backup", revive="all")

    assert token.removeprefix("ipsecgw_").encode() not in (tmp_path / "backup").read_bytes()
    new_cluster.run_json("token create acme/second", token_file=tmp_path / "token")
    assert [entry["resource"] for entry in new_cluster.run_json("audit list")["entries"]] == [
        "acme/second", "acme/admin", None, "acme/admin", "acme/admin", "acme"]


def test_commands_of_tenant_guide_succeed(new_cluster: Cluster, tmp_path: Path) -> None:
    guide = (REPOSITORY_DIRECTORY / "docs/tenant-guide.md").read_text()
    provider_script, _, *tenant_scripts = re.findall(
        r"```sh\n(.*?)```", guide.replace("198.51.100.2", ROUTE["vtep"]), re.DOTALL)
    status = new_cluster.run_json("cluster up", nodes=2, controllers=1, frontends=1)

    def run_script(script: str, *variables: str) -> str:
        return run_command(["env", "-C", tmp_path, f"PATH={BINARY_DIRECTORY}:/usr/bin", *variables,
                            "bash", "-e", "-c", script]).stdout

    output = run_script(provider_script, f"IPSECGW_STATE_DIR={new_cluster.state_directory}")
    [token] = re.findall(r"ipsecgw_\w+", output)
    output = run_script("".join(tenant_scripts), f"IPSECGW_TOKEN={token}",
                        f"IPSECGW_ENDPOINT={status['api_endpoints'][0]}",
                        f"IPSECGW_CA_FILE={new_cluster.credentials_directory}/api-ca.pem")

    assert "0 created, 0 updated" in output and "node-" not in output
    assert "secret = " in (tmp_path / "swanctl.conf").read_text()
