"""A deployment from `cluster generate`, and ipsecgw-load in several parts against it."""

import json
import shutil
import signal
import time
from collections.abc import Iterator
from pathlib import Path

import pytest

from harness.cluster import IPSECGW, Resource
from harness.deployment import RUN_TIMEOUT_SECONDS, Deployment, manage_deployment
from harness.pki import create_authority
from harness.process import BINARY_DIRECTORY, wait_until
from harness.timing import Timing

IPSECGW_LOAD = BINARY_DIRECTORY / "ipsecgw-load"
CERTIFICATE_LIFETIME_SECONDS = 10 * 365.2425 * 24 * 3600
MACHINES: list[Resource] = [
    {"name": "a", "address": "127.0.1.1", "roles": ["store", "controller", "node"]},
    {"name": "b", "address": "127.0.1.2", "roles": ["frontend", "node"], "frontend_group": "edge"},
    {"name": "c", "address": "127.0.1.3", "roles": ["frontend", "node"], "frontend_group": "edge"},
    {"name": "d", "address": "127.0.1.4", "roles": "node"},
    {"name": "e", "address": "127.0.1.5", "roles": "node"},
]
SCENARIO = """
duration: 3s
groups: [{name: a, count: 41, committed_rate: 1M, traffic: {packet_rate: 400}}]
events:
  - {at: 1s, action: drain, process: node-d}
  - {after: drain, delay: 1500ms, name: node, action: expect_fault, node: node-e,
     watch: "127.0.1.5:7420"}
  - {after: node, action: replay, select: previous}
  - {after: node, delay: 3s, name: frontend, action: expect_fault, watch: "127.0.1.3:7410"}
minimums: {tunnel_count: 41, move_count: 1, failed_over_tunnel_count: 1, replayed_packet_count: 1}
"""


@pytest.fixture
def deployment(tmp_path: Path) -> Iterator[Deployment]:
    with manage_deployment(tmp_path) as managed_deployment:
        yield managed_deployment


def wait_for_parts(deployment: Deployment, message: str) -> None:
    logs = list(deployment.directory.glob("part-*.log"))
    wait_until(lambda: all(message in log.read_text() for log in logs), message)


def test_parts_measure_external_faults_behind_a_load_balancer(deployment: Deployment,
                                                              timing: Timing) -> None:
    directory = deployment.directory
    scenario = directory / "scenario.yaml"
    scenario.write_text(SCENARIO)
    deployment.generate_files(MACHINES).check_returncode()
    deployment.start_roles()
    parts = [deployment.start_process(
        f"part-{number}", IPSECGW_LOAD, "run", scenario, *deployment.api_options, "--seed", 1,
        "--part", f"{number}/2", "--address", f"127.0.2.{number}", "--frontend-group", "edge",
        "--next-hop", "127.0.1.2:7410,127.0.1.3:7410", "--record", directory / f"{number}.record",
        "--report", directory / f"{number}.json") for number in (1, 2)]

    wait_for_parts(deployment, "node: expecting the fault")
    deployment.namespace.drop_outgoing_packets("ip saddr 127.0.1.5")
    wait_for_parts(deployment, "frontend: expecting the fault")
    deployment.processes["frontend-c"].send_signal(signal.SIGKILL)
    for part in parts:
        part.wait(RUN_TIMEOUT_SECONDS)
    result = deployment.run_command(IPSECGW_LOAD, "merge", scenario, "2.record", "1.record",
                                    "--report", "merged.json", *timing.get_arguments())

    assert result.returncode == 0, result.stdout + result.stderr
    merged, *reports = (json.loads((directory / f"{name}.json").read_text())
                        for name in ("merged", 1, 2))
    for field in ("tunnel_count", "delivered_packet_count", "failed_over_tunnel_count"):
        assert merged[field] == sum(report[field] for report in reports)
    for index in (0, 1):
        outage_ms = merged["faults"][index]["outage_ms"]
        assert outage_ms == max(report["faults"][index]["outage_ms"] for report in reports) > 0
    assert (merged["max_node_count"], merged["min_node_count"]) == (5, 3)

    for records in (["1.record"], ["1.record", "1.record"], ["1.record", "2.json"]):
        assert deployment.run_command(IPSECGW_LOAD, "merge", scenario, *records).returncode == 2


def test_process_event_is_refused_for_a_deployed_cluster(deployment: Deployment) -> None:
    deployment.generate_files(MACHINES).check_returncode()
    (deployment.directory / "scenario.yaml").write_text(SCENARIO.replace("drain", "kill"))

    result = deployment.run_command(IPSECGW_LOAD, "run", "scenario.yaml", *deployment.api_options,
                                    "--address", "127.0.2.1")

    assert result.returncode == 2
    assert "events[0]: needs a local cluster" in result.stderr


