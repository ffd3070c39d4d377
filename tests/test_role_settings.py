"""The roles' settings in inventories, in `cluster up` and in the reference."""

import json
import re
import subprocess
from pathlib import Path

import pytest
import yaml

from harness.cluster import IPSECGW, Cluster, Resource
from harness.process import REPOSITORY_DIRECTORY, run_command

PROVISIONER = {"start_command": ["machine", "start"], "stop_command": ["machine", "stop"]}
AUTOSCALER = {"pool": {"max_nodes": 9, "scale_in_delay": "300s"}, "provisioner": PROVISIONER}


def load_inventory() -> Resource:
    path = REPOSITORY_DIRECTORY / "packaging/examples/inventory.yaml"
    inventory: Resource = yaml.safe_load(path.read_text())
    return inventory


def generate_files(directory: Path, inventory: Resource,
                   *options: str) -> subprocess.CompletedProcess[str]:
    (directory / "inventory.yaml").write_text(yaml.safe_dump(inventory))
    return run_command([IPSECGW, "cluster", "generate", "--inventory", directory / "inventory.yaml",
                        "--output-dir", directory / "out", *options], check=False)


def get_role_path(directory: Path, machine: str, role: str) -> Path:
    return directory / f"out/machines/{machine}/config/{role}.yaml"


def read_role_file(directory: Path, machine: str, role: str) -> Resource:
    fields: Resource = yaml.safe_load(get_role_path(directory, machine, role).read_text())
    return fields


def edit_role_file(directory: Path, machine: str, role: str, changes: Resource) -> None:
    fields = read_role_file(directory, machine, role) | changes
    get_role_path(directory, machine, role).write_text(yaml.safe_dump(fields))


def read_output_files(directory: Path) -> dict[Path, bytes]:
    return {path: path.read_bytes() for path in directory.glob("out/**/*") if path.is_file()}


def test_reference_is_current() -> None:
    table = run_command([IPSECGW, "settings"]).stdout
    assert "| `workers` | node | 1 |" in table
    assert f"\n\n{table}\n" in (REPOSITORY_DIRECTORY / "docs/configuration.md").read_text()


def test_zone_and_rack_reach_the_role_file(tmp_path: Path) -> None:
    inventory = load_inventory()
    inventory["machines"] += [
        {"name": "z1", "address": "10.0.77.1", "roles": ["node"], "zone": "A", "rack": "r1"},
        {"name": "z2", "address": "10.0.77.2", "roles": ["node"], "zone": "b"}]
    generate_files(tmp_path, inventory).check_returncode()

    files = [read_role_file(tmp_path, name, "node") for name in ("z1", "z2")]
    assert [(file["zone"], file["rack"]) for file in files] == [("a", "r1"), ("b", "z2")]
    assert "failure_domain" not in files[0]


def test_failure_domain_size_omits_nodes_above_max_nodes(tmp_path: Path) -> None:
    inventory = load_inventory()
    inventory |= {"max_nodes": 6, "controller": {"provisioner": PROVISIONER}}
    inventory["machines"] += [{"name": str(number), "address": f"10.0.77.{number}",
                               "roles": ["node"], "failure_domain": f"pool-{number % 2}"}
                              for number in range(1, 21)]
    generate_files(tmp_path, inventory).check_returncode()

    name = next(entry["name"] for entry in inventory["machines"] if "controller" in entry["roles"])
    assert read_role_file(tmp_path, name, "controller")["pool"]["failure_domain_size"] == 3


def test_inventory_has_the_direct_path_unless_it_names_the_relay(tmp_path: Path) -> None:
    inventory = load_inventory()
    inventory.pop("data_path", None)
    inventory["machines"][-1]["data_path"] = "relay"

    generate_files(tmp_path, inventory).check_returncode()

    data_paths = {path.parts[-3]: yaml.safe_load(path.read_text())["data_path"]
                  for role in ("frontend", "node") for path in tmp_path.rglob(f"{role}.yaml")}
    assert data_paths == dict.fromkeys(["e1", "e2", "n1", "n2", "n3"], "direct") | {"n4": "relay"}


