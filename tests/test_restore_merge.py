"""What a restore takes from the backup and what it keeps of the store, where they conflict."""

import shutil
from pathlib import Path

import pytest

from harness.cluster import Cluster, make_network_options, make_tunnel_options
from harness.process import run_command, wait_until
from harness.store import (STORE_MEMBERS, kill_processes, make_etcdctl_command,
                           wait_for_new_generation)

EMPTY_RECORD = "\x01\x78\x01"  # The format version and an unknown field.


@pytest.fixture
def small_cluster(new_cluster: Cluster) -> Cluster:
    new_cluster.run_json("cluster up", nodes=1, controllers=1, frontends=1)
    new_cluster.run_json("tenant create acme")
    new_cluster.run_json("network create acme/prod", **make_network_options(vni=100))
    new_cluster.run_json("tunnel create acme/office", **make_tunnel_options())
    return new_cluster


def put_value(cluster: Cluster, key: str, value: str) -> None:
    run_command([*make_etcdctl_command(cluster), "put", f"ipsecgw/{key}", value])


def restore_into_empty_store(cluster: Cluster, path: Path) -> None:
    kill_processes(cluster, *STORE_MEMBERS)
    shutil.rmtree(cluster.state_directory / "data")
    cluster.run_json("cluster up")
    cluster.run_json(f"store restore {path}", revive="all")


def test_damaged_records_do_not_replace_repaired_ones(small_cluster: Cluster,
                                                      tmp_path: Path) -> None:
    cluster = small_cluster
    kill_processes(cluster, "controller-1")  # A running scheduler would rewrite the records.
    for key in ("tenants/acme", "networks/100", "gateway_authority/"):
        put_value(cluster, key, "damaged")
    cluster.run_json(f"store backup {tmp_path}/backup")
    cluster.run_json("store discard-damaged")
    cluster.run_json("cluster up")
    wait_until(lambda: cluster.try_command("tenant gateway-ca acme"), "the authority is replaced")
    cluster.run_json("tenant update acme", max_tunnels=5)
    cluster.run_json("network create acme/prod", **make_network_options(vni=100))
    expected_export = cluster.run_json("export")
    assert expected_export["networks"]

    cluster.run_json(f"store restore {tmp_path}/backup", revive="all")

    wait_for_new_generation(cluster)
    assert cluster.run_json("store discard-damaged")["discarded_keys"] == []
    assert cluster.run_json("export") == expected_export


def test_restore_keeps_password_throttles(small_cluster: Cluster, tmp_path: Path) -> None:
    key = "password_throttles/endpoint-0000000000000001"
    small_cluster.run_json(f"store backup {tmp_path}/backup")
    put_value(small_cluster, key, EMPTY_RECORD)

    small_cluster.run_json(f"store restore {tmp_path}/backup")

    assert run_command([*make_etcdctl_command(small_cluster), "get", f"ipsecgw/{key}"]).stdout


def test_later_backup_does_not_get_an_earlier_ones_key(small_cluster: Cluster,
                                                       tmp_path: Path) -> None:
    cluster = small_cluster
    cluster.run_json(f"store backup {tmp_path}/earlier")
    (tmp_path / "psk").write_text("the second pre-shared key")
    cluster.run_json("tunnel update acme/office", psk_file=tmp_path / "psk")
    cluster.run_json(f"store backup {tmp_path}/later")
    expected_export = cluster.run_json("export --secrets")
    restore_into_empty_store(cluster, tmp_path / "earlier")

    assert "--revive all" in cluster.run_expecting_error(f"store restore {tmp_path}/later")
    cluster.run_json(f"store restore {tmp_path}/later", revive="all")
    cluster.run_json(f"store restore {tmp_path}/earlier")

    wait_for_new_generation(cluster)
    assert cluster.run_json("export --secrets") == expected_export


def test_hours_that_a_later_backup_has_discarded_stay_so(small_cluster: Cluster,
                                                         tmp_path: Path) -> None:
    cluster, command = small_cluster, "usage --from 1970-01-01T05:00:00Z"
    for hour in (1, 9):
        run_command([*make_etcdctl_command(cluster), "del", "--prefix", "ipsecgw/usage/"])
        put_value(cluster, f"usage/{hour}/{2**32 - 1}/0", EMPTY_RECORD)
        cluster.run_json(f"store backup {tmp_path}/{hour}")
    expected_error = cluster.run_expecting_error(command)
    assert "1970-01-01T10" in expected_error
    restore_into_empty_store(cluster, tmp_path / "1")

    cluster.run_json(f"store restore {tmp_path}/9", revive="all")

    wait_for_new_generation(cluster)
    assert cluster.run_expecting_error(command) == expected_error
