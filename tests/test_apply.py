"""`ipsecgw apply` and `ipsecgw export`."""

import json
from pathlib import Path

import pytest
import yaml

from bench.api_calls import ENDPOINT, USER
from bench.api_latency import write_resource_file
from harness.cluster import IPSECGW, Cluster, Resource, make_network_options, make_tunnel_options
from harness.pki import issue_credential
from harness.process import REPOSITORY_DIRECTORY, run_command, wait_until

EXAMPLE = (REPOSITORY_DIRECTORY / "docs/acme.yaml").read_text()


def write_example(directory: Path, tenant: str, vni: int, suffix: str = "") -> Path:
    path = directory / f"{tenant}.yaml"
    path.write_text(EXAMPLE.replace("acme", tenant).replace("vni: 100", f"vni: {vni}") + suffix)
    return path


def apply_file(cluster: Cluster, arguments: object) -> tuple[int, int, int]:
    result = cluster.run_json(f"apply -f {arguments}")
    return result["created_count"], result["updated_count"], result["unchanged_count"]


def list_changes(cluster: Cluster) -> list[Resource]:
    return [entry for entry in cluster.run_json("audit list", limit=10_000)["entries"]
            if not entry["operation"].startswith("export_")]


def test_large_file_is_applied_once(cluster: Cluster, tmp_path: Path) -> None:
    path = tmp_path / "resources.yaml"
    write_resource_file(path, tunnel_count=1200)
    path.write_text(path.read_text().replace("1mbit", "10kbit"))

    assert apply_file(cluster, f"{path} --dry-run") == (2400, 0, 0)
    assert "tenant-0" not in cluster.run_text("tenant list")
    assert apply_file(cluster, path) == (2400, 0, 0)
    assert len(cluster.run_json("tunnel list", search="tenant-")["tunnels"]) == 1200

    expected_changes = list_changes(cluster)
    assert apply_file(cluster, path) == (0, 0, 2400)
    assert list_changes(cluster) == expected_changes


def test_order_of_the_entries_does_not_matter(cluster: Cluster, tmp_path: Path) -> None:
    def write_tunnels(subnet_numbers: dict[str, int]) -> None:
        path.write_text(yaml.safe_dump({"tunnels": [
            {"tenant": "ordered", "name": name, "network": "prod", "peer_id": f"{name}.example",
             "remote_prefixes": [f"10.7.{number}.0/24"], "committed_rate": "1mbit"}
            for name, number in subnet_numbers.items()]}))

    path = write_example(tmp_path, "ordered", 9150)
    apply_file(cluster, path)
    write_tunnels({"first": 1, "second": 2})
    apply_file(cluster, path)
    write_tunnels({"new": 1, "first": 2, "second": 3})  # Each takes the next one's prefix.

    assert apply_file(cluster, f"{path} --dry-run") == (1, 2, 0)
    assert apply_file(cluster, path) == (1, 2, 0)


