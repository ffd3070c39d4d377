"""Changes that must not undo earlier ones: revocations, identities and operators' limits."""

import json
from pathlib import Path

import pytest

from bench.api_calls import ENDPOINT, ROUTE, USER, make_tunnel
from harness.api import CheckedConnection
from harness.cluster import IPSECGW, Cluster, Resource
from harness.office import Office
from harness.pki import create_authority, issue_credential
from harness.process import run_command


@pytest.fixture(scope="module")
def operator(cluster: Cluster) -> CheckedConnection:
    return CheckedConnection(cluster)


def create_tenant(cluster: Cluster, name: str, vni: int) -> CheckedConnection:
    """Return a connection with the token of a new tenant that has the network "prod"."""
    cluster.run_json(f"tenant create {name}")
    cluster.run_json(f"network create {name}/prod", vni=vni, **ROUTE)
    return CheckedConnection(cluster, cluster.run_json(f"token create {name}/admin")["token"])


def make_body(collection: str) -> Resource:
    return make_tunnel("prod") if collection == "tunnels" else dict(ENDPOINT)


def test_only_a_newer_revocation_list_ends_a_revocation(operator: CheckedConnection) -> None:
    first, second = create_authority("first"), create_authority("second")
    device = issue_credential("device", first)
    stored_list = first.encode_revocation_list([device], number=5)
    path = "/v1/tenants/revoking"
    operator.call_api("POST", "/v1/tenants", {
        "name": "revoking", "revocation_lists": stored_list,
        "ca_certificates": first.encode_certificate() + second.encode_certificate()})

    for text, expected_error in (
            (first.encode_revocation_list([], number=4, age_days=1), "is older"),
            (first.encode_revocation_list([], age_days=3), "is older"),
            (second.encode_revocation_list([], number=6), "lacks 1 revocations")):
        response = operator.send_request("PATCH", path, {"revocation_lists": text})
        assert response.status == 400 and expected_error in response.body["detail"]
        assert operator.call_api("GET", path)["revoked_certificate_count"] == 1

    for body, expected_count in (
            ({"revocation_lists": stored_list + second.encode_revocation_list([])}, 1),
            ({"revocation_lists": first.encode_revocation_list([], number=6, age_days=3)}, 0),
            ({"revocation_lists": ""}, 0),
            ({"revocation_lists": stored_list}, 1)):
        assert operator.call_api("PATCH", path, body)["revoked_certificate_count"] == expected_count


def test_export_restores_lists_that_an_upload_would_refuse(operator: CheckedConnection) -> None:
    current, retired = create_authority("current"), create_authority("retired")
    device, old_device = issue_credential("device", current), issue_credential("old", retired)
    tenant = {"name": "outdated", "ca_certificates": current.encode_certificate(),
              "revocation_lists": current.encode_revocation_list([device], remaining_days=-1)
              + retired.encode_revocation_list([old_device])}
    assert "expired" in operator.send_request("POST", "/v1/tenants", tenant).body["detail"]

    [result] = operator.call_api("POST", "/v1/apply", {"tenants": [tenant]})["results"]

    assert result["action"] == "create"
    stored = operator.call_api("GET", "/v1/tenants/outdated")
    assert (stored["revoked_certificate_count"], stored["has_stale_revocation_list"]) == (2, True)
    tenant["revocation_lists"] += current.encode_revocation_list([device], remaining_days=-1)
    [result] = operator.call_api("POST", "/v1/apply", {"tenants": [tenant]})["results"]
    assert "expired" in result["error"]["detail"]


def test_revocation_outlasts_the_removal_of_its_authority(operator: CheckedConnection) -> None:
    root = create_authority("root")
    issuer = create_authority("issuer", root)
    stored_list = issuer.encode_revocation_list([issue_credential("device", issuer)])
    path = "/v1/tenants/chained"
    operator.call_api("POST", "/v1/tenants", {
        "name": "chained", "revocation_lists": stored_list,
        "ca_certificates": root.encode_certificate() + issuer.encode_certificate()})
    root_list = root.encode_revocation_list([])

    def check_refusal(body: Resource) -> None:
        response = operator.send_request("PATCH", path, body | {"revocation_lists": root_list})
        assert response.status == 400 and "lacks 1 revocations" in response.body["detail"]

    check_refusal({"ca_certificates": root.encode_certificate()})
    operator.call_api("PATCH", path, {"ca_certificates": root.encode_certificate()})
    check_refusal({})
    tenant = operator.call_api("PATCH", path, {"revocation_lists": root_list + stored_list})
    assert tenant["revoked_certificate_count"] == 1


