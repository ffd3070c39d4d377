"""Settings that are common on routers connect to a tunnel with default settings."""

import contextlib
import re
import time

import pytest

from harness.cluster import CLOUD_HOST, ROUTER_MAC
from harness.laptop import ADDRESS_POOL, ENDPOINT, Laptop, RemoteEndpoint
from harness.namespace_site import DEVICE_ADDRESS, GATEWAY_ADDRESS, VTEP_ADDRESS
from harness.office import (CLOUD_HOSTS, NO_RESTART, OFFICE_HOSTS, RESPONDER_ONLY, Office,
                            OfficeSite, get_prefix)
from harness.process import wait_until

pytestmark = [pytest.mark.interop, pytest.mark.one_data_path]

LONG_NAME = f"C=US, O={'o' * 60}, OU={'u' * 60}, L={'l' * 60}, CN={'n' * 60}"


def start_device_expecting(office: Office, remote_id: str, **settings: str) -> None:
    gateway_id = office.show_tunnel()["gateway_id"]
    office.start_device(office.get_device_config(**settings).replace(gateway_id, remote_id))


@pytest.mark.parametrize("sends_idr", [True, False])
def test_initiator_expects_the_gateways_address(office: Office, sends_idr: bool) -> None:
    start_device_expecting(office, GATEWAY_ADDRESS if sends_idr else "%any")
    office.wait_for_paths()
    assert bool(re.search("IKE_AUTH request.* IDr ", office.read_device_log())) == sends_idr
    assert f"authentication of '{GATEWAY_ADDRESS}'" in office.read_device_log()


def test_responder_expects_the_gateways_address(office: Office) -> None:
    start_device_expecting(office, GATEWAY_ADDRESS, **RESPONDER_ONLY)
    office.update_tunnel(peer_address=DEVICE_ADDRESS)
    office.wait_for_paths()


def test_weak_group_does_not_select_a_weak_hash(office: Office) -> None:
    proposals = "aes128-sha1-modp1024, aes256-sha256-modp1024"
    office.start_device(office.get_device_config(proposals=proposals))
    message = office.wait_for_event("negotiation_failed")["message"]
    assert re.search("offered aes128-sha1.*, aes256-sha256.*; allowed", message), message

    office.kill_device()
    office.update_tunnel(ike_groups="modp2048,modp1024")
    office.connect_device(proposals=proposals)


def test_childless_ike_sa(office: Office) -> None:
    config = office.get_device_config().replace(" version = 2", " version = 2\nchildless = force")
    office.start_device(config)
    office.wait_for_paths()
    assert "CREATE_CHILD_SA request" in office.read_device_log()
    events = office.site.cluster.run_json(f"tunnel events {office.tunnel}")["events"]
    assert events == []


@pytest.mark.parametrize("esp_proposals, expected_cipher", [
    ("aes256-sha256", "AES_CBC_256"), ("aes256-sha256, aes128gcm16", "AES_GCM_16_128")])
def test_cbc_is_accepted_unless_the_device_has_gcm(office: Office, esp_proposals: str,
                                                   expected_cipher: str) -> None:
    office.connect_device(esp_proposals=esp_proposals)
    assert f"selected proposal: ESP:{expected_cipher}" in office.read_device_log()


@pytest.mark.parametrize("peer_id", [
    "C=US, O=Acme\\, Inc., CN=office", "C=DE, O=Müller A/S, street=Hof 1, CN=office",
    pytest.param(f"{LONG_NAME}, postalCode=27709, emailAddress=office@example.com", id="long")])
def test_generated_file_keeps_a_distinguished_name(office: Office, peer_id: str) -> None:
    office.update_tunnel(peer_id=peer_id)
    office.connect_device()
    assert office.show_tunnel()["state"] == "up"


def test_name_that_strongswan_cannot_read_gets_no_file(office: Office) -> None:
    office.update_tunnel(peer_id=f"{LONG_NAME}, OU=Müller")
    error = office.site.cluster.run_expecting_error(f"tunnel device-config {office.tunnel}",
                                                    device="strongswan")
    assert "511 characters" in error


@pytest.mark.parametrize("peer_id", ["0.0.0.0", "::", "1.2.3.4-5.6.7.8"])
def test_generated_file_has_no_wildcard_identity(office: Office, peer_id: str) -> None:
    office.update_tunnel(peer_id=peer_id)
    office.connect_device()
    assert office.show_tunnel()["state"] == "up"