def test_prune_deletes_only_listed_kinds_of_mentioned_tenants(cluster: Cluster,
                                                              tmp_path: Path) -> None:
    apply_file(cluster, write_example(tmp_path, "bystander", 9101))
    path = write_example(tmp_path, "pruned", 9102, "    description: The shop at the station\n")
    assert apply_file(cluster, f"{path} --prune") == (3, 0, 0)
    cluster.run_json("network create pruned/old", **make_network_options(vni=9103))
    cluster.run_json("user create pruned/alice", network="prod")
    # The new tunnel has the old one's prefix.
    path.write_text(path.read_text().replace("name: office", "name: shop"))
    expected_text = ("delete tunnel pruned/office\ndelete network pruned/old\n"
                     "create tunnel pruned/shop\n1 created, 0 updated, 2 deleted, 2 unchanged")

    def list_tunnels() -> list[str]:
        return [f"{tenant}/{tunnel['name']}" for tenant in ("bystander", "pruned")
                for tunnel in cluster.run_json(f"tunnel list {tenant}")["tunnels"]]

    assert cluster.run_text(f"apply -f {path} --prune --dry-run").startswith(expected_text)
    invalid_path = tmp_path / "invalid.yaml"
    invalid_path.write_text(path.read_text().replace("20mbit", "fast"))
    assert "nothing was changed" in cluster.run_expecting_error(f"apply -f {invalid_path} --prune")
    assert list_tunnels() == ["bystander/office", "pruned/office"]

    assert cluster.run_text(f"apply -f {path} --prune") == expected_text + "\n"

    assert list_tunnels() == ["bystander/office", "pruned/shop"]
    assert cluster.run_json("tunnel show pruned/shop")["description"] == "The shop at the station"
    assert len(cluster.run_json("user list pruned")["users"]) == 1
    path.write_text("tenants: [{name: pruned}]\nnetworks: []\ntunnels: []\n")
    for option in ("--dry-run", ""):
        error = cluster.run_expecting_error(f"apply -f {path} --prune {option}")
        assert "nothing was changed" in error and "still has user 'alice'" in error
        assert list_tunnels() == ["bystander/office", "pruned/shop"]
    path.write_text("tenants: [{name: pruned}]\ntunnels: []\n")
    cluster.run_json(f"apply -f {path} --prune")
    assert list_tunnels() == ["bystander/office"]

    lines = cluster.run_text("tunnel create pruned/new", **make_tunnel_options()).splitlines()
    assert [line.split()[0].rstrip(":") for line in lines] == [
        "tenant", "name", "network", "state", "peer_id", "gateway_id", "gateway_address",
        "remote_prefixes", "committed_rate"]
    assert len(cluster.run_text("tunnel move pruned/new").splitlines()) == 4
    assert "control characters" in cluster.run_expecting_error("tunnel update pruned/new",
                                                               description="a\x1b[2Jb")


@pytest.mark.parametrize("value", ["", " null"])
def test_prune_refuses_a_list_without_a_value(cluster: Cluster, tmp_path: Path, value: str) -> None:
    path = write_example(tmp_path, "truncated", 9104)
    apply_file(cluster, path)
    path.write_text(path.read_text().partition("tunnels:")[0] + f"tunnels:{value}\n")

    assert "tunnels: has no value" in cluster.run_expecting_error(f"apply -f {path} --prune")

    assert apply_file(cluster, path) == (0, 0, 2)
    assert len(cluster.run_json("tunnel list truncated")["tunnels"]) == 1


@pytest.mark.parametrize("option", ["", "--dry-run"])
def test_prune_deletes_nothing_if_a_successor_is_refused(cluster: Cluster, tmp_path: Path,
                                                         option: str) -> None:
    path = write_example(tmp_path, "renamed", 9105)
    apply_file(cluster, path)
    expected_changes = list_changes(cluster)
    path.write_text(path.read_text().replace("name: office", "name: shop").replace("20mbit", "2G"))

    error = cluster.run_expecting_error(f"apply -f {path} --prune {option}")

    assert "nothing was changed" in error and "max_committed_rate" in error
    assert list_changes(cluster) == expected_changes


def test_prune_restores_a_tunnel_whose_successor_lacks_capacity(cluster: Cluster,
                                                                tmp_path: Path) -> None:
    """The dry run of a tenant with explicit quotas checks no capacity."""
    path, token_path = write_example(tmp_path, "grown", 9106), tmp_path / "token"
    apply_file(cluster, path)
    cluster.run_json("tenant update grown", max_committed_rate="1000G",
                     max_committed_packet_rate="1000M")
    token_path.write_text(cluster.run_json("token create grown/admin")["token"])
    expected_export = cluster.run_json("export grown --secrets")
    text = "networks:" + path.read_text().partition("networks:")[2]
    path.write_text(text.replace("name: office", "name: shop").replace("20mbit", "900G"))

    error = cluster.run_expecting_error(f"apply -f {path} --prune", token_file=token_path)

    assert "tunnel grown/office was restored" in error
    assert cluster.run_json("export grown --secrets") == expected_export