def test_added_node_gets_only_its_own_credentials_and_changes_no_others(
        deployment: Deployment) -> None:
    deployment.generate_files(MACHINES[:-1]).check_returncode()
    files = deployment.read_files()

    deployment.generate_files(MACHINES).check_returncode()

    changed_files = deployment.read_files().items() - files.items()
    assert sorted(path.name for path, _ in changed_files) == [
        "50-inventory.conf", "ca.pem", "node.key", "node.pem", "node.yaml"]


@pytest.mark.parametrize("overrides, expected_error", [
    ({"name": "A"}, "machines[5].name: another machine has it"),
    ({"name": "../f"}, "machines[5].name: "),
    ({"address": "127.0.1.1"}, "machines[5].address: another machine has it"),
    ({"failure_domain": "rack 1"}, "machines[5].failure_domain: expected 1 to 253 letters"),
    ({"rack": "rack-1"}, "machines[5].rack: requires zone"),
    ({"failure_domain": "rack-1", "zone": "a"}, "machines[5].failure_domain: conflicts with zone"),
    ({"roles": ["node", "Node"]}, "machines[5].roles: has a role twice"),
    ({"roles": "frontend"}, "machines[5].frontend_group: frontend_groups has no 'default'"),
])
def test_invalid_inventory_changes_nothing(deployment: Deployment, overrides: Resource,
                                           expected_error: str) -> None:
    deployment.generate_files(MACHINES).check_returncode()
    files = deployment.read_files()
    machine = {"name": "f", "address": "127.0.1.6", "roles": "node"} | overrides

    result = deployment.generate_files([*MACHINES, machine])

    assert result.returncode != 0
    assert expected_error in result.stderr
    assert deployment.read_files() == files


def test_steps_of_replacing_the_authorities_cannot_be_skipped(deployment: Deployment) -> None:
    deployment.generate_files(MACHINES).check_returncode()
    deployment.run_json("credentials", "add-authorities", "--state-dir", "out")
    files = deployment.read_files()
    machine = {"name": "f", "address": "127.0.1.6", "roles": "controller"}

    for result in (deployment.generate_files([*MACHINES, machine]), deployment.run_command(
            IPSECGW, "credentials", "remove-old-authorities", "--state-dir", "out")):
        assert result.returncode == 1
        assert "controller.pem is from an old authority" in result.stderr
    assert deployment.read_files() == files


def test_renewed_certificates_outlast_the_former_expiry(deployment: Deployment) -> None:
    def verify_certificate(authority: Path, certificate: Path, wall_time: float) -> bool:
        return deployment.run_command("openssl", "verify", "-attime", int(wall_time),
                                      "-CAfile", authority, certificate).returncode == 0

    deployment.generate_files(MACHINES).check_returncode()
    new, old = deployment.directory / "out/credentials", deployment.directory / "old"
    shutil.copytree(new, old)
    former_expiry_time = time.time() + CERTIFICATE_LIFETIME_SECONDS + 1
    time.sleep(3)  # Certificates have whole seconds.

    deployment.run_json("credentials", "renew-certificates", "--state-dir", "out")

    for authority, name in (("ca.pem", "node.pem"), ("store-ca.pem", "store.pem"),
                            ("api-ca.pem", "api.pem")):
        assert not verify_certificate(old / authority, new / name, former_expiry_time)
        assert verify_certificate(new / authority, new / name, former_expiry_time)
        # Processes restart one at a time.
        assert verify_certificate(old / authority, new / name, time.time())
        assert verify_certificate(new / authority, old / name, time.time())


def test_renewal_keeps_an_authority_of_the_operator(deployment: Deployment) -> None:
    deployment.generate_files(MACHINES).check_returncode()
    root = create_authority("root")
    intermediate = create_authority("intermediate", root)
    expected_text = root.encode_certificate() + intermediate.encode_certificate()
    path = deployment.directory / "out/credentials/api-ca.pem"
    path.write_text(expected_text)
    path.with_suffix(".key").write_text(intermediate.encode_key())

    deployment.run_json("credentials", "renew-certificates", "--state-dir", "out")

    assert path.read_text() == expected_text
    deployment.run_command("openssl", "verify", "-CAfile", path,
                           path.with_name("api.pem")).check_returncode()


def test_renewal_refuses_a_key_that_is_not_of_the_last_authority(deployment: Deployment) -> None:
    deployment.generate_files(MACHINES).check_returncode()
    with (deployment.directory / "out/credentials/api-ca.pem").open("a") as authorities:
        authorities.write(create_authority("root").encode_certificate())
    files = deployment.read_files()

    result = deployment.run_command(IPSECGW, "credentials", "renew-certificates",
                                    "--state-dir", "out")

    assert result.returncode == 1
    assert "api-ca.key is not the key of the last certificate in api-ca.pem" in result.stderr
    assert deployment.read_files() == files