def test_device_connects_to_a_tunnel_from_an_export(office: Office, tmp_path: Path) -> None:
    cluster = office.site.cluster
    device_config = office.get_device_config()
    path = tmp_path / "export.yaml"
    path.write_text(cluster.run_text("export --secrets"))
    cluster.run_json(f"tunnel delete {office.tunnel}")

    cluster.run_json(f"apply -f {path}")

    office.start_device(device_config)
    office.wait_for_paths()


@pytest.mark.parametrize("collection, vni", [("tunnels", 9200), ("endpoints", 9210)])
def test_gateway_id_is_restored_only_by_its_tenant(cluster: Cluster, operator: CheckedConnection,
                                                   collection: str, vni: int) -> None:
    owner = create_tenant(cluster, f"owner-{vni}", vni)
    other = create_tenant(cluster, f"other-{vni}", vni + 1)
    path, other_path = (f"/v1/tenants/{name}-{vni}/{collection}" for name in ("owner", "other"))
    gateway_id = owner.call_api("POST", path, make_body(collection))["gateway_id"]
    declarations = owner.call_api("GET", f"/v1/export/{collection}")["items"]
    copy = make_body(collection) | {"gateway_id": gateway_id.upper()}
    assert operator.send_request("POST", other_path, copy).status == 409
    owner.call_api("DELETE", f"{path}/prod")
    assert "only an operator" in other.send_request("POST", other_path, copy).body["detail"]

    owner.call_api("POST", "/v1/apply", {collection: declarations})

    assert owner.call_api("GET", f"{path}/prod")["gateway_id"] == gateway_id
    untagged_id = gateway_id.rsplit("-", 1)[0] + ".ipsecgw.internal"
    resource = operator.call_api("POST", other_path, copy | {"gateway_id": untagged_id})
    assert resource["gateway_id"] == untagged_id


def test_export_restores_every_field_that_a_response_has(cluster: Cluster, tmp_path: Path) -> None:
    create_tenant(cluster, "restored", 9220)
    policy = {"committed_rate": "2mbit", "committed_packet_rate": 700, "peak_rate": "3mbit",
              "mtu": 1300, "child_lifetime": 600, "ike_lifetime": 700, "dpd_delay": 11,
              "dpd_timeout": 22, "esp_ciphers": "aes128gcm16", "ike_groups": "modp2048"}
    cluster.run_json("tunnel create restored/office", network="prod", peer_id="O=Acme, CN=Office",
                     remote_prefix="10.1.0.0/24,::/0", route_priority=3, reauth_lifetime=900,
                     child_lifetime_bytes="5G", authentication="certificate", **policy)
    cluster.run_json("endpoint create restored/prod", address_pool="10.9.0.0/24",
                     route="10.2.0.0/25", dns_server="10.2.0.53", dns_domain="a.example", **policy)
    cluster.run_json("user create restored/alice", network="prod", certificate_id="CN=alice",
                     max_sessions=2, revoked="true")
    commands = ("user {} restored/alice", "endpoint {} restored/prod", "tunnel {} restored/office",
                "network {} restored/prod", "tenant {} restored")
    assigned = dict.fromkeys(("state", "node", "worker", "target_node", "fallback_node", "uid"))

    def show_resources() -> list[Resource]:
        return [cluster.run_json(command.format("show")) | assigned for command in commands]

    cluster.run_json("token delete restored/admin")  # An export has no tokens.
    expected_resources = show_resources()
    path = tmp_path / "export.json"
    path.write_text(json.dumps(cluster.run_json("export restored --secrets")))
    for command in commands:
        cluster.run_json(command.format("delete"))

    cluster.run_json(f"apply -f {path}")

    assert show_resources() == expected_resources


def test_apply_names_the_secrets_that_an_export_lacks(cluster: Cluster, tmp_path: Path) -> None:
    tenant = create_tenant(cluster, "partial", 9221)
    tenant.call_api("POST", "/v1/tenants/partial/tunnels", make_tunnel("office"))
    tenant.call_api("POST", "/v1/tenants/partial/users", USER)
    path = tmp_path / "export.yaml"
    path.write_text(cluster.run_text("export partial"))
    command = [IPSECGW, "apply", "-f", path, "--state-dir", cluster.state_directory]
    assert run_command(command).stderr == ""
    cluster.run_json("tunnel delete partial/office")
    cluster.run_json("user delete partial/alice")

    warnings = run_command(command).stderr

    assert "tunnel partial/office gets a new random psk" in warnings
    assert "user partial/alice cannot sign in" in warnings


