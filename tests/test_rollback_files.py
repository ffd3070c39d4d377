"""The role files of a rollback, which the previous release must accept."""

import contextlib
from pathlib import Path

import pytest

from harness.procedures import PREVIOUS_IPSECGW
from harness.routed_deployment import RoutedDeployment, make_machine


@pytest.mark.acceptance
def test_previous_release_starts_after_it_has_generated_the_files_again(tmp_path: Path) -> None:
    machines = [make_machine(number, "store", "controller", "frontend", "node")
                | {"failure_domain": f"rack-{number // 2}"} for number in (1, 2, 3)]
    with contextlib.ExitStack() as stack:
        deployment = RoutedDeployment(tmp_path, stack, len(machines))
        deployment.inventory_fields |= {
            "workers": 1, "max_nodes": 3,
            "controller": {"provisioner": {"start_command": ["true"], "stop_command": ["true"]}}}
        deployment.generate_files(machines).check_returncode()
        assert "peer_routers" in deployment.get_config_path("frontend-m1").read_text()
        assert "failure_domain_size" in deployment.get_config_path("controller-m1").read_text()
        credentials = {path: content for path, content in deployment.read_files().items()
                       if path.parent.name == "credentials"}

        deployment.executable = PREVIOUS_IPSECGW
        deployment.generate_files(machines).check_returncode()
        deployment.start_roles()

        assert credentials.items() <= deployment.read_files().items()
