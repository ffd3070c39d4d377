"""The upgrade of an earlier release's example deployment, by the steps of the manual."""

import contextlib
import time
from pathlib import Path

import pytest
import yaml

from harness.cluster import (CLOUD_HOST, FRONTEND_CAPACITY, IPSECGW, ROUTER_MAC, format_options,
                             make_network_options, make_tunnel_options)
from harness.namespace import NetworkNamespace
from harness.office import get_prefix, probe_path
from harness.previous_release import RELEASE_DIRECTORIES, get_release_executable
from harness.procedures import ROLES, run_store_command, wait_until_healthy
from harness.process import wait_until
from harness.routed_deployment import RoutedDeployment, make_machine
from harness.strongswan import run_strongswan

pytestmark = pytest.mark.acceptance

RETURN_LIMIT_SECONDS = 30
OFFICE_COUNT = 3
VTEP_ADDRESS = "198.18.0.50"
MACHINES = [*(make_machine(number, "store", "controller", "node") for number in (1, 2, 3)),
            make_machine(4, "frontend"), make_machine(5, "frontend", "node")]


def run_api(deployment: RoutedDeployment, command: str, **options: object) -> str:
    result = deployment.run_command(deployment.executable, *command.split(),
                                    *format_options(options), *deployment.api_options)
    assert result.returncode == 0, f"{command}: {result.stderr}"
    return result.stdout


def add_outside_host(deployment: RoutedDeployment, number: int) -> NetworkNamespace:
    """Return a namespace with the address 100.65.NUMBER.2, beyond the deployment's router."""
    host = deployment.stack.enter_context(contextlib.closing(NetworkNamespace()))
    interface = f"host{number}"
    host.add_link(interface, f"100.65.{number}.2", deployment.namespace, f"100.65.{number}.1")
    host.disable_offloads(interface)
    host.run_commands(f"ip route add default via 100.65.{number}.1")
    return host


def create_cloud(deployment: RoutedDeployment) -> NetworkNamespace:
    run_api(deployment, "tenant create acme")
    run_api(deployment, "network create acme/prod", **make_network_options(vtep=VTEP_ADDRESS))
    cloud = add_outside_host(deployment, OFFICE_COUNT)
    deployment.namespace.run_commands(f"ip route add {VTEP_ADDRESS} via 100.65.{OFFICE_COUNT}.2")
    cloud.run_commands(f"ip address add {VTEP_ADDRESS} dev lo",
                       f"ip link add vxlan0 address {ROUTER_MAC} mtu 1400 type vxlan id 100 "
                       f"local {VTEP_ADDRESS} remote 198.51.100.1 dstport 4789")
    cloud.configure_interface("vxlan0", CLOUD_HOST)
    cloud.run_commands("ip route add 10.1.0.0/16 dev vxlan0")
    return cloud


class ConnectedOffice:
    """A tunnel, and a strongSwan with its unchanged device configuration."""

    def __init__(self, deployment: RoutedDeployment, cloud: NetworkNamespace, number: int) -> None:
        self.tunnel = f"acme/office-{number}"
        self._cloud, self._host = cloud, f"10.1.{number}.1"
        self._namespace = add_outside_host(deployment, number)
        self._namespace.run_commands(f"ip address add {self._host} dev lo")
        run_api(deployment, f"tunnel create {self.tunnel}", **make_tunnel_options(
            peer_id=f"office-{number}.example", remote_prefix=get_prefix(self._host)))
        config = run_api(deployment, f"tunnel device-config {self.tunnel}", device="strongswan")
        directory = deployment.directory / f"office-{number}"
        directory.mkdir()
        self.device = deployment.stack.enter_context(
            run_strongswan(self._namespace, config, directory))

    def probe_paths(self) -> bool:
        return (probe_path(self._namespace, self._host, self._cloud, CLOUD_HOST)
                and probe_path(self._cloud, CLOUD_HOST, self._namespace, self._host))


def wait_for_offices(offices: list[ConnectedOffice]) -> None:
    for office in offices:
        wait_until(office.probe_paths, f"{office.tunnel} carries packets both ways")


@pytest.mark.parametrize("version", RELEASE_DIRECTORIES)
def test_devices_return_after_the_upgrade(tmp_path: Path, resources: contextlib.ExitStack,
                                          data_path: str, version: str) -> None:
    deployment = RoutedDeployment(tmp_path, resources, machine_count=len(MACHINES),
                                  data_path=data_path, workers=1)
    new_inventory = deployment.inventory_fields
    if version == "0.4.0":  # Later releases read the present example.
        old_inventory = yaml.safe_load(
            (RELEASE_DIRECTORIES[version] / "packaging/examples/inventory.yaml").read_text())
        old_inventory["frontend"]["capacity"] = FRONTEND_CAPACITY
        deployment.inventory_fields = old_inventory | {"data_path": data_path, "workers": 1}
    deployment.executable = get_release_executable(version)
    deployment.generate_files(MACHINES).check_returncode()
    deployment.start_roles()
    cloud = create_cloud(deployment)
    offices = [ConnectedOffice(deployment, cloud, number) for number in range(OFFICE_COUNT)]
    wait_for_offices(offices)
    ike_sa_ids = [office.device.list_sa_ids("ESTABLISHED") for office in offices]

    run_store_command(deployment, "backup", "before-upgrade.backup")
    deployment.executable = IPSECGW
    if version == "0.4.0":
        assert "egress_check_addresses" in deployment.generate_files(MACHINES).stderr
    deployment.inventory_fields = new_inventory
    deployment.generate_files(MACHINES).check_returncode()
    wait_for_offices(offices)
    names = {role: deployment.list_names(role) for role in ROLES}
    for role in ("controller", "frontend", "node", "store"):
        for name in names[role]:
            deployment.stop_role(name)
    start_time = time.monotonic()
    for role in ROLES:
        for name in names[role]:
            deployment.start_role(name)
    wait_for_offices(offices)

    return_seconds = time.monotonic() - start_time
    print(f"{return_seconds=:.1f}")
    assert return_seconds < RETURN_LIMIT_SECONDS
    assert [office.device.list_sa_ids("ESTABLISHED") for office in offices] == ike_sa_ids
    wait_until_healthy(deployment)
    run_store_command(deployment, "backup", "after-upgrade.backup")

    run_api(deployment, f"tunnel move {offices[0].tunnel}")
    wait_for_offices(offices)
    deployment.processes[deployment.read_api("tunnel", "show", offices[0].tunnel)["node"]].kill()
    wait_for_offices(offices)
    assert [office.device.list_sa_ids("ESTABLISHED") for office in offices] == ike_sa_ids