def test_device_leaves_reconnection_to_an_initiating_gateway(office: Office) -> None:
    """Otherwise it would duplicate each IKE SA that the gateway's reauthentication replaces."""
    office.update_tunnel(peer_address=DEVICE_ADDRESS, reauth_lifetime="10s")
    office.connect_device(start_action="none")

    wait_until(lambda: "IKE_SA deleted" in office.read_device_log(), "an IKE SA is replaced")

    assert "restarting CHILD_SA" not in office.read_device_log()


def test_gateway_creates_each_child_within_a_wide_selector(office: Office) -> None:
    config = office.get_device_config(**RESPONDER_ONLY)
    child = re.findall(r"(?s)      acme-office \{.*?\}\n", config)[0]
    office.start_device(config.replace(child, "".join(
        re.sub("local_ts = .*", f"local_ts = {host}", child.replace("acme-office", f"c{index}"))
        for index, host in enumerate(OFFICE_HOSTS))))

    office.update_tunnel(remote_prefix="10.1.0.0/16", peer_address=DEVICE_ADDRESS)
    office.wait_for_paths(OFFICE_HOSTS)

    assert len(office.device.list_sa_ids("INSTALLED")) == len(OFFICE_HOSTS)


def test_route_beyond_the_selector_limit_is_missing_until_the_device_reconnects(
        office: Office) -> None:
    """Each route takes 65 of the IKE SA's 1,024 selectors."""
    office.resources.callback(office.site.set_cloud_prefixes, [CLOUD_HOST])
    office.update_tunnel(remote_prefix=",".join(f"10.1.{index}.0/25" for index in range(64)))
    for index in range(len(OFFICE_HOSTS), 64):
        office.namespace.run_commands(f"ip address add 10.1.{index}.1 dev lo")
    office.connect_device(remote_ts="10.2.0.0/16", **NO_RESTART)

    for count in range(2, 16):
        office.site.set_cloud_prefixes([f"10.2.{index}.1" for index in range(count)])
        wait_until(lambda: f"10.2.{count - 1}.0/24" in office.device.run_swanctl("--list-sas"),
                   "the route has a child SA")
    office.site.set_cloud_prefixes([f"10.2.{index}.1" for index in range(16)])

    assert "Reconnect the device" in office.wait_for_event("negotiation_failed")["advice"]
    assert office.show_tunnel()["missing_selectors"][0]["network_prefixes"] == ["10.2.15.0/24"]
    office.wait_for_paths(cloud_hosts=CLOUD_HOSTS)
    assert len(office.device.list_sa_ids("INSTALLED")) == 15
    office.device.run_swanctl("--terminate --ike acme-office")
    office.device.run_swanctl("--initiate --child acme-office")
    wait_until(lambda: str(office.show_tunnel()["coverage"]) == "full", "every route is covered")


def test_gateway_replaces_a_child_that_an_initiating_device_deletes(office: Office) -> None:
    config = office.get_device_config(**NO_RESTART)
    child = re.findall(r"(?s)      acme-office \{.*?\}\n", config)[0]
    office.set_prefixes(OFFICE_HOSTS[:2], [CLOUD_HOST])
    office.start_device(config.replace(child, "".join(
        re.sub("local_ts = .*", f"local_ts = {get_prefix(host)}",
               child.replace("acme-office", f"c{index}"))
        for index, host in enumerate(OFFICE_HOSTS[:2]))))
    office.wait_for_paths(OFFICE_HOSTS[:2])

    office.device.run_swanctl("--terminate --child c1")

    office.wait_for_paths(OFFICE_HOSTS[:2])


def test_fourth_ike_sa_starts_no_loop_of_handshakes(office: Office) -> None:
    """The device reopens each IKE SA that the gateway's limit deletes."""
    office.connect_device(daemon_settings="reuse_ikesa = no")
    for _ in range(3):
        office.device.run_swanctl("--initiate --child acme-office")

    wait_until(lambda: "N(NO_ADD_SAS)" in office.read_device_log(), "a reopened SA is refused")
    wait_until(lambda: len(office.device.list_sa_ids("ESTABLISHED")) == 3, "three IKE SAs remain")
    sa_ids = office.device.list_sa_ids("ESTABLISHED")
    time.sleep(6)  # Outlasts the refusal of 5 s.
    office.wait_for_paths()

    assert office.device.list_sa_ids("ESTABLISHED") == sa_ids
    # Four, and more if a handshake overtakes the response to a DELETE.
    assert office.read_device_log().count("restarting CHILD_SA") <= 8
    assert len(office.device.list_sa_ids("INSTALLED")) == 3