def test_apply_lowers_max_peak_rate_with_the_peak_rates(cluster: Cluster, tmp_path: Path) -> None:
    tenant = create_tenant(cluster, "lowered", 9280)
    tenant.call_api("POST", "/v1/tenants/lowered/tunnels",
                    make_tunnel("prod") | {"peak_rate": "9M"})
    cluster.run_json("tenant update lowered", max_peak_rate="9M", max_tunnels=1)
    document, path = cluster.run_json("export lowered"), tmp_path / "export.json"
    document["tenants"][0] |= {"max_peak_rate": "5M", "max_tunnels": 2}
    path.write_text(json.dumps(document))
    for suffix in (" --dry-run", ""):
        assert "max_peak_rate is 5" in cluster.run_expecting_error(f"apply -f {path}{suffix}")
    assert cluster.run_json("tenant show lowered")["max_tunnels"] == 1
    document["tunnels"].append(make_tunnel("second", "10.77.0.0/24") | {"tenant": "lowered"})
    for tunnel in document["tunnels"]:
        tunnel["peak_rate"] = "5M"
    path.write_text(json.dumps(document))

    expected_changes = cluster.run_json(f"apply -f {path} --dry-run")["changes"]
    assert cluster.run_json(f"apply -f {path}")["changes"] == expected_changes

    assert len(expected_changes) == 3
    assert set(expected_changes[0]["changed_fields"]) == {"max_peak_rate", "max_tunnels"}
    assert cluster.run_json(f"apply -f {path}")["changes"] == []

    cluster.run_json("tenant update lowered", max_peak_rate="unlimited")
    document["tunnels"][0]["peak_rate"] = "500M"
    path.write_text(json.dumps(document))
    assert "(tunnel lowered/prod)" in cluster.run_expecting_error(f"apply -f {path}")
    assert cluster.run_json("tenant show lowered")["max_peak_rate"] == 5_000_000
    del document["tunnels"][0]["peak_rate"]  # Its is_peak_rate_locked remains.
    path.write_text(json.dumps(document))
    assert cluster.run_json(f"apply -f {path}")["changes"] == []

    cluster.run_json("tenant update lowered", max_peak_rate="unlimited")
    cluster.run_json("tunnel update lowered/prod", peak_rate="100M")  # It refuses the limit.
    document["tunnels"][0]["peak_rate"] = "500M"
    path.write_text(json.dumps(document))
    assert "(tunnel lowered/prod)" in cluster.run_expecting_error(f"apply -f {path}")
    assert cluster.run_json("tunnel show lowered/prod")["peak_rate"] == 100_000_000


def test_export_without_secrets_creates_a_tenant_without_its_gateway_certificate(
        cluster: Cluster, operator: CheckedConnection, tmp_path: Path) -> None:
    credential = issue_credential("vpn.keyless.example", create_authority("keyless"))
    operator.call_api("POST", "/v1/tenants", {
        "name": "keyless", "verified_identities": ["C=KE, O=Acme, CN=vpn.keyless.example"],
        "gateway_certificate": credential.encode_certificate(),
        "gateway_key": credential.encode_key()})
    path = tmp_path / "export.yaml"
    export = run_command([IPSECGW, "export", "keyless", "--state-dir", cluster.state_directory])
    assert "omits the gateway_certificate of tenant keyless" in export.stderr
    path.write_text(export.stdout)
    assert cluster.run_json(f"apply -f {path}")["changes"] == []
    assert "gateway_certificate" in cluster.run_text("export keyless --secrets")
    cluster.run_json("tenant delete keyless")

    cluster.run_json(f"apply -f {path}")

    assert cluster.run_json("tenant show keyless")["gateway_certificate"] is None


def test_tunnel_from_an_export_keeps_its_tenants_peak_rate_unlocked(cluster: Cluster,
                                                                    tmp_path: Path) -> None:
    tenant = create_tenant(cluster, "exported-rate", 9279)
    path = "/v1/tenants/exported-rate/tunnels"
    tenant.call_api("POST", path, make_body("tunnels") | {"peak_rate": "9M"})
    export_path = tmp_path / "export.yaml"
    export_path.write_text(cluster.run_text("export exported-rate --secrets"))
    cluster.run_json("tunnel delete exported-rate/prod")

    cluster.run_json(f"apply -f {export_path}")

    assert not cluster.run_json("tunnel show exported-rate/prod")["is_peak_rate_locked"]


