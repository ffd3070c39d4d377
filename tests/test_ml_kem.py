"""ML-KEM with strongSwan 6, and its requirement with devices that lack it."""

import contextlib
import re
from collections.abc import Iterator

import pytest

from harness.laptop import ENDPOINT, Laptop, RemoteEndpoint
from harness.namespace_site import DEVICE_ADDRESS
from harness.office import NO_RESTART, RESPONDER_ONLY, Office, OfficeSite
from harness.post_quantum import (CLASSICAL_PROPOSAL, SA_STATES, check_single_handshake,
                                  finish_rekey, get_only_sa_id, rekey_from_device, require_ml_kem,
                                  set_ppk, start_lost_gateway_rekey, update_tunnel,
                                  wait_for_key_exchange)
from harness.process import wait_until
from harness.strongswan import STRONGSWAN_6

pytestmark = [pytest.mark.interop, pytest.mark.one_data_path]


@pytest.fixture
def hybrid_office(office: Office) -> Iterator[Office]:
    with require_ml_kem(office):
        yield office


@pytest.mark.parametrize("group, kem, initiator", [
    ("x25519", "mlkem768", "device"), ("x25519", "mlkem1024", "gateway"),
    ("ecp384", "mlkem768", "gateway"), ("ecp384", "mlkem1024", "device")])
def test_handshake_and_rekeys_from_both_ends(hybrid_office: Office, group: str, kem: str,
                                             initiator: str) -> None:
    office = hybrid_office
    set_ppk(office, ppk_id="key-1@acme")
    office.start_device(office.get_device_config(
        proposals=f"aes256-sha384-{group}-ke1_{kem}",
        esp_proposals=f"aes256gcm16-{group}-ke1_{kem}",
        **(RESPONDER_ONLY if initiator == "gateway" else NO_RESTART)))
    if initiator == "gateway":
        update_tunnel(office, peer_address=DEVICE_ADDRESS)
    office.wait_for_paths()
    wait_for_key_exchange(office, f"{group}-{kem}")

    with office.expect_no_loss():
        for sa_kind in SA_STATES:
            finish_rekey(office, sa_kind, start_lost_gateway_rekey(office, sa_kind))
        check_single_handshake(office)

    assert "using PPK for PPK_ID 'key-1@acme'" in office.read_device_log()
    tunnel = office.show_tunnel()
    assert (tunnel["key_exchange"], tunnel["is_ppk_used"]) == (f"{group}-{kem}", True)


def test_ml_kem_is_preferred_in_any_transform_type(office: Office) -> None:
    office.installation = STRONGSWAN_6
    hybrid = "aes256gcm16-prfsha384-ecp384-ke1_ecp521-ke1_none-ke3_mlkem1024-ke3_none"

    office.connect_device(proposals=f"{CLASSICAL_PROPOSAL}, {hybrid}", esp_proposals="aes256gcm16")
    rekey_from_device(office, "ike")
    rekey_from_device(office, "child")

    office.wait_for_paths()
    wait_for_key_exchange(office, "ecp384-mlkem1024")


@pytest.mark.parametrize("initiator", ["device", "gateway"])
def test_device_without_ml_kem_connects_unless_it_is_required(office: Office,
                                                              initiator: str) -> None:
    config = office.get_device_config(**(RESPONDER_ONLY if initiator == "gateway" else NO_RESTART))
    update_tunnel(office, post_quantum="Required")
    office.start_device(config)
    if initiator == "gateway":
        update_tunnel(office, peer_address=DEVICE_ADDRESS)

    assert "post_quantum" in office.wait_for_event("ml_kem_missing")["advice"]
    assert office.show_tunnel()["state"] == "down"

    office.kill_device()
    update_tunnel(office, post_quantum="preferred")
    office.start_device(config)
    office.wait_for_paths()
    wait_for_key_exchange(office, "x25519")


def test_rekey_without_ml_kem_is_refused_once_it_is_required(office: Office) -> None:
    office.connect_device(**NO_RESTART)
    update_tunnel(office, post_quantum="required")

    office.device.run_swanctl(f"--rekey --ike-id {get_only_sa_id(office, 'ike')}")

    assert "the peer sent aes256gcm16" in office.wait_for_event("ml_kem_missing")["message"]


@pytest.mark.parametrize("authentication", ["password", "certificate"])
def test_endpoint_requires_ml_kem_of_laptops(office_site: OfficeSite, authentication: str,
                                             resources: contextlib.ExitStack) -> None:
    endpoint = RemoteEndpoint(office_site, resources, post_quantum="required")
    laptop = Laptop(endpoint, authentication)
    laptop.installation = STRONGSWAN_6
    laptop.expect_refusal(connection_settings=f"proposals = {CLASSICAL_PROPOSAL}")
    assert endpoint.wait_for_event("ml_kem_missing")["advice"]

    # The laptop also has an optional PPK, which the endpoint lacks.
    session = laptop.sign_in(connection_settings=(
        f"ppk_id = key-1\n}}\n}}\nsecrets {{\nppk {{\nid = key-1\nsecret = 0x{'ab' * 32}\n}}\n}}\n"
        "connections {\nacme-prod {"))

    assert "N(NO_PPK)" in laptop.read_log()
    assert session["key_exchange"] == "x25519-mlkem768"
    for sa_kind, state in SA_STATES.items():
        office_site.cluster.run_json(f"session move acme/{session['name']}")
        [old_id] = laptop.daemon.list_sa_ids(state)
        laptop.daemon.run_swanctl(f"--rekey --{sa_kind}-id {old_id}")
        wait_until(lambda: min(laptop.daemon.list_sa_ids(state), default=0) > old_id,
                   f"SA {old_id} is replaced")
    assert laptop.wait_for_session()["name"] == session["name"]
    assert laptop.read_log().count("parsed IKE_FOLLOWUP_KE response") >= 2


def test_laptop_profiles_follow_the_requirement(office_site: OfficeSite,
                                                resources: contextlib.ExitStack) -> None:
    cluster = office_site.cluster
    command = f"user device-config {Laptop(RemoteEndpoint(office_site, resources), '').user}"
    assert "PostQuantum" not in cluster.run_text(command, device="apple")

    cluster.run_json(f"endpoint update {ENDPOINT}", post_quantum="required")

    assert re.search(r"PostQuantumKeyExchangeMethods</key>\s*<array>\s*<integer>36<",
                     cluster.run_text(command, device="apple"))
    assert "requires ML-KEM" in cluster.run_expecting_error(command, device="windows")
