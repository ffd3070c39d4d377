"""Devices return after a restore or repair that discards their SAs, and the cluster shows it."""

import contextlib
import shutil
from pathlib import Path

import pytest

from harness.cluster import Cluster, fetch_page
from harness.loopback_site import LoopbackSite
from harness.office import Office, OfficeSite
from harness.process import wait_until
from harness.store import (STORE_MEMBERS, kill_processes, reconnect_in_new_generation,
                           wait_for_new_generation)

METRIC_NAME = "ipsecgw_controller_reconnecting_tunnels"


def wait_until_ready(cluster: Cluster) -> None:
    wait_until(lambda: bool(cluster.run_json("cluster show")["is_ready"]), "the cluster is ready")


@pytest.mark.interop
@pytest.mark.parametrize("recovery", ["restore", "repair"])
def test_strongswan_returns_without_its_liveness_check(
        tmp_path: Path, resources: contextlib.ExitStack, recovery: str) -> None:
    site = OfficeSite(tmp_path, resources)
    cluster, office = site.cluster, Office(site, resources)
    office.connect_device()  # It has no timers, so only the gateway can end the outage.
    cluster.run_json(f"store backup {tmp_path}/backup")

    if recovery == "restore":
        cluster.run_json(f"store restore {tmp_path}/backup --replace", revive="all")
    else:
        kill_processes(cluster, *STORE_MEMBERS[1:])
        for name in STORE_MEMBERS[1:]:
            shutil.rmtree(cluster.state_directory / "data" / name)
        cluster.run_json("store repair", lost=",".join(STORE_MEMBERS[1:]))
    wait_for_new_generation(cluster)

    office.wait_for_paths()
    wait_until(lambda: len(office.device.list_sa_ids("ESTABLISHED")) == 1, "the old SA is gone")
    office.replace_sa("INSTALLED", "--child-id")
    office.wait_for_paths()
    wait_until_ready(cluster)


def test_waiting_tunnel_shows_in_readiness_metric_and_event(new_cluster: Cluster,
                                                            tmp_path: Path) -> None:
    def list_metric_lines() -> list[str]:
        return fetch_page(new_cluster.list_processes()["controller-1"], "/metrics")[1].splitlines()

    new_cluster.run_json("cluster up", nodes=2, controllers=1, frontends=1)
    with LoopbackSite(new_cluster) as site:  # Its device answers no handshake.
        new_cluster.run_json(f"store backup {tmp_path}/backup")

        new_cluster.run_json(f"store restore {tmp_path}/backup --replace", revive="all")

        wait_for_new_generation(new_cluster)
        status = new_cluster.run_json("cluster show")
        assert not status["is_ready"]
        assert "1 of 1 tunnels wait to reconnect" in " ".join(status["unready_reasons"])
        assert f"{METRIC_NAME} 1" in list_metric_lines()
        assert "restore or repair" in new_cluster.run_json(
            f"tunnel events {site.tunnel_name}")["advice"]

        reconnect_in_new_generation(new_cluster, site)
        wait_until_ready(new_cluster)
        assert f"{METRIC_NAME} 0" in list_metric_lines()
