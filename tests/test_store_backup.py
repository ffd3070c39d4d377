"""Backup, restore, and the other events that start a new cluster generation."""

import json
import shutil
import signal
from pathlib import Path

import pytest
import yaml

from bench.api_calls import ENDPOINT, ROUTE, USER, make_tunnel
from harness.api import CheckedConnection
from harness.cluster import Cluster, make_network_options, make_tunnel_options
from harness.loopback_site import LoopbackSite
from harness.pki import create_authority, issue_credential
from harness.process import run_command, wait_until
from harness.scapy_endpoints import ScapyPeer
from harness.store import (STORE_MEMBERS, encode_record, get_members, kill_processes,
                           list_tenant_names, make_etcdctl_command, put_stored_value, read_log,
                           reconnect_in_new_generation, require_lossless_tunnel, serve_members,
                           wait_for_voters)

INVALID_IKE_SPI = 4
CLUSTER_KEY = "ipsecgw/cluster/"
RESTORING_CLUSTER_RECORD = encode_record(CLUSTER_KEY, b"\x18\x01")  # Has only is_restoring.


def test_restore_of_a_live_store_loses_no_packet(new_cluster: Cluster, tmp_path: Path) -> None:
    processes = new_cluster.run_json("cluster up")["processes"]
    with require_lossless_tunnel(new_cluster) as site:
        tenant = site.tunnel["tenant"]
        for index, name in enumerate(("changed", "deleted")):
            new_cluster.run_json(f"tunnel create {tenant}/{name}", **make_tunnel_options(
                peer_id=f"{name}.example", remote_prefix=f"10.7.{index}.0/24"))
        expected_export = new_cluster.run_json("export --secrets")
        new_cluster.run_json(f"store backup {tmp_path}/backup")
        new_cluster.run_json(f"tunnel update {tenant}/changed", mtu=1300)
        new_cluster.run_json(f"tunnel delete {tenant}/deleted")
        new_cluster.run_json(f"tenant update {tenant}", max_tunnels=2)
        new_cluster.run_json("tenant create later")

        for revive in ("tunnels", "all"):
            new_cluster.run_json(f"store restore {tmp_path}/backup", revive=revive)
            assert new_cluster.run_json("export --secrets") == expected_export

    assert list(new_cluster.list_processes().values()) == processes
    assert not any("restarting, because" in read_log(new_cluster, process["name"])
                   for process in processes)


def test_replacing_restore_discards_sas(new_cluster: Cluster, tmp_path: Path) -> None:
    path = tmp_path / "backup"
    processes = new_cluster.run_json("cluster up")["processes"]
    with LoopbackSite(new_cluster) as site:
        old_peer = site.peer
        assert new_cluster.run_json(f"store backup {path}")["tunnel_count"] == 1
        assert site.config.psk.encode() not in path.read_bytes()
        new_cluster.run_json("tenant create later")

        new_cluster.run_json(f"store restore {path} --replace", revive="all")

        reconnect_in_new_generation(new_cluster, site)
        with pytest.raises(ConnectionResetError, match=f"notify_type={INVALID_IKE_SPI}$"):
            old_peer.ike.check_liveness()
    assert list_tenant_names(new_cluster) == {site.tunnel["tenant"]}
    assert list(new_cluster.list_processes().values()) == processes


