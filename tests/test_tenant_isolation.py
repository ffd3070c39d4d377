"""The tenant globex copies all of acme's public configuration, and gets none of its devices."""

import contextlib
from collections.abc import Iterator

import pytest

from harness.api import CheckedConnection
from harness.certificate_office import GATEWAY_NAME, CertificateOffice
from harness.cluster import PEER_ID, Resource, make_network_options
from harness.namespace_site import DEVICE_ADDRESS
from harness.office import RESPONDER_ONLY, OfficeSite
from harness.pki import issue_credential
from harness.process import wait_until

pytestmark = pytest.mark.interop

GLOBEX_PATH = "/v1/tenants/globex"
COPY_PATH = f"{GLOBEX_PATH}/tunnels/copy-0"
COPY_COUNT = 40  # More than the gateway tries for one tenant.


@pytest.fixture(scope="module")
def globex_token(office_site: OfficeSite) -> str:
    """The tenant's tunnels are older than acme's, and the first uses certificates."""
    cluster = office_site.cluster
    cluster.run_json("tenant create globex")
    cluster.run_json("network create globex/prod", **make_network_options(vni=200))
    token: str = cluster.run_json("token create globex/admin")["token"]
    connection = office_site.gateway.call_function(lambda: CheckedConnection(cluster, token))
    for index in range(COPY_COUNT):
        connection.call_api("POST", f"{GLOBEX_PATH}/tunnels", {
            "name": f"copy-{index}", "network": "prod", "peer_id": PEER_ID, "committed_rate": 1000,
            "remote_prefixes": [f"10.1.{index}.0/24"],
            "authentication": "psk" if index else "certificate"})
    return token


@pytest.fixture
def globex(office_site: OfficeSite, globex_token: str) -> CheckedConnection:
    return office_site.gateway.call_function(
        lambda: CheckedConnection(office_site.cluster, globex_token))


@pytest.fixture
def office(office_site: OfficeSite, globex: CheckedConnection) -> Iterator[CertificateOffice]:
    with contextlib.ExitStack() as resources:
        office = CertificateOffice(office_site, resources)
        globex.call_api("PATCH", GLOBEX_PATH, {"ca_certificates": office.root.encode_certificate()})
        yield office
        for tunnel in globex.call_api("GET", "/v1/tunnels")["items"]:
            assert (tunnel["state"], tunnel["peer_endpoint"]) == ("down", None)
        assert {event["kind"] for event in list_copy_events(globex)} <= {"unusable_peer_address"}


def list_copy_events(globex: CheckedConnection) -> list[Resource]:
    return list(globex.call_api("GET", f"{COPY_PATH}/events")["events"])


def wait_for_refusal(office: CertificateOffice) -> None:
    wait_until(lambda: "AUTHENTICATION_FAILED" in office.read_device_log(), "the gateway refuses")


def test_copied_peer_id_does_not_lock_out_a_device_with_a_key(office: CertificateOffice) -> None:
    office.update_tunnel(authentication="psk")
    office.restart_device_as(PEER_ID, "%any")
    office.wait_for_paths()


def test_copied_authority_does_not_lock_out_a_device(office: CertificateOffice) -> None:
    office.verify_identity(PEER_ID)
    office.restart_device_as(PEER_ID, "%any")
    office.wait_for_paths()


def test_copied_authority_does_not_capture_a_revoked_device(office: CertificateOffice) -> None:
    office.upload_issuer()
    office.update_tenant(revocation_lists=office.issuer.encode_revocation_list([office.credential]))
    office.restart_device_as(PEER_ID, "%any")
    wait_for_refusal(office)


def test_gateway_name_cannot_be_copied(office: CertificateOffice,
                                       globex: CheckedConnection) -> None:
    copy = issue_credential("gateway", None, dns_names=[GATEWAY_NAME])
    upload = {"gateway_certificate": copy.encode_certificate(), "gateway_key": copy.encode_key()}
    expected_refusal = globex.send_request("PATCH", GLOBEX_PATH, upload).body
    assert (expected_refusal["status"], expected_refusal["field"]) == (409, "gateway_certificate")
    verification = {"verified_identities": [GATEWAY_NAME]}
    assert globex.send_request("PATCH", GLOBEX_PATH, verification).status == 403

    office.upload_gateway_certificate("p256")

    assert globex.send_request("PATCH", GLOBEX_PATH, upload).body == expected_refusal
    office.connect_device()


def test_copied_peer_address_does_not_capture_a_device(office: CertificateOffice,
                                                       globex: CheckedConnection) -> None:
    office.restart_device_as(PEER_ID, "%any", **RESPONDER_ONLY)
    globex.call_api("PATCH", COPY_PATH, {"peer_address": DEVICE_ADDRESS})
    [event] = wait_until(lambda: list_copy_events(globex), "the attempt is refused")
    assert "verified_identities" in event["message"]
    assert "IKE_SA_INIT" not in office.read_device_log()