def test_roles_of_one_machine_share_its_interfaces(tmp_path: Path) -> None:
    inventory = load_inventory()
    next(machine for machine in inventory["machines"]
         if machine["name"] == "e1")["roles"].append("node")

    generate_files(tmp_path, inventory).check_returncode()

    assert {(path.parts[-3], path.stem) for path in tmp_path.glob("out/machines/*/config/*.yaml")
            if yaml.safe_load(path.read_text()).get("shares_interfaces")} == {
        ("e1", "frontend"), ("e1", "node")}


def test_inventory_sets_any_field_for_all_machines_or_for_one(tmp_path: Path) -> None:
    inventory = load_inventory()
    inventory |= {
        "workers": 200, "max_nodes": 9, "store": {"history_retention": "5min"},
        "node": inventory["node"] | {"capacity": {"rate": "1G", "packet_rate": "1M"}},
        "controller": {"provisioner": PROVISIONER, "api": {"key_file": "/etc/ssl/own.key"}}}
    inventory["machines"][-1] |= {"workers": 2, "node_rate": "2G", "node": {"worker_cores": [4, 5]}}

    generate_files(tmp_path, inventory).check_returncode()

    controller = read_role_file(tmp_path, "c2", "controller")
    assert (controller["pool"], controller["provisioner"]) == ({"max_nodes": 9}, PROVISIONER)
    assert controller["api"]["key_file"] == "/etc/ssl/own.key"
    assert not (tmp_path / "out/machines/c2/credentials/api.key").exists()
    assert read_role_file(tmp_path, "c2", "store")["history_retention"] == "5min"
    assert read_role_file(tmp_path, "n1", "node")["workers"] == 200
    node = read_role_file(tmp_path, "n4", "node")
    assert (node["workers"], node["worker_cores"]) == (2, ["4", "5"])
    assert node["capacity"] == {"rate": 2_000_000_000, "packet_rate": "1M"}

    generate_files(tmp_path, load_inventory()).check_returncode()
    assert "pool" not in read_role_file(tmp_path, "c2", "controller")


@pytest.mark.parametrize("fields, expected_error", [
    ({"workers": 257}, "workers: expected an integer from 1 to 256"),
    ({"max_nodes": 9}, "the controller of machine 'c1': provisioner: is required"),
    ({"node": {"wrokers": 2}, "data_path": "relay"},
     "the node of machine 'n1': wrokers: unknown field"),
    ({"node": "fast"}, "node: expected an object"),
    ({"store": {"tls": "off"}}, "the store of machine 'c1': tls: expected an object"),
    ({"node": {}}, "the node of machine 'n1': peer_interfaces: is required with `data_path: "
     "direct`: add `peer_interfaces: NAME` and `tenant_interfaces: NAME`"),
    ({"node": {"egress_check_addresses": "192.0.2.254"}},
     "egress_check_addresses: was replaced: delete it, add `peer_interfaces`"),
    ({"frontend": {}}, "the frontend of machine 'e1': peer_interfaces: is required")])
def test_field_that_a_role_would_refuse_is_refused_at_once(tmp_path: Path, fields: Resource,
                                                           expected_error: str) -> None:
    result = generate_files(tmp_path, load_inventory() | fields)

    assert result.returncode == 1 and expected_error in result.stderr
    assert not (tmp_path / "out").exists()


@pytest.mark.parametrize("fields", [{"workers": 2}, {"node": {"workers": 2}}])
def test_field_of_a_role_that_the_machine_lacks_is_refused(tmp_path: Path,
                                                           fields: Resource) -> None:
    inventory = load_inventory()
    inventory["machines"][0] |= fields

    assert f"machines[0].{min(fields)}: unknown field" in generate_files(tmp_path, inventory).stderr


@pytest.mark.parametrize("addressing, frontend_count, path_name, expected_condition", [
    ("local", 1, "relay", None),
    ("local", 2, "relay", "several machines in a group"),
    ("local", 1, "direct", "`data_path: direct`"),
    ("keepalived", 1, "relay", "keepalived"),
    ("load_balancer", 1, "relay", "BGP or a load balancer")])
def test_responders_are_required_where_traffic_can_move(
        tmp_path: Path, addressing: str, frontend_count: int, path_name: str,
        expected_condition: str | None) -> None:
    inventory = load_inventory()
    inventory["data_path"] = path_name
    group = {"gateway_address": "192.0.2.1", "vxlan_address": "198.51.100.1",
             "addressing": addressing}
    inventory["frontend_groups"] = [group]
    del inventory["machines"][3 + frontend_count:5]

    result = generate_files(tmp_path, inventory)

    assert result.returncode == (1 if expected_condition else 0)
    assert not expected_condition or (
        f"peer_responders: is required with {expected_condition}: add `peer_responders: "
        in result.stderr)
    group |= {"peer_responders": "None", "tenant_responders": "198.18.0.10, 198.18.0.11:7"}
    generate_files(tmp_path, inventory).check_returncode()


