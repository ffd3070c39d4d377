"""Backup, restore, and the other events that start a new cluster generation."""

import shutil
from pathlib import Path

import pytest
import yaml

from harness.cluster import Cluster
from harness.loopback_site import LoopbackSite
from harness.process import run_command, wait_until
from harness.store import (STORE_MEMBERS, kill_processes, list_tenant_names, make_etcdctl_command,
                           read_log, reconnect_in_new_generation, require_lossless_tunnel)

INVALID_IKE_SPI = 4
RESTORING_CLUSTER_RECORD = "\x01\x18\x01"  # Format version 1, and is_restoring.


def test_restore_keeps_configuration_and_discards_sas(new_cluster: Cluster, tmp_path: Path) -> None:
    path = tmp_path / "backup"
    processes = new_cluster.run_json("cluster up")["processes"]
    with LoopbackSite(new_cluster) as site:
        old_peer = site.peer
        assert new_cluster.run_json(f"store backup {path}")["tunnel_count"] == 1
        assert site.config.psk.encode() not in path.read_bytes()
        new_cluster.run_json("tenant create later")

        new_cluster.run_json(f"store restore {path}")

        reconnect_in_new_generation(new_cluster, site)
        with pytest.raises(ConnectionResetError, match=f"notify_type={INVALID_IKE_SPI}$"):
            old_peer.ike.check_liveness()
    assert list_tenant_names(new_cluster) == {site.tunnel["tenant"]}
    assert list(new_cluster.list_processes().values()) == processes


def test_restore_after_loss_of_every_disk(new_cluster: Cluster, tmp_path: Path) -> None:
    new_cluster.run_json("cluster up")
    with LoopbackSite(new_cluster) as site:
        new_cluster.run_json(f"store backup {tmp_path}/backup")
        kill_processes(new_cluster, *STORE_MEMBERS)
        shutil.rmtree(new_cluster.state_directory / "data")
        new_cluster.run_json("cluster up")
        assert not list_tenant_names(new_cluster)

        new_cluster.run_json(f"store restore {tmp_path}/backup")

        reconnect_in_new_generation(new_cluster, site)


def test_damaged_records_leave_other_tunnels_running(new_cluster: Cluster) -> None:
    new_cluster.run_json("cluster up")
    keys = [f"ipsecgw/{key}" for key in ("tenants/b", "tunnels/999999", "users/b/ada")]
    with LoopbackSite(new_cluster) as site:
        site.peer.ike.check_liveness()
        for key in (*keys, "ipsecgw/leases/256"):
            run_command([*make_etcdctl_command(new_cluster), "put", key, "damaged"])
        kill_processes(new_cluster, "controller-1")
        new_cluster.run_json("cluster up")

        new_cluster.run_json(f"tunnel move {site.tunnel_name}")
        site.peer.ike.check_liveness()
        assert f'"{keys[1]}" of revision' in read_log(new_cluster, "controller-1")
        assert new_cluster.run_json("store discard-damaged")["discarded_keys"] == keys
        assert new_cluster.run_text("store discard-damaged") == "No record is damaged.\n"


def test_controllers_wait_for_interrupted_restore(new_cluster: Cluster, tmp_path: Path) -> None:
    new_cluster.run_json("cluster up")
    with LoopbackSite(new_cluster) as site:
        new_cluster.run_json(f"store backup {tmp_path}/backup")
        run_command([*make_etcdctl_command(new_cluster), "put", "ipsecgw/cluster/",
                     RESTORING_CLUSTER_RECORD])
        wait_until(lambda: "waiting until" in read_log(new_cluster, "controller-1"), "it waits")
        assert "not finished" in new_cluster.run_expecting_error(f"store backup {tmp_path}/backup")

        new_cluster.run_json(f"store restore {tmp_path}/backup")

        reconnect_in_new_generation(new_cluster, site)


def test_repair_continues_from_only_remaining_disk(new_cluster: Cluster) -> None:
    new_cluster.run_json("cluster up")
    with LoopbackSite(new_cluster) as site:
        kill_processes(new_cluster, "store-1", "store-2")
        for name in ("store-1", "store-2"):
            shutil.rmtree(new_cluster.state_directory / "data" / name)
        assert "repair --lost store-" in new_cluster.run_expecting_error("cluster up")

        new_cluster.run_json("store repair", lost="store-1,store-2")

        reconnect_in_new_generation(new_cluster, site)


def test_refused_restore_changes_nothing(cluster: Cluster, tmp_path: Path) -> None:
    path = tmp_path / "backup"
    cluster.run_json(f"store backup {path}")
    content = path.read_bytes()
    (tmp_path / "key").write_text("ab" * 32)
    config_path = cluster.state_directory / "config" / "other-key.yaml"
    config_path.write_text(yaml.safe_dump(
        cluster.read_role_config("controller") | {"master_key_file": str(tmp_path / "key")}))

    with require_lossless_tunnel(cluster) as site:
        error = cluster.run_expecting_error(f"store restore {path}", config=config_path)
        assert "master_key_file: the key differs" in error
        for invalid_content, expected_error in [
                (b"", "is not a file of"),
                (content[:-1], "truncated or corrupt"),
                (content.replace(b"default", b"Default"), "truncated or corrupt"),
                (content.replace(b"backup 1", b"backup 2"), 'version "2", expected 1')]:
            path.write_bytes(invalid_content)
            assert expected_error in cluster.run_expecting_error(f"store restore {path}")
    assert list_tenant_names(cluster) == {site.tunnel["tenant"]}
