"""The upgrade from the real program of an earlier release, which stops the cluster."""

import contextlib
import time
from pathlib import Path

import pytest

from harness.cluster import IPSECGW, Cluster, fetch_page, manage_cluster
from harness.laptop import Laptop, RemoteEndpoint
from harness.office import Office
from harness.previous_release import (RELEASE_DIRECTORIES, PreviousReleaseSite,
                                      get_release_executable)
from harness.process import run_command, run_in_background, wait_until
from harness.store import kill_processes, list_tenant_names, read_log
from stored_data_writer import list_resources

pytestmark = [pytest.mark.acceptance, pytest.mark.parametrize("version", RELEASE_DIRECTORIES)]

RETURN_LIMIT_SECONDS = 30
SMALL_CLUSTER: dict[str, object] = {"nodes": 1, "frontends": 1, "controllers": 2}
PROTOCOL_REFUSALS = {"0.4.0": "protocol_version is 3",
                     "0.5.0": 'it runs release "0.6.0" with protocol_version 3'}
FORMAT_REFUSALS = {"0.4.0": "has format version 2, expected 1",
                   "0.5.0": "has a store format after 3; upgrade this process"}


def make_serve_command(cluster: Cluster, executable: Path, name: str) -> list[object]:
    return [executable, "serve", name.split("-")[0], "--config",
            cluster.state_directory / "config" / f"{name}.yaml"]


def fetch_page_status(process: dict[str, object]) -> int:
    with contextlib.suppress(OSError):  # It restarts after the migration.
        return fetch_page(process, "/readyz")[0]
    return 0


@pytest.mark.parametrize("is_killed", [False, True], ids=["stopped", "killed"])
def test_strongswan_returns_by_itself_with_its_ike_sa(
        tmp_path: Path, resources: contextlib.ExitStack, data_path: str,
        is_killed: bool, version: str) -> None:
    site = PreviousReleaseSite(tmp_path, resources, get_release_executable(version),
                               data_path=data_path)
    cluster = site.cluster
    office = Office(site, resources, remote_prefix="10.1.0.0/25")
    office.connect_device()  # It has no timer, so only the gateway can replace its child SA.
    ike_sa_ids = office.device.list_sa_ids("ESTABLISHED")
    tenants = list_resources(cluster)["tenant"]
    cluster.run_json(f"store backup {tmp_path}/backup")
    if is_killed:
        kill_processes(cluster, *cluster.list_processes())
    cluster.run_json("cluster down")

    start_time = time.monotonic()
    site.use_executable(IPSECGW)
    cluster.run_json("cluster up")
    office.wait_for_paths()

    return_seconds = time.monotonic() - start_time
    print(f"{return_seconds=:.1f}")
    assert return_seconds < RETURN_LIMIT_SECONDS
    assert office.device.list_sa_ids("ESTABLISHED") == ike_sa_ids
    assert tenants[0].items() <= list_resources(cluster)["tenant"][0].items()
    for _ in office.iterate_placements():
        office.wait_for_paths()
    cluster.run_json("tenant update acme", max_tunnels=7)
    cluster.run_json(f"store restore {tmp_path}/backup")
    cluster.run_json("cluster up")
    assert tenants[0].items() <= list_resources(cluster)["tenant"][0].items()


def test_laptop_returns_by_itself_with_its_session(tmp_path: Path, version: str,
                                                   resources: contextlib.ExitStack) -> None:
    site = PreviousReleaseSite(tmp_path, resources, get_release_executable(version))
    laptop = Laptop(RemoteEndpoint(site, resources), "password")
    # As in the user's device-config.
    session = laptop.sign_in(child_settings="dpd_action = restart")
    site.cluster.run_json("cluster down")

    start_time = time.monotonic()
    site.use_executable(IPSECGW)
    site.cluster.run_json("cluster up")

    assert laptop.wait_for_session()["addresses"] == session["addresses"]
    return_seconds = time.monotonic() - start_time
    print(f"{return_seconds=:.1f}")
    assert return_seconds < RETURN_LIMIT_SECONDS


def test_new_processes_wait_while_the_previous_release_runs(tmp_path: Path, version: str) -> None:
    executable = get_release_executable(version)
    with (manage_cluster(tmp_path / "cluster", executable=executable) as cluster,
          contextlib.ExitStack() as processes):
        cluster.run_json("cluster up", **SMALL_CLUSTER)
        controller = cluster.list_processes()["controller-2"]
        kill_processes(cluster, "controller-2", "node-1")
        for name, message in [("controller-2", "stop every process of that release"),
                              ("node-1", f'it runs release "{version}"')]:
            log_path = tmp_path / f"{name}.log"
            processes.enter_context(
                run_in_background(make_serve_command(cluster, IPSECGW, name), log_path))
            wait_until(lambda: message in log_path.read_text(), f"{name} names the cause")

        assert "runs a release before" in fetch_page(controller, "/readyz")[1]
        wait_until(lambda: PROTOCOL_REFUSALS[version] in read_log(cluster, "controller-1"),
                   "the previous release refuses the node")
        wait_until(lambda: cluster.try_command("tenant create acme"), "the old cluster still works")

        kill_processes(cluster, "controller-1")
        wait_until(lambda: fetch_page_status(controller) == 200, "the new controller has started")
        assert list_tenant_names(cluster) == {"acme"}


def test_previous_release_refuses_a_migrated_store(tmp_path: Path, version: str) -> None:
    executable = get_release_executable(version)
    with manage_cluster(tmp_path / "cluster", executable=executable) as cluster:
        cluster.run_json("cluster up", **SMALL_CLUSTER)
        cluster.run_json("cluster down")
        old_config = (cluster.state_directory / "config/controller-1.yaml").read_text()
        cluster.set_executable(IPSECGW)
        cluster.run_json("cluster up")
        kill_processes(cluster, "controller-1")
        (cluster.state_directory / "config/controller-1.yaml").write_text(old_config)

        result = run_command(make_serve_command(cluster, executable, "controller-1"),
                             check=False)

        assert result.returncode == 1
        assert FORMAT_REFUSALS[version] in result.stderr