def test_direct_nodes_need_responders_behind_a_relay_frontend(tmp_path: Path) -> None:
    inventory = load_inventory()
    inventory["frontend_groups"] = [{"gateway_address": "192.0.2.1", "vxlan_address": "192.0.2.1"}]
    del inventory["machines"][4]
    inventory["machines"][3]["data_path"] = "relay"

    assert "is required with nodes on the direct path" in generate_files(tmp_path, inventory).stderr


def test_manual_edit_is_not_discarded(tmp_path: Path) -> None:
    inventory = load_inventory()
    generate_files(tmp_path, inventory).check_returncode()
    edit_role_file(tmp_path, "c3", "controller", AUTOSCALER)
    expected_files = read_output_files(tmp_path)
    inventory["machines"].append({"name": "c4", "address": "10.0.0.14", "roles": "controller"})

    result = generate_files(tmp_path, inventory)

    assert result.returncode == 1 and "pool.max_nodes, pool.scale_in_delay, prov" in result.stderr
    assert read_output_files(tmp_path) == expected_files
    inventory |= {"max_nodes": 9, "scale_in_delay": "5min",
                  "controller": {"provisioner": PROVISIONER}}
    generate_files(tmp_path, inventory).check_returncode()

    edit_role_file(tmp_path, "n1", "node", {"workers": 1})
    assert "gives it: workers;" in generate_files(tmp_path, inventory).stderr
    generate_files(tmp_path, inventory, "--overwrite").check_returncode()
    assert read_role_file(tmp_path, "n1", "node")["workers"] == 2


@pytest.mark.parametrize("role, field", [("store", "members"), ("controller", "controllers"),
                                         ("controller", "store_endpoints")])
def test_manual_edit_of_an_endpoint_list_is_not_discarded(tmp_path: Path, role: str,
                                                          field: str) -> None:
    generate_files(tmp_path, load_inventory()).check_returncode()
    endpoints = yaml.safe_dump(read_role_file(tmp_path, "c1", role)[field])
    edit_role_file(tmp_path, "c1", role,
                   {field: yaml.safe_load(endpoints.replace("10.0.0.12", "10.9.0.12"))})

    assert f"gives it: {field};" in generate_files(tmp_path, load_inventory()).stderr
    assert "10.9.0.12" in get_role_path(tmp_path, "c1", role).read_text()


def test_manual_deletion_is_not_discarded(tmp_path: Path) -> None:
    generate_files(tmp_path, load_inventory()).check_returncode()
    path = get_role_path(tmp_path, "n1", "node")
    path.write_text(re.sub("metrics_endpoint:.*\n", "", path.read_text()))

    assert "gives it: metrics_endpoint;" in generate_files(tmp_path, load_inventory()).stderr
    assert "metrics_endpoint" not in path.read_text()


def test_machine_keeps_no_file_of_a_former_role(tmp_path: Path) -> None:
    def list_paths(directory: Path) -> set[Path]:
        return {path.relative_to(directory) for path in read_output_files(directory)}

    inventory, expected_directory = load_inventory(), tmp_path / "expected"
    generate_files(tmp_path, inventory).check_returncode()
    inventory["machines"][0]["roles"] = "node"
    inventory["machines"][-1]["roles"] = ["store", "controller"]
    expected_directory.mkdir()
    generate_files(expected_directory, inventory).check_returncode()
    edit_role_file(tmp_path, "c1", "controller", AUTOSCALER)
    assert "--overwrite" in generate_files(tmp_path, inventory).stderr

    generate_files(tmp_path, inventory, "--overwrite").check_returncode()

    assert list_paths(tmp_path) == list_paths(expected_directory)


def test_secrets_of_a_former_role_are_removed_without_its_role_file(tmp_path: Path) -> None:
    inventory = load_inventory()
    generate_files(tmp_path, inventory).check_returncode()
    inventory["machines"][0]["roles"] = "node"
    inventory["machines"][-1]["roles"] = ["store", "controller"]
    for role in ("store", "controller"):
        get_role_path(tmp_path, "c1", role).unlink()

    generate_files(tmp_path, inventory).check_returncode()

    def list_credentials(machine: str) -> set[str]:
        directory = get_role_path(tmp_path, machine, "node").parents[1] / "credentials"
        return {path.name for path in directory.iterdir()}

    assert list_credentials("c1") == list_credentials("n1")