@pytest.mark.parametrize("option", ["", "--dry-run"])
def test_prune_deletes_nothing_if_a_deletion_is_denied(cluster: Cluster, tmp_path: Path,
                                                       option: str) -> None:
    tenant = "denied-dry-run" if option else "denied"
    path, token_path = write_example(tmp_path, tenant, 9131 if option else 9132), tmp_path / "token"
    apply_file(cluster, path)
    cluster.run_json(f"tunnel create {tenant}/locked", **make_tunnel_options(
        peer_id=f"locked.{tenant}.example", remote_prefix="10.77.0.0/24", committed_rate="1mbit",
        peak_rate="2mbit"))
    token_path.write_text(cluster.run_json(f"token create {tenant}/admin")["token"])
    path.write_text(f"networks: [{{tenant: {tenant}, name: prod}}]\ntunnels: []\n")

    error = cluster.run_expecting_error(f"apply -f {path} --prune {option}", token_file=token_path)

    assert "nothing was changed" in error and f"delete tunnel {tenant}/locked" in error
    assert len(cluster.run_json(f"tunnel list {tenant}")["tunnels"]) == 2


def test_export_without_secrets_creates_an_endpoint_without_radius(cluster: Cluster,
                                                                   tmp_path: Path) -> None:
    path = write_example(tmp_path, "radius", 9133)
    path.write_text(path.read_text() + (
        "endpoints:\n  - {tenant: radius, name: prod, address_pools: [10.88.0.0/24], "
        "committed_rate: 1M, radius_servers: [10.2.0.9], radius_secret: a RADIUS secret}\n"))
    apply_file(cluster, path)
    export = run_command([IPSECGW, "export", "radius", "--state-dir", cluster.state_directory])
    assert "omits the radius_servers of endpoint radius/prod" in export.stderr
    path.write_text(export.stdout)
    assert cluster.run_json(f"apply -f {path}")["changes"] == []
    assert "10.2.0.9" in cluster.run_text("export radius --secrets")
    cluster.run_json("endpoint delete radius/prod")

    cluster.run_json(f"apply -f {path}")

    assert cluster.run_json("endpoint show radius/prod")["radius_servers"] == []


def test_prune_renames_a_network_that_keeps_its_vni(cluster: Cluster, tmp_path: Path) -> None:
    path = write_example(tmp_path, "moved", 9107)
    apply_file(cluster, path)
    path.write_text(path.read_text().replace("prod", "lan").replace("name: office", "name: shop"))

    assert apply_file(cluster, f"{path} --prune") == (2, 0, 1)

    assert [item["name"] for item in cluster.run_json("network list moved")["networks"]] == ["lan"]


def test_changed_fields_are_updated_and_omitted_ones_kept(cluster: Cluster, tmp_path: Path) -> None:
    path = write_example(tmp_path, "edited", 9001)
    apply_file(cluster, path)
    cluster.run_json("tunnel update edited/office", ike_lifetime="2h")
    (tmp_path / "office.psk").write_text("a new pre-shared key\r\n")
    text = path.read_text().replace("20mbit", "30 Mbps") + "    psk_file: office.psk\n"
    path.write_bytes(text.replace(" edit", " Edit").replace("\n", "\r\n").encode("utf-8-sig"))

    assert cluster.run_text(f"apply -f {path}") == (
        "update tunnel edited/office: committed_rate, psk\n0 created, 1 updated, 2 unchanged\n")

    [tunnel] = cluster.run_json("export edited --secrets")["tunnels"]
    assert (tunnel["committed_rate"], tunnel["psk"]) == (30_000_000, "a new pre-shared key")
    assert tunnel["ike_lifetime"] == 7200
    assert "a new pre-shared key" not in cluster.run_text("export")


@pytest.mark.parametrize("output_format, vni", [("text", 9002), ("json", 9003)])
def test_export_recreates_the_tenant(cluster: Cluster, tmp_path: Path, output_format: str,
                                     vni: int) -> None:
    tenant = f"0{vni}"
    psk = ' null: "\\\t\n\x7f\u2028 \N{KEY} # '
    path = write_example(tmp_path, tenant, vni,
                         "    esp_ciphers: [aes128gcm16]\n    " + yaml.dump({"psk": psk}))
    apply_file(cluster, path)
    exported_text = cluster.run_text(f"export {tenant} --secrets", output=output_format)
    path.write_text(exported_text)
    assert apply_file(cluster, path) == (0, 0, 3)
    for command in ("tunnel delete {}/office", "network delete {}/prod", "tenant delete {}"):
        cluster.run_json(command.format(tenant))

    assert apply_file(cluster, path) == (3, 0, 0)

    assert cluster.run_text(f"export {tenant} --secrets", output=output_format) == exported_text
    document = cluster.run_json(f"export {tenant} --secrets")
    assert document["tunnels"][0]["psk"] == psk
    path = path.with_suffix(".json")
    path.write_text(json.dumps(document))  # It escapes the emoji as a surrogate pair.
    assert apply_file(cluster, path) == (0, 0, 3)