def test_restore_keeps_later_revocations(new_cluster: Cluster, tmp_path: Path) -> None:
    new_cluster.run_json("cluster up", nodes=1, controllers=1, frontends=1)
    api, path, authority = CheckedConnection(new_cluster), "/v1/tenants/acme", create_authority("a")
    api.call_api("POST", "/v1/tenants",
                 {"name": "acme", "ca_certificates": authority.encode_certificate()})
    api.call_api("POST", f"{path}/networks", {"name": "prod", "vni": 100, "routes": [ROUTE]})
    for index, name in enumerate(("changed", "deleted")):
        api.call_api("POST", f"{path}/tunnels", make_tunnel(name, f"10.1.{index}.0/24"))
        api.call_api("POST", f"{path}/users", USER | {"name": name})
    tokens = [api.call_api("POST", f"{path}/tokens", {"name": name})["token"]
              for name in ("kept", "changed", "deleted", "replaced")]
    new_cluster.run_json(f"store backup {tmp_path}/backup")
    api.call_api("PATCH", path, {"revocation_lists": authority.encode_revocation_list(
        [issue_credential("device", authority)])})
    api.call_api("PATCH", f"{path}/tunnels/changed", {"psk": "the second pre-shared key"})
    api.call_api("PATCH", f"{path}/users/changed", {"password": "second password"})
    api.call_api("PATCH", f"{path}/tokens/changed", {"is_read_only": True})
    expected_export = new_cluster.run_json("export --secrets")
    expected_export["users"][1]["is_revoked"] = True
    for name in ("tunnels/deleted", "users/deleted", "tokens/deleted", "tokens/replaced"):
        api.call_api("DELETE", f"{path}/{name}")
    api.call_api("POST", f"{path}/tokens", {"name": "replaced"})
    api.call_api("PATCH", f"{path}/tunnels/changed", {"mtu": 1300})
    assert "'acme/deleted'" in new_cluster.run_expecting_error(f"store restore {tmp_path}/backup")
    assert api.call_api("GET", f"{path}/tunnels/changed")["mtu"] == 1300

    new_cluster.run_json(f"store restore {tmp_path}/backup", revive="tunnels")

    assert new_cluster.run_json("export --secrets") == expected_export
    api = CheckedConnection(new_cluster)
    for api.token, expected_status in zip(tokens, (200, 403, 401, 401)):
        assert api.send_request("PATCH", path, {}).status == expected_status


def test_restore_gives_no_tenant_what_is_now_anothers(new_cluster: Cluster, tmp_path: Path) -> None:
    def create_tenant(authority: str, vni: int) -> None:
        api.call_api("POST", "/v1/tenants", {"name": "acme", "ca_certificates": authority})
        api.call_api("POST", f"{path}/networks", {"name": "prod", "vni": vni, "routes": [ROUTE]})

    new_cluster.run_json("cluster up", nodes=1, controllers=1, frontends=1)
    api, path = CheckedConnection(new_cluster), "/v1/tenants/acme"
    restore_command = f"store restore {tmp_path}/backup"
    create_tenant(create_authority("first customer").encode_certificate(), 100)
    api.call_api("POST", f"{path}/endpoints", ENDPOINT)
    expected_export = new_cluster.run_json("export")
    new_cluster.run_json(f"store backup {tmp_path}/backup")
    api.call_api("DELETE", f"{path}/endpoints/prod")
    assert "endpoint 'acme/prod'" in new_cluster.run_expecting_error(restore_command)
    for suffix in ("/networks/prod", ""):
        api.call_api("DELETE", path + suffix)
    create_tenant(create_authority("second customer").encode_certificate(), 100)
    assert "VNI 100" in new_cluster.run_expecting_error(restore_command, revive="all")
    api.call_api("DELETE", f"{path}/networks/prod")

    new_cluster.run_json(restore_command, revive="tunnels")

    assert new_cluster.run_json("export") == expected_export