@pytest.mark.parametrize("collection, vni", [("tunnels", 9230), ("endpoints", 9231)])
def test_tenant_cannot_lift_an_operators_peak_rate(cluster: Cluster, operator: CheckedConnection,
                                                   collection: str, vni: int) -> None:
    tenant = create_tenant(cluster, f"limited-{vni}", vni)
    path = f"/v1/tenants/limited-{vni}/{collection}/prod"
    tenant.call_api("POST", path.removesuffix("/prod"), make_body(collection) | {"peak_rate": "9M"})
    for rate in ("unlimited", "20M"):
        assert not tenant.call_api("PATCH", path, {"peak_rate": rate})["is_peak_rate_locked"]

    assert operator.call_api("PATCH", path, {"peak_rate": "20M"})["is_peak_rate_locked"]

    unlock = {"peak_rate": "20M", "is_peak_rate_locked": False}
    assert tenant.send_request("PATCH", path, unlock).status == 403
    assert tenant.send_request("PATCH", path, {"is_peak_rate_locked": False}).status == 400
    assert not operator.call_api("PATCH", path, unlock)["is_peak_rate_locked"]
    lock = unlock | {"is_peak_rate_locked": True}
    assert tenant.send_request("PATCH", path, lock).status == 400
    assert operator.call_api("PATCH", path, lock)["is_peak_rate_locked"]
    tenant.call_api("PATCH", path, {"peak_rate": "20M", "mtu": 1300})
    for rate in ("unlimited", "516M"):
        assert tenant.send_request("PATCH", path, {"peak_rate": rate}).status == 403
    declaration = {"tenant": f"limited-{vni}", "name": "prod", "peak_rate": "516M"}
    [result] = tenant.call_api("POST", "/v1/apply", {collection: [declaration]})["results"]
    assert result["error"]["status"] == 403
    assert tenant.send_request("DELETE", path).status == 403
    assert tenant.call_api("GET", path)["peak_rate"] == 20_000_000
    operator.call_api("PATCH", path, {"peak_rate": "unlimited"})
    tenant.call_api("DELETE", path)


@pytest.mark.parametrize("collection, vni", [("tunnels", 9240), ("endpoints", 9241)])
def test_max_peak_rate_limits_new_resources(cluster: Cluster, operator: CheckedConnection,
                                            collection: str, vni: int) -> None:
    tenant = create_tenant(cluster, f"capped-{vni}", vni)
    tenant_path = f"/v1/tenants/capped-{vni}"
    path = f"{tenant_path}/{collection}"
    operator.call_api("PATCH", tenant_path, {"max_peak_rate": "20M"})

    for rate in ("unlimited", "21M"):
        response = tenant.send_request("POST", path, make_body(collection) | {"peak_rate": rate})
        assert "max_peak_rate is 20 Mbit/s" in response.body["detail"]
    tenant.call_api("POST", path, make_body(collection) | {"peak_rate": "20M"})
    for connection, target, body in ((tenant, f"{path}/prod", {"peak_rate": "21M"}),
                                     (operator, tenant_path, {"max_peak_rate": "19M"})):
        assert "max_peak_rate is" in connection.send_request("PATCH", target, body).body["detail"]
    assert tenant.send_request("PATCH", tenant_path, {"max_peak_rate": "1G"}).status == 403


@pytest.mark.parametrize("limited, other, vni",
                         [("tunnels", "endpoints", 9250), ("endpoints", "tunnels", 9251)])
def test_new_resource_inherits_an_operators_peak_rate(cluster: Cluster, operator: CheckedConnection,
                                                      limited: str, other: str, vni: int) -> None:
    tenant = create_tenant(cluster, f"inheriting-{vni}", vni)
    path = f"/v1/tenants/inheriting-{vni}"
    operator.call_api("POST", f"{path}/{limited}", make_body(limited) | {"peak_rate": "20M"})

    assert tenant.call_api("POST", f"{path}/{other}", make_body(other))["peak_rate"] == 20_000_000
    for rate, expected_status in (("unlimited", 400), ("21M", 400), ("9M", 200), ("20M", 200)):
        response = tenant.send_request("PATCH", f"{path}/{other}/prod", {"peak_rate": rate})
        assert response.status == expected_status
    tenant.call_api("DELETE", f"{path}/{other}/prod")
    body = make_body(other) | {"peak_rate": "unlimited"}
    assert "20 Mbit/s" in tenant.send_request("POST", f"{path}/{other}", body).body["detail"]