def test_operators_own_file_with_the_name_of_a_credential_stays(tmp_path: Path) -> None:
    generate_files(tmp_path, load_inventory()).check_returncode()
    path = get_role_path(tmp_path, "n1", "node").parents[1] / "credentials" / "api-token"
    path.write_text("a token for a shutdown script")

    generate_files(tmp_path, load_inventory()).check_returncode()

    assert path.exists()


def test_default_values_in_a_role_file_are_not_edits(tmp_path: Path) -> None:
    inventory = load_inventory()
    del inventory["mtu"]
    generate_files(tmp_path, inventory).check_returncode()
    edit_role_file(tmp_path, "e1", "frontend", {"mtu": 1500, "raw_esp": False})

    generate_files(tmp_path, inventory).check_returncode()


def test_return_to_the_relay_revokes_the_privileges(tmp_path: Path) -> None:
    def count_privileged_units() -> int:
        return sum("CAP_" in path.read_text() for path in tmp_path.glob("out/**/systemd/*/*"))

    generate_files(tmp_path, load_inventory()).check_returncode()
    assert count_privileged_units() == 8
    generate_files(tmp_path, load_inventory() | {"data_path": "relay"}).check_returncode()
    assert count_privileged_units() == 0


def test_end_of_bgp_addressing_removes_only_generated_bird_files(tmp_path: Path) -> None:
    inventory = load_inventory()
    generate_files(tmp_path, inventory).check_returncode()
    own_path, *generated_paths = tmp_path.glob("out/machines/*/bird.conf")
    assert generated_paths
    own_path.write_text("router id 192.0.2.9;\n")
    inventory["frontend_groups"][0]["addressing"] = "local"
    for section in (*inventory["frontend_groups"], *inventory["machines"]):
        section.pop("bgp", None)

    generate_files(tmp_path, inventory).check_returncode()

    assert list(tmp_path.glob("out/machines/*/bird.conf")) == [own_path]


@pytest.mark.parametrize("group_fields, machine_fields, expected_error", [
    ({"addressing": "local"}, {}, "frontend_groups[0].bgp: needs a group with `addressing: bgp`"),
    ({"bgp": {"local_as": 1}}, {"router_as": 2}, "machines[3].bgp: needs peer_routers"),
    ({}, {"tenant_routers": "fd00::1"}, "machines[3].bgp.tenant_routers: expected the IP version")])
def test_invalid_bgp_section_is_refused(tmp_path: Path, group_fields: Resource,
                                        machine_fields: Resource, expected_error: str) -> None:
    inventory = load_inventory()
    inventory["frontend_groups"][0] |= group_fields
    inventory["machines"][3]["bgp"] = machine_fields

    assert expected_error in generate_files(tmp_path, inventory).stderr


def test_local_cluster_of_release_0_2_0_keeps_its_settings(new_cluster: Cluster) -> None:
    new_cluster.run_json("cluster up", nodes=1, controllers=1, frontends=1)
    new_cluster.run_json("cluster up", workers=1, batch_interval="0.2 ms")  # The defaults.
    new_cluster.run_json("cluster down")
    path = new_cluster.state_directory / "cluster.json"
    path.write_text(json.dumps(json.loads(path.read_text()) | {"version": 1, "options": {
        "nodes": 1, "controllers": 1, "frontends": 1, "nodes_per_failure_domain": 1, "workers": 2,
        "mtu": 9000, "edge": "sockets", "raw_esp": False, "node_start_delay": "0ns",
        "batch_interval": "50000ns", "node_batch_interval": "60000ns", "ledger_hedging": True,
        "pool": {"placement": "commitments", "max_nodes": "0", "min_nodes": "4"}}}))

    new_cluster.run_json("cluster up")

    node = new_cluster.read_role_config("node")
    assert (node["workers"], node["batch_interval"]) == (2, "60 us")
    assert new_cluster.read_role_config("frontend")["batch_interval"] == "50 us"
    assert new_cluster.read_role_config("controller")["pool"]["placement"] == "commitments"