def test_restore_keeps_master_key_and_audit_log(new_cluster: Cluster, tmp_path: Path) -> None:
    key_path = new_cluster.credentials_directory / "master-key"
    new_cluster.run_json("cluster up", nodes=1, controllers=1, frontends=1)
    with LoopbackSite(new_cluster) as site:
        new_cluster.run_json(f"store backup {tmp_path}/backup")
        old_key = key_path.read_text()
        for command in ("add-master-key", "remove-old-master-keys"):
            new_cluster.run_json(f"credentials {command}")
            kill_processes(new_cluster, "controller-1")
            new_cluster.run_json("cluster up")
            new_cluster.run_json("store rotate-key")
        site.peer.ike.delete_ike_sa()
        new_cluster.run_json(f"tunnel delete {site.tunnel_name}")
        new_cluster.run_json("tenant create later")
        expected_entries = new_cluster.run_json("audit list")["entries"]
        new_key = key_path.read_text()
        key_path.write_text(new_key + old_key)

        new_cluster.run_json(f"store restore {tmp_path}/backup", revive="tunnels")

        for command in ("store rotate-key", "credentials remove-old-master-keys"):
            assert "make it the first" in new_cluster.run_expecting_error(command)
        key_path.write_text(new_key)
        kill_processes(new_cluster, "controller-1")
        new_cluster.run_json("cluster up")
        site.peer = ScapyPeer(site.peer.socket, site.tunnel, site.config)
        site.check_round_trip()
    entries = new_cluster.run_json("audit list")["entries"]
    assert [entry["operation"] for entry in entries[:3]] == [
        "create_tunnel", "delete_tenant", "restore_backup"]
    assert entries[3:] == expected_entries


def test_restore_after_loss_of_every_disk(new_cluster: Cluster, tmp_path: Path) -> None:
    new_cluster.run_json("cluster up")
    with LoopbackSite(new_cluster) as site:
        new_cluster.run_json(f"store backup {tmp_path}/backup")
        kill_processes(new_cluster, *STORE_MEMBERS)
        shutil.rmtree(new_cluster.state_directory / "data")
        new_cluster.run_json("cluster up")
        assert "--revive all" in new_cluster.run_expecting_error(f"store restore {tmp_path}/backup")
        assert not list_tenant_names(new_cluster)

        new_cluster.run_json(f"store restore {tmp_path}/backup", revive="all")

        reconnect_in_new_generation(new_cluster, site)


def test_repair_and_restore_keep_the_order_of_tunnels_with_one_peer_id(new_cluster: Cluster,
                                                                       tmp_path: Path) -> None:
    def list_keys_by_age() -> list[str]:
        entries = json.loads(run_command([*make_etcdctl_command(new_cluster), "get", "--prefix",
                                          "ipsecgw/tunnels/", "--write-out", "json"]).stdout)["kvs"]
        keys_by_revision = {entry["create_revision"]: entry["key"] for entry in entries}
        return [key for _, key in sorted(keys_by_revision.items())]

    new_cluster.run_json("cluster up", nodes=1, controllers=1, frontends=1)
    api, path = CheckedConnection(new_cluster), "/v1/tenants/acme"
    api.call_api("POST", "/v1/tenants", {"name": "acme"})
    api.call_api("POST", f"{path}/networks", {"name": "prod", "vni": 100, "routes": [ROUTE]})
    for index in range(12):
        api.call_api("POST", f"{path}/tunnels",
                     make_tunnel(f"office-{index}", f"10.1.{index}.0/24")
                     | {"peer_id": "router.example", "psk": f"pre-shared key of office {index}"})
    expected_keys = list_keys_by_age()
    assert len(expected_keys) == 12

    kill_processes(new_cluster, *STORE_MEMBERS)
    for name in STORE_MEMBERS[1:]:
        shutil.rmtree(new_cluster.state_directory / "data" / name)
    with serve_members(new_cluster, *STORE_MEMBERS):
        wait_until(lambda: str(get_members(new_cluster)["store-1"]["state"]) == "standby",
                   "store-1 waits for the repair")
        new_cluster.run_json("store repair", lost=",".join(STORE_MEMBERS[1:]))
        wait_for_voters(new_cluster)
        assert list_keys_by_age() == expected_keys
        new_cluster.run_json(f"store backup {tmp_path}/backup")
    shutil.rmtree(new_cluster.state_directory / "data")
    new_cluster.run_json("cluster up")
    new_cluster.run_json(f"store restore {tmp_path}/backup", revive="all")

    assert list_keys_by_age() == expected_keys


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