def test_bgp_settings_are_exported_and_restored(cluster: Cluster, tmp_path: Path) -> None:
    cluster.run_json("tenant create routed")
    cluster.run_json("network create routed/prod", **make_network_options(vni=9090),
                     bgp_local_as=4_200_000_001)
    cluster.run_json("tunnel create routed/dc", network="prod", peer_id="dc.routed.example",
                     committed_rate="1mbit", inside_address="169.254.10.1/30",
                     bgp_peer_as="AS65010", bgp_max_prefixes=7, bgp_allowed_prefix="10.1.0.0/16")
    path = tmp_path / "routed.yaml"
    path.write_text(cluster.run_text("export routed"))
    assert apply_file(cluster, path) == (0, 0, 3)
    cluster.run_json(f"store backup {tmp_path}/backup")

    for restore_command in (f"apply -f {path}", f"store restore {tmp_path}/backup"):
        cluster.run_json("network update routed/prod", bgp_local_as=65_000)
        cluster.run_json("tunnel update routed/dc", bgp_peer_as=65_011, bgp_max_prefixes=9,
                         bgp_allowed_prefix="10.7.0.0/16")
        cluster.run_json(restore_command)

        assert cluster.run_text("export routed") == path.read_text()
    [tunnel] = cluster.run_json("export routed")["tunnels"]
    assert (tunnel["bgp_peer_as"], tunnel["bgp_max_prefixes"]) == (65_010, 7)


def test_remote_access_is_applied_and_exported(cluster: Cluster, tmp_path: Path) -> None:
    path = write_example(tmp_path, "remote", 9006, yaml.dump({
        "endpoints": [ENDPOINT | {"tenant": "remote", "dns_servers": ["10.2.0.53"], "mtu": 1300}],
        "users": [USER | {"tenant": "remote"}]}))
    assert apply_file(cluster, path) == (5, 0, 0)
    assert apply_file(cluster, path) == (0, 0, 5)
    path.write_text(path.read_text().replace("first password", "second password"))
    assert apply_file(cluster, path) == (0, 1, 4)

    exported_text = cluster.run_text("export remote --secrets")
    for command in ("user delete remote/alice", "endpoint delete remote/prod"):
        cluster.run_json(command)
    export_path, token_path = tmp_path / "export.yaml", tmp_path / "token"
    export_path.write_text(exported_text)

    assert "second password" not in exported_text
    assert apply_file(cluster, export_path) == (2, 0, 3)
    assert cluster.run_text("export remote --secrets") == exported_text
    assert apply_file(cluster, path) == (0, 0, 5)  # The user has the declared password.
    token_path.write_text(cluster.run_json("token create remote/admin")["token"])
    assert "password" not in cluster.run_text("export remote --secrets", token_file=token_path)


def test_pem_is_exported_as_block_and_survives_empty_file(cluster: Cluster, tmp_path: Path) -> None:
    path = tmp_path / "ca.pem"
    certificate = issue_credential("root", None, is_authority=True).encode_certificate()
    path.write_text(certificate)
    cluster.run_json("tenant create pem", ca_certificates_file=path)
    path.write_text("")

    error = cluster.run_expecting_error("tenant update pem", ca_certificates_file=path)

    assert "ca.pem is empty" in error
    exported_path = tmp_path / "pem.yaml"
    exported_path.write_text(cluster.run_text("export pem"))
    assert "  -----BEGIN CERTIFICATE-----\n" in exported_path.read_text()
    tenant = cluster.run_json("tenant update pem", ca_certificates_file="/dev/null")
    assert tenant["ca_certificates"] is None
    assert apply_file(cluster, exported_path) == (0, 1, 0)
    assert cluster.run_json("tenant show pem")["ca_certificates"] == certificate


