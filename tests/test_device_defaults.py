"""Settings that are common on routers connect to a tunnel with default settings."""

import re

import pytest

from harness.namespace_site import DEVICE_ADDRESS, GATEWAY_ADDRESS
from harness.office import RESPONDER_ONLY, Office

pytestmark = [pytest.mark.interop, pytest.mark.one_data_path]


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