def test_refused_restore_replaces_a_damaged_cluster_record(new_cluster: Cluster,
                                                           tmp_path: Path) -> None:
    new_cluster.run_json("cluster up", nodes=1, controllers=1, frontends=1)
    new_cluster.run_json("tenant create old")
    new_cluster.run_json("network create old/prod", **make_network_options(vni=100))
    new_cluster.run_json(f"store backup {tmp_path}/backup")
    new_cluster.run_json("network delete old/prod")
    new_cluster.run_json("tenant create new")
    new_cluster.run_json("network create new/prod", **make_network_options(vni=100))
    expected_export = new_cluster.run_json("export")
    kill_processes(new_cluster, "controller-1")
    run_command([*make_etcdctl_command(new_cluster), "put", "ipsecgw/cluster/", "damaged"])

    error = new_cluster.run_expecting_error(f"store restore {tmp_path}/backup", revive="all")

    assert "cluster record is replaced" in error and "VNI 100" in error
    new_cluster.run_json("cluster up")
    assert new_cluster.run_json("export") == expected_export


def test_nodes_reload_after_a_restore_while_a_controller_hangs(new_cluster: Cluster,
                                                               tmp_path: Path) -> None:
    def count_node_starts() -> int:
        return read_log(new_cluster, "node-1").count("is active as owner")

    new_cluster.run_json("cluster up", nodes=1, frontends=1)
    new_cluster.run_json(f"store backup {tmp_path}/backup")
    start_count = count_node_starts()
    new_cluster.signal_process("controller-3", signal.SIGSTOP)
    try:
        new_cluster.run_json(f"store restore {tmp_path}/backup --replace")

        # The node's own check of the hung controller's connection takes 30 s.
        wait_until(lambda: count_node_starts() > start_count, "node-1 has reloaded", 15)
    finally:
        new_cluster.signal_process("controller-3", signal.SIGCONT)


def test_controllers_wait_for_interrupted_restore(new_cluster: Cluster, tmp_path: Path) -> None:
    new_cluster.run_json("cluster up")
    with LoopbackSite(new_cluster) as site:
        new_cluster.run_json(f"store backup {tmp_path}/backup")
        put_stored_value(new_cluster, CLUSTER_KEY, RESTORING_CLUSTER_RECORD)
        wait_until(lambda: "waiting until" in read_log(new_cluster, "controller-1"), "it waits")
        assert "not finished" in new_cluster.run_expecting_error(f"store backup {tmp_path}/backup")

        new_cluster.run_json(f"store restore {tmp_path}/backup", revive="all")

        reconnect_in_new_generation(new_cluster, site)


@pytest.mark.parametrize("cluster_record", [RESTORING_CLUSTER_RECORD, b"damaged"],
                         ids=["restoring", "damaged"])
def test_stopped_cluster_that_needs_a_restore_starts_its_store(
        new_cluster: Cluster, tmp_path: Path, cluster_record: bytes) -> None:
    new_cluster.run_json("cluster up", nodes=1, controllers=1, frontends=1)
    new_cluster.run_json("tenant create acme")
    new_cluster.run_json(f"store backup {tmp_path}/backup")
    put_stored_value(new_cluster, CLUSTER_KEY, cluster_record)
    new_cluster.run_json("cluster down")

    assert "run `store restore`" in new_cluster.run_expecting_error("cluster up")

    assert new_cluster.list_processes().keys() == set(STORE_MEMBERS)
    new_cluster.run_json(f"store restore {tmp_path}/backup", revive="all")
    new_cluster.run_json("cluster up")
    assert list_tenant_names(new_cluster) == {"acme"}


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
                (content.replace(b"backup 2", b"backup 3"), 'version "3", expected 2')]:
            path.write_bytes(invalid_content)
            assert expected_error in cluster.run_expecting_error(f"store restore {path}")
    assert list_tenant_names(cluster) == {site.tunnel["tenant"]}