@pytest.mark.parametrize("original, replacement, expected_error", [
    ("20mbit", "20MB", "tunnels[0] (tunnel invalid/office): committed_rate: "),
    ("child_lifetime", "lifetime", "lifetime: unknown field"),
    ("    vni: 9004\n", "", "networks[0] (network invalid/prod): vni: is required"),
    ("network: prod", "network: test", "network invalid/test is neither in the cluster nor in"),
    ("tunnels:", "users: [{tenant: invalid, name: a, networks: [prod, test]}]\ntunnels:",
     "(user invalid/a): network invalid/test is neither"),
    ("tunnels:", "endpoints: [{tenant: invalid, name: test, address_pools: 10.9.0.0/24, "
     "committed_rate: 1M}]\ntunnels:", "(endpoint invalid/test): network invalid/test is neither"),
    ("tunnels:", "tunnel:", 'got "tunnel"'),
    ("name: office", "name: a/b", "tunnels[0]: name: expected"),
    ("networks:", "  - name: INVALID\nnetworks:", "tenants[1]: tenant invalid is declared twice"),
    ("    name: office", "\tname: office", "line 12"),
])
def test_invalid_file_changes_nothing(cluster: Cluster, tmp_path: Path, original: str,
                                      replacement: str, expected_error: str) -> None:
    path = write_example(tmp_path, "invalid", 9004)
    path.write_text(path.read_text().replace(original, replacement))

    assert expected_error in cluster.run_expecting_error(f"apply -f {path}")
    assert "does not exist" in cluster.run_expecting_error("tenant show invalid")


def test_dry_run_finds_a_conflict_between_batches(cluster: Cluster, tmp_path: Path) -> None:
    path = write_example(tmp_path, "planned", 9007)
    document = yaml.safe_load(path.read_text())
    document["tenants"] = [{"name": "planned"}]
    document["tunnels"] = [
        document["tunnels"][0] | {"name": f"office-{index}", "committed_rate": "10kbit",
                                  "remote_prefixes": [f"10.1.{index % 200}.0/24"]}
        for index in range(201)]
    document["tunnels"][1]["committed_rate"] = "900gbit"
    path.write_text(json.dumps(document))

    error = cluster.run_expecting_error(f"apply -f {path} --dry-run")

    assert "2 of 203 resources" in error and "(tunnel planned/office-1): committed" in error
    assert "(tunnel planned/office-200): remote_prefixes: 10.1.0.0/24 is also a prefix" in error
    assert "does not exist" in cluster.run_expecting_error("tenant show planned")


def write_peer_address_file(directory: Path, tenant: str, vni: int, vtep: str,
                            peer_address: str | None) -> Path:
    path = write_example(directory, tenant, vni)
    document = yaml.safe_load(path.read_text())
    document["networks"][0]["routes"][0]["vtep"] = vtep
    document["tunnels"][0]["peer_address"] = peer_address
    path.write_text(json.dumps(document))
    return path


def test_peer_address_may_be_a_vtep_that_the_file_removes(cluster: Cluster, tmp_path: Path) -> None:
    apply_file(cluster, write_peer_address_file(tmp_path, "moved", 9031, "198.51.100.7", None))
    path = write_peer_address_file(tmp_path, "moved", 9031, "198.51.100.8", "198.51.100.7")

    dry_run = cluster.run_json(f"apply -f {path} --dry-run")
    result = cluster.run_json(f"apply -f {path}")

    assert [change["changed_fields"] for change in result["changes"]] == [
        ["routes"], ["peer_address"]]
    assert dry_run["changes"] == result["changes"]
    cluster.run_json("tunnel delete moved/office")


def test_peer_address_that_is_a_vtep_of_the_file_changes_nothing(cluster: Cluster,
                                                                 tmp_path: Path) -> None:
    path = write_peer_address_file(tmp_path, "looped", 9032, "198.51.100.9:4790", "198.51.100.9")

    for option in ("--dry-run", ""):
        assert "peer_address" in cluster.run_expecting_error(f"apply -f {path} {option}")
    assert "does not exist" in cluster.run_expecting_error("tenant show looped")


