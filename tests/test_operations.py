"""The procedures of docs/operations.md, each on a deployment that is under checked load."""

import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest

from harness.cluster import IPSECGW, Resource
from harness.deployment import Deployment, manage_deployment
from harness.procedures import (ROLES, restart_in_turn, retire_process, run_store_command,
                                run_under_load)
from harness.process import wait_until
from harness.timing import Timing


def make_machine(number: int, *roles: str) -> Resource:
    group = {"frontend_group": "edge"} if "frontend" in roles else {}
    return {"name": f"m{number}", "address": f"127.0.1.{number}", "roles": list(roles), **group}


MACHINES = [*(make_machine(number, "store", "controller", "node") for number in (1, 2, 3)),
            *(make_machine(number, "frontend", "node") for number in (4, 5))]


@pytest.fixture
def deployment(tmp_path: Path) -> Iterator[Deployment]:
    with manage_deployment(tmp_path) as managed_deployment:
        managed_deployment.generate_files(MACHINES).check_returncode()
        managed_deployment.start_roles()
        yield managed_deployment


def change_credentials(deployment: Deployment, step: str, *roles: str) -> None:
    deployment.run_json("credentials", step, "--state-dir", "out")
    deployment.generate_files(MACHINES).check_returncode()
    restart_in_turn(deployment, *roles)


def test_each_role_is_added_and_replaced(deployment: Deployment, timing: Timing) -> None:
    added_machines = [make_machine(6, "store", "controller", "node"),
                      make_machine(7, "frontend", "node")]
    with run_under_load(deployment, timing):
        deployment.generate_files(MACHINES + added_machines).check_returncode()
        for name in ("store-m6", "controller-m6", "node-m6", "frontend-m7", "node-m7"):
            deployment.start_role(name)
        restart_in_turn(deployment, "controller", "store", "frontend", "node")

        for name in ("node-m3", "node-m5", "frontend-m5", "controller-m3", "store-m3"):
            retire_process(deployment, name)
        wait_until(lambda: deployment.read_api("cluster", "forget", "frontend-m5"),
                   "the stopped front end is forgotten")
        run_store_command(deployment, "remove-member", "store-m3")
        deployment.generate_files([*MACHINES[:2], MACHINES[3], *added_machines]).check_returncode()
        # With store-m3 still a member, the restart of another would end the quorum.
        restart_in_turn(deployment, "controller", "store")


def test_authorities_and_certificates_are_rotated(deployment: Deployment, timing: Timing) -> None:
    credentials = deployment.directory / "out/credentials"
    old_files = {path.name: path.read_text() for path in credentials.glob("*.*")}
    change_credentials(deployment, "add-authorities")  # The load is an API client, and needs them.
    with run_under_load(deployment, timing):
        restart_in_turn(deployment, *ROLES)
        change_credentials(deployment, "renew-certificates", *ROLES)
        change_credentials(deployment, "remove-old-authorities", *ROLES)
    change_credentials(deployment, "renew-api-token", "controller")

    distributed_paths = list(deployment.directory.glob("out/machines/*/credentials/*.*"))
    assert {path.name for path in distributed_paths} == old_files.keys() - {
        "ca.key", "store-ca.key", "api-ca.key", "api-ca.pem"}
    assert not any(old_files[path.name] in path.read_text() for path in distributed_paths)


def test_master_key_is_rotated(deployment: Deployment, timing: Timing) -> None:
    def run_with_controller_file(*arguments: str) -> subprocess.CompletedProcess[str]:
        return deployment.run_command(IPSECGW, "store", *arguments,
                                      "--config", deployment.get_config_path("controller-m1"))

    with run_under_load(deployment, timing):
        run_store_command(deployment, "backup", "old.backup")
        change_credentials(deployment, "add-master-key")
        assert "3 of 3 running controllers lack" in run_with_controller_file("rotate-key").stderr

        restart_in_turn(deployment, "controller")
        assert run_store_command(deployment, "rotate-key")["rewritten_record_count"] > 40
        change_credentials(deployment, "remove-old-master-keys", "controller")
        assert run_store_command(deployment, "rotate-key")["rewritten_record_count"] == 0
        restart_in_turn(deployment, "node")  # Those that never had the old key join the others.

    assert "the key differs" in run_with_controller_file("restore", "old.backup").stderr
