"""Resetting and disabling a tunnel, and the connection log, with strongSwan."""

import contextlib
import signal
from pathlib import Path

import pytest

from harness.api import CheckedConnection
from harness.cluster import Cluster, Resource
from harness.laptop import Laptop, RemoteEndpoint
from harness.namespace_site import DEVICE_ADDRESS
from harness.office import CLOUD_HOSTS, OFFICE_HOSTS, RESPONDER_ONLY, Office, OfficeSite
from harness.process import wait_until

pytestmark = [pytest.mark.interop, pytest.mark.one_data_path]


def list_entries(cluster: Cluster, options: str = "") -> list[Resource]:
    entries: list[Resource] = cluster.run_json(f"log acme {options}")["entries"]
    return entries


def wait_for_entries(cluster: Cluster, options: str, count: int) -> list[Resource]:
    wait_until(lambda: len(list_entries(cluster, options)) >= count, f"the log has {count} entries")
    return list_entries(cluster, options)


def test_tunnel_is_reset_disabled_and_logged(office_site: OfficeSite,
                                             resources: contextlib.ExitStack) -> None:
    cluster = office_site.cluster
    office = Office(office_site, resources, "shop")
    office.connect_device("retransmit_timeout = 1\nretransmit_base = 1\nretransmit_tries = 60")

    for _ in range(2):
        old_id = max(office.device.list_sa_ids("ESTABLISHED"))
        cluster.run_json(f"tunnel reset {office.tunnel}")
        wait_until(lambda: min(office.device.list_sa_ids("ESTABLISHED"), default=0) > old_id,
                   "the device has connected anew")
        office.wait_for_paths()
    office.update_tunnel(disabled="true")
    assert "--disabled false" in office.wait_for_event("tunnel_disabled")["advice"]
    assert office.show_tunnel()["state"] == "down"
    assert not any(office.probe_paths(OFFICE_HOSTS[0], CLOUD_HOSTS[0]))
    office.update_tunnel(disabled="false")
    office.wait_for_paths()

    entries = wait_for_entries(cluster, "--name shop", 7)
    assert [(entry["kind"], entry["reason"]) for entry in entries] == [
        ("connected", None), ("disconnected", "the tunnel was reset"),
        ("connected", None), ("disconnected", "the tunnel was reset"),
        ("connected", None), ("disconnected", "the tunnel was disabled"), ("connected", None)]
    assert entries[0]["peer_endpoint"].startswith(DEVICE_ADDRESS)
    assert list_entries(cluster, "--name shop --limit 2") == entries[-2:]
    assert list_entries(cluster, "--name shop --all --limit 2") == entries[:2]
    for index, entry in enumerate(entries):
        later_entries = list_entries(cluster, f"--name shop --after {entry['cursor']}")
        assert later_entries == entries[index + 1:]
    assert "--name" in cluster.run_expecting_error(f"log acme --name {office.tunnel}")
    assert "without a cursor" in cluster.run_expecting_error("log acme --after 0-0-0")

    # The shard's next holder neither repeats the resets nor the entries.
    sa_ids = office.device.list_sa_ids("ESTABLISHED")
    for name in ("controller-1", "controller-2", "controller-3"):
        cluster.signal_process(name, signal.SIGKILL)
        cluster.run_json("cluster up")
    office.replace_sa("INSTALLED", "--child-id")
    assert office.device.list_sa_ids("ESTABLISHED") == sa_ids
    assert list_entries(cluster, "--name shop") == entries


def test_gateway_initiates_again_after_a_reset(office: Office) -> None:
    office.update_tunnel(peer_address=DEVICE_ADDRESS)
    office.connect_device(**RESPONDER_ONLY)
    [old_id] = office.device.list_sa_ids("ESTABLISHED")

    office.site.cluster.run_json(f"tunnel reset {office.tunnel}")

    wait_until(lambda: min(office.device.list_sa_ids("ESTABLISHED"), default=0) > old_id,
               "the gateway has connected anew")
    office.wait_for_paths()


def test_log_says_who_had_an_address_and_only_to_its_tenant(
        office_site: OfficeSite, tmp_path: Path, resources: contextlib.ExitStack) -> None:
    cluster = office_site.cluster
    laptop = Laptop(RemoteEndpoint(office_site, resources), "password")
    session = laptop.sign_in()
    laptop.daemon.run_swanctl("--terminate --ike acme-prod")

    entries = wait_for_entries(cluster, f"--address {laptop.get_address()}", 2)

    assert [(entry["kind"], entry["user"], entry["name"], entry["addresses"]) for entry in entries
            ] == [(kind, "alice", session["name"], session["addresses"])
                  for kind in ("connected", "disconnected")]
    assert entries[1]["reason"]
    assert list_entries(cluster, "--user ALICE") == entries
    cluster.run_json("tenant create globex")
    token_paths = {tenant: tmp_path / tenant for tenant in ("acme", "globex")}
    for tenant, path in token_paths.items():
        token = cluster.run_json(f"token create {tenant}/reader", read_only="true")["token"]
        path.write_text(token)
    assert list_entries(cluster, f"--user alice --token-file {token_paths['acme']}") == entries
    assert "does not exist" in cluster.run_expecting_error("log acme",
                                                           token_file=token_paths["globex"])
    assert cluster.run_json("log globex")["entries"] == []
    with office_site.gateway.enter_with_calling_thread():
        api = CheckedConnection(cluster)
        url = "/v1/tenants/acme/log?limit=1&user=alice"
        assert api.list_items(url) == entries
        assert api.list_items(f"{url}&order=newest") == entries[::-1]