def test_vtep_of_another_tenant_fails_only_the_tunnel(cluster: Cluster, tmp_path: Path) -> None:
    path = write_peer_address_file(tmp_path, "caller", 9034, "198.51.100.11", "198.51.100.12")
    document = json.loads(path.read_text())
    path = write_peer_address_file(tmp_path, "owner", 9035, "198.51.100.12", None)
    path.write_text(json.dumps({kind: document[kind] + resources
                                for kind, resources in json.loads(path.read_text()).items()}))

    assert "(tunnel caller/office): peer_address" in cluster.run_expecting_error(f"apply -f {path}")
    cluster.run_json("tenant show owner")
    assert "does not exist" in cluster.run_expecting_error("tunnel show caller/office")
    assert "the others were applied" in cluster.run_expecting_error(f"apply -f {path}")
    assert "peer_address" in cluster.run_expecting_error(f"apply -f {path} --dry-run")


def test_routes_of_an_endpoint_remove_no_vtep(cluster: Cluster, tmp_path: Path) -> None:
    path = write_peer_address_file(tmp_path, "split", 9033, "198.51.100.10", None)
    document = json.loads(path.read_text())
    endpoint = ENDPOINT | {"tenant": "split"}
    path.write_text(json.dumps(document | {"tunnels": [], "endpoints": [endpoint]}))
    apply_file(cluster, path)
    path.write_text(json.dumps({
        "endpoints": [endpoint | {"routes": [document["networks"][0]["routes"][0]["prefix"]]}],
        "tunnels": [document["tunnels"][0] | {"peer_address": "198.51.100.10"}]}))
    expected_export = cluster.run_json("export split")

    for option in ("--dry-run", ""):
        assert "peer_address" in cluster.run_expecting_error(f"apply -f {path} {option}")
    assert cluster.run_json("export split") == expected_export


def test_refusal_by_admission_leaves_the_other_changes(cluster: Cluster, tmp_path: Path) -> None:
    path = write_example(tmp_path, "limited", 9005)
    valid_text = path.read_text()
    path.write_text(valid_text.replace("20mbit", "2gbit"))

    error = cluster.run_expecting_error(f"apply -f {path}")

    assert "1 of 3 changes failed" in error and "would exceed its quota" in error
    path.write_text(valid_text)
    assert apply_file(cluster, path) == (1, 0, 2)


def test_tenants_dry_run_predicts_its_default_quota(new_cluster: Cluster, tmp_path: Path) -> None:
    cluster, token_path, path = new_cluster, tmp_path / "token", tmp_path / "shops.yaml"
    cluster.run_json("cluster up", frontend_rate="101mbit", frontend_packet_rate="1M")
    cluster.run_json("tenant create acme")
    cluster.run_json("network create acme/prod", **make_network_options())
    token_path.write_text(cluster.run_json("token create acme/admin")["token"])

    def write_tunnels(tunnel_count: int) -> None:
        path.write_text(yaml.safe_dump({"tunnels": [
            {"tenant": "acme", "name": f"shop-{index}", "network": "prod",
             "peer_id": f"shop-{index}.example", "remote_prefixes": [f"10.128.{index}.0/24"],
             "committed_rate": "10mbit"} for index in range(tunnel_count)]}))

    def get_enforced_rate() -> int:
        tenant = cluster.run_json("tenant show acme", token_file=token_path)
        return int(tenant["enforced_max_committed_rate"])

    write_tunnels(6)
    wait_until(lambda: not cluster.try_command(f"apply -f {path} --dry-run",
                                               token_file=token_path), "the dry run fails")
    assert get_enforced_rate() == pytest.approx(50_500_000, rel=0.001)
    for option in ("--dry-run", ""):
        assert "exceed its quota" in cluster.run_expecting_error(f"apply -f {path} {option}",
                                                                 token_file=token_path)
    assert len(cluster.run_json("tunnel list acme")["tunnels"]) == 5
