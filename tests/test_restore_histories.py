"""A live store keeps its own history in a restore, and an empty one gets the backup's."""

import shutil
from pathlib import Path

import pytest

from harness.api import CheckedConnection
from harness.cluster import Cluster, make_network_options, make_tunnel_options
from harness.process import run_command, wait_until
from harness.store import (STORE_MEMBERS, encode_record, kill_processes, list_tenant_names,
                           make_etcdctl_command, put_stored_value)


@pytest.fixture
def small_cluster(new_cluster: Cluster) -> Cluster:
    new_cluster.run_json("cluster up", nodes=1, controllers=1, frontends=1)
    new_cluster.run_json("tenant create acme")
    new_cluster.run_json("network create acme/prod", **make_network_options(vni=100))
    new_cluster.run_json("tunnel create acme/office", **make_tunnel_options())
    return new_cluster


def start_empty_store(cluster: Cluster) -> None:
    cluster.run_json("cluster down")
    shutil.rmtree(cluster.state_directory / "data")
    cluster.run_json("cluster up")


def replace_store(cluster: Cluster, arguments: object) -> None:
    """Restore while no process of the old generation can answer a later command."""
    kill_processes(cluster, *(cluster.list_processes().keys() - STORE_MEMBERS))
    cluster.run_json(f"store restore {arguments}", revive="all")
    cluster.run_json("cluster up")


def test_damaged_records_do_not_replace_repaired_ones(small_cluster: Cluster,
                                                      tmp_path: Path) -> None:
    cluster = small_cluster
    kill_processes(cluster, "controller-1")  # A running scheduler would rewrite the records.
    for key in ("tenants/acme", "networks/100", "gateway_authority/"):
        put_stored_value(cluster, f"ipsecgw/{key}", b"damaged")
    cluster.run_json(f"store backup {tmp_path}/backup")
    cluster.run_json("store discard-damaged")
    cluster.run_json("cluster up")
    wait_until(lambda: cluster.try_command("tenant gateway-ca acme"), "the authority is replaced")
    cluster.run_json("tenant update acme", max_tunnels=5)
    cluster.run_json("network create acme/prod", **make_network_options(vni=100))
    expected_export = cluster.run_json("export")
    assert expected_export["networks"]

    cluster.run_json(f"store restore {tmp_path}/backup", revive="all")

    assert cluster.run_json("store discard-damaged")["discarded_keys"] == []
    assert cluster.run_json("export") == expected_export


def test_restore_keeps_password_throttles(small_cluster: Cluster, tmp_path: Path) -> None:
    key = "ipsecgw/password_throttles/endpoint-0000000000000001"
    small_cluster.run_json(f"store backup {tmp_path}/backup")
    put_stored_value(small_cluster, key, encode_record(key, b""))

    small_cluster.run_json(f"store restore {tmp_path}/backup")

    assert run_command([*make_etcdctl_command(small_cluster), "get", "--keys-only", key]).stdout


def test_later_backup_does_not_get_an_earlier_ones_key(small_cluster: Cluster,
                                                       tmp_path: Path) -> None:
    cluster = small_cluster
    cluster.run_json(f"store backup {tmp_path}/earlier")
    (tmp_path / "psk").write_text("the second pre-shared key")
    cluster.run_json("tunnel update acme/office", psk_file=tmp_path / "psk")
    cluster.run_json(f"store backup {tmp_path}/later")
    expected_export = cluster.run_json("export --secrets")
    start_empty_store(cluster)
    replace_store(cluster, tmp_path / "earlier")

    for revive in ("none", "all"):
        assert "--replace --revive all" in cluster.run_expecting_error(
            f"store restore {tmp_path}/later", revive=revive)
    replace_store(cluster, f"{tmp_path}/later --replace")
    cluster.run_json(f"store restore {tmp_path}/earlier")

    assert cluster.run_json("export --secrets") == expected_export


def test_store_with_another_history_gets_a_backup_only_as_a_whole(small_cluster: Cluster,
                                                                  tmp_path: Path) -> None:
    cluster = small_cluster
    creation = ("POST", "/v1/tenants", {"name": "deleted"}, {"Idempotency-Key": "k" * 32})
    assert CheckedConnection(cluster).send_request(*creation).status == 201
    cluster.run_json("tenant delete deleted")
    expected_entries = cluster.run_json("audit list")["entries"]
    cluster.run_json(f"store backup {tmp_path}/backup")
    cluster.run_json("credentials add-master-key")  # The new store begins with that key.
    start_empty_store(cluster)
    cluster.run_json("tenant create early")

    assert "does not merge" in cluster.run_expecting_error(f"store restore {tmp_path}/backup",
                                                           revive="all")
    assert list_tenant_names(cluster) == {"early"}
    replace_store(cluster, f"{tmp_path}/backup --replace")

    assert CheckedConnection(cluster).send_request(*creation).status == 204
    assert list_tenant_names(cluster) == {"acme"}
    assert cluster.run_json("audit list")["entries"][1:] == expected_entries


def test_replacement_refuses_the_vni_of_another_tenant(small_cluster: Cluster,
                                                       tmp_path: Path) -> None:
    cluster = small_cluster
    cluster.run_json(f"store backup {tmp_path}/backup")
    start_empty_store(cluster)
    cluster.run_json("tenant create other")
    cluster.run_json("network create other/prod", **make_network_options(vni=100))

    assert "VNI 100 now belongs to 'other'" in cluster.run_expecting_error(
        f"store restore {tmp_path}/backup --replace", revive="all")


def test_tenant_sees_no_audit_entry_of_another_with_its_name(small_cluster: Cluster,
                                                             tmp_path: Path) -> None:
    def create_tenant(token_name: str) -> CheckedConnection:
        cluster.run_json("tenant create shop")
        return CheckedConnection(cluster,
                                 cluster.run_json(f"token create shop/{token_name}")["token"])

    def list_resources(api: CheckedConnection) -> set[str]:
        return {entry["resource"] for entry in api.list_items("/v1/audit")}

    cluster = small_cluster
    first_api = create_tenant("first")
    cluster.run_json(f"store backup {tmp_path}/backup")
    for command in ("token delete shop/first", "tenant delete shop"):
        cluster.run_json(command)
    assert list_resources(create_tenant("second")) == {"shop", "shop/second"}

    cluster.run_json(f"store restore {tmp_path}/backup", revive="all")

    entries = first_api.list_items("/v1/audit")
    assert list_resources(first_api) == {"shop", "shop/first"}
    assert [entry["operation"] for entry in reversed(entries)] == [
        "create_tenant", "create_token", "delete_token", "delete_tenant", "create_tenant",
        "create_token"]