def test_profile_gets_a_route_that_is_added_later(office_site: OfficeSite,
                                                  resources: contextlib.ExitStack) -> None:
    laptop = Laptop(RemoteEndpoint(office_site, resources, route="10.2.0.128/25"), "password")
    laptop.start_daemon(child_settings="start_action = none")
    office_site.cluster.run_json(f"endpoint update {ENDPOINT}", route="10.2.0.128/25,10.2.0.0/26")

    laptop.daemon.run_swanctl("--initiate --child acme-prod")

    wait_until(lambda: all(laptop.probe_paths()), "the added route carries packets")


def test_laptop_recovers_when_its_only_route_returns(office_site: OfficeSite,
                                                     resources: contextlib.ExitStack) -> None:
    laptop = Laptop(RemoteEndpoint(office_site, resources, route="10.2.0.0/24"), "password")
    laptop.sign_in()

    office_site.cluster.run_json(f"endpoint update {ENDPOINT}", route="10.3.0.0/24")
    wait_until(lambda: not any(laptop.probe_paths()), "the route is closed")
    assert laptop.daemon.list_sa_ids("INSTALLED")
    office_site.cluster.run_json(f"endpoint update {ENDPOINT}", route="10.2.0.0/24")

    wait_until(lambda: all(laptop.probe_paths()), "the restored route carries packets")


@pytest.mark.parametrize("ipv4_count, ipv6_count, child_count",
                         [(120, 120, 1), (1, 185, 1), (1, 254, 2)])
def test_laptop_signs_in_to_a_network_with_many_routes(office_site: OfficeSite,
                                                       resources: contextlib.ExitStack,
                                                       ipv4_count: int, ipv6_count: int,
                                                       child_count: int) -> None:
    prefixes = ([f"10.2.{index}.0/24" for index in range(ipv4_count)]
                + [f"fd00:2:0:{index + 1}::/64" for index in range(ipv6_count)])
    resources.callback(office_site.set_cloud_prefixes, [CLOUD_HOST])
    office_site.cluster.run_json("network update acme/prod", prefix=",".join(prefixes),
                                 vtep=VTEP_ADDRESS, router_mac=ROUTER_MAC)
    endpoint = RemoteEndpoint(office_site, resources)
    endpoint.cluster.run_json(f"endpoint update {ENDPOINT}",
                              address_pool=f"{ADDRESS_POOL},fd00:9::/64")

    laptop = Laptop(endpoint, "password")
    laptop.start_daemon()
    wait_until(lambda: re.search("is too large|established with SPIs", laptop.read_log()),
               "the last response arrives")

    assert "is too large" not in laptop.read_log()
    assert len(laptop.wait_for_session()["addresses"]) == 2
    wait_until(lambda: len(laptop.daemon.list_sa_ids("INSTALLED")) == child_count,
               f"the laptop has {child_count} child SAs")
    assert set(prefixes) <= set(laptop.daemon.run_swanctl("--list-sas").split())


@pytest.mark.parametrize("options, expected_pattern", [
    ({"esp_groups": "ecp384"}, r"ike=[^,]*-dh20,.*-dh20\n"),
    ({"esp_groups": "ecp384,ecp256"}, r"-dh19\+dh20\n +esp=.*-dh19\n"),
    ({"authentication": "certificate"}, r"(?s)leftauth=ecdsa.*authby=rsasig,ecdsa"),
    ({"esp_groups": "ecp384", "ike_groups": "x25519"}, "in both ike_groups and esp_groups"),
    ({"remote_prefix": ",".join(f"10.3.{index}.0/25" for index in range(51)),
      "inside_address": "169.254.10.1/30"}, "for each of 104 pairs")])
def test_file_avoids_what_libreswan_cannot_do(office: Office, options: dict[str, str],
                                              expected_pattern: str) -> None:
    office.update_tunnel(**options)
    try:
        output = office.site.cluster.run_text(f"tunnel device-config {office.tunnel}",
                                              device="libreswan")
    except AssertionError as refusal:
        output = str(refusal)

    assert re.search(expected_pattern, output), output
