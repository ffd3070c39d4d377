"""strongSwan and the gateway authenticate each other with certificates."""

import contextlib
import re
from collections.abc import Iterator
from typing import NamedTuple

import pytest
from cryptography import x509
from cryptography.hazmat.primitives.asymmetric.ec import EllipticCurvePrivateKey

from harness.certificate_office import GATEWAY_NAME, SUBJECT, CertificateOffice, write_pem_files
from harness.cluster import PEER_ID, make_network_options, make_tunnel_options
from harness.fragment_relay import run_fragment_relay
from harness.namespace_site import DEVICE_ADDRESS
from harness.office import RESPONDER_ONLY, OfficeSite
from harness.pki import Credential, create_authority, issue_credential
from harness.traffic_history import Exchange

pytestmark = [pytest.mark.interop, pytest.mark.one_data_path]

WITHOUT_RFC_7427 = "signature_authentication = no"


class Method(NamedTuple):
    key_type: str
    daemon_settings: str
    scheme: str  # As strongSwan logs it, for both ends.
    uploads_gateway_certificate: bool = True
    peer_id: str = PEER_ID


METHODS = {
    "rsa_pkcs1": Method("rsa", "", "RSA_EMSA_PKCS1_SHA2_256", False),
    "rsa_pss": Method("rsa", "rsa_pss = yes", "RSA_EMSA_PSS_SHA2_256_SALT_32"),
    "ecdsa": Method("p256", "", "ECDSA_WITH_SHA256_DER", peer_id=SUBJECT),
    "method_1": Method("rsa", WITHOUT_RFC_7427, "RSA signature", False, SUBJECT),
    "method_9": Method("p256", WITHOUT_RFC_7427, "ECDSA-256 signature"),
    "method_10": Method("p384", WITHOUT_RFC_7427, "ECDSA-384 signature"),
    "method_11": Method("p521", WITHOUT_RFC_7427, "ECDSA-521 signature"),
}


@pytest.fixture
def office(office_site: OfficeSite) -> Iterator[CertificateOffice]:
    with contextlib.ExitStack() as resources:
        yield CertificateOffice(office_site, resources)


def count_handshakes(site: OfficeSite) -> int:
    return site.read_history().count_requests(Exchange.IKE_AUTH, is_from_gateway=False)


@pytest.mark.parametrize("name", METHODS)
def test_method_lasts_through_rekeys_a_move_and_a_node_kill(office: CertificateOffice,
                                                            name: str) -> None:
    method = METHODS[name]
    expected_handshake_count = count_handshakes(office.site) + 1
    office.update_tunnel(peer_id=method.peer_id)
    office.install_credential(issue_credential("office", office.issuer, method.key_type, [PEER_ID]))
    if method.uploads_gateway_certificate:
        office.upload_gateway_certificate(method.key_type)
    office.connect_device(method.daemon_settings, send_cert="ifasked")
    assert office.read_device_log().count(f"with {method.scheme} successful") == 2

    office.replace_sa("ESTABLISHED", "--ike-id")
    office.replace_sa("INSTALLED", "--child-id")
    office.wait_for_paths()
    office.rekey_from_gateway()
    for _ in office.iterate_placements():
        office.wait_for_paths()
    assert count_handshakes(office.site) == expected_handshake_count


@pytest.mark.parametrize("peer_id", [PEER_ID, SUBJECT])
def test_gateway_initiates_and_requests_the_certificate(office: CertificateOffice,
                                                        peer_id: str) -> None:
    office.update_tunnel(peer_id=peer_id)
    office.start_device(office.get_device_config(send_cert="ifasked", **RESPONDER_ONLY),
                        "fragment_size = 576")
    office.verify_identity(DEVICE_ADDRESS)
    office.update_tunnel(peer_address=DEVICE_ADDRESS)
    office.wait_for_paths()
    log = office.read_device_log()
    assert 'received cert request for "C=KE, O=Acme, CN=root"' in log
    assert "reassembled fragmented IKE message" in log and "splitting IKE message" in log

    office.update_tenant(revocation_lists=office.root.encode_revocation_list([office.issuer]))
    assert "is on the revocation list" in office.wait_for_event("certificate_revoked")["message"]
    assert office.show_tunnel()["state"] == "down"


def test_upload_does_not_affect_a_device_that_asks_for_the_gateway_id(
        office: CertificateOffice) -> None:
    config = office.get_device_config()
    office.upload_gateway_certificate("p256")
    assert GATEWAY_NAME in office.get_device_config()
    office.start_device(config)
    office.wait_for_paths()


def test_revocation_ends_the_session_and_refuses_the_next(office: CertificateOffice) -> None:
    office.connect_device()
    office.upload_issuer()
    other_device = issue_credential("other", office.issuer)
    largest_list = office.issuer.encode_revocation_list([other_device] * 6_500)
    with office.expect_no_loss():
        office.update_tenant(revocation_lists=largest_list)
    tenant = office.site.cluster.run_json("tenant show acme")
    next_update = x509.load_pem_x509_crl(largest_list.encode()).next_update
    assert tenant["revocation_update_time"] == f"{next_update:%FT%TZ}"
    assert not tenant["has_stale_revocation_list"]

    office.update_tenant(revocation_lists=office.root.encode_revocation_list([])
                         + office.issuer.encode_revocation_list([other_device, office.credential]))

    assert "revocation list" in office.wait_for_event("ike_sa_deleted")["message"]
    event = office.wait_for_event("certificate_revoked")
    assert f"{office.credential.certificate.serial_number:X}" in event["message"]
    assert office.show_tunnel()["state"] == "down"


@pytest.mark.parametrize("last_field", ["revocation_lists", "ca_certificates"])
def test_revocation_above_the_trust_anchor_ends_the_session_and_refuses_the_next(
        office: CertificateOffice, last_field: str) -> None:
    """The root is never uploaded, so each handshake's path ends at the device's issuer."""
    middle = create_authority("middle", office.issuer)
    anchor = create_authority("anchor", middle)
    sibling = create_authority("sibling", office.issuer)

    def encode_bundle(*authorities: Credential) -> str:
        return "".join(entry.encode_certificate() for entry in [anchor, *authorities])

    office.install_credential(issue_credential("office", anchor, dns_names=[PEER_ID]))
    office.update_tenant(ca_certificates=encode_bundle())
    office.connect_device()
    revocation = {"ca_certificates": encode_bundle(office.issuer, middle, sibling),
                  "revocation_lists": office.issuer.encode_revocation_list([sibling, middle])}
    preparation = {"ca_certificates": encode_bundle(office.issuer, sibling),
                   "revocation_lists": office.issuer.encode_revocation_list([sibling], age_days=3)}
    with office.expect_no_loss():
        office.update_tenant(**revocation | {last_field: preparation[last_field]})

    office.update_tenant(**{last_field: revocation[last_field]})

    assert "revoked" in office.wait_for_event("ike_sa_deleted")["message"]
    assert "CN=anchor" in office.wait_for_event("certificate_revoked")["message"]
    assert office.show_tunnel()["state"] == "down"
    office.kill_device()
    office.update_tenant(revocation_lists="")
    office.connect_device()


@pytest.mark.parametrize("kind, expected_message", [
    ("expired", rf"'{SUBJECT}' \(serial \w+\) expired at 20"),
    ("untrusted", "issued by 'C=KE, O=Acme, CN=other', which is not in the tenant's"),
    ("mismatch", f"lacks the peer's identity ID_FQDN {PEER_ID}; it has ID_FQDN shop.example"),
    ("missing", "did not send its certificate")])
def test_event_explains_refused_certificate(office: CertificateOffice, kind: str,
                                            expected_message: str) -> None:
    office.install_credential(issue_credential(
        "office", create_authority("other") if kind == "untrusted" else office.issuer,
        dns_names=["shop.example" if kind == "mismatch" else PEER_ID],
        remaining_days=-1 if kind == "expired" else 1))
    office.start_device(
        office.get_device_config(send_cert="never" if kind == "missing" else "always"))
    event = office.wait_for_event(f"certificate_{kind}")
    assert re.search(expected_message, event["message"])
    assert DEVICE_ADDRESS in event["message"] and event["advice"]
    assert office.show_tunnel()["state"] == "down"


def test_field_case_11_large_ike_auth_in_shuffled_and_lost_fragments(
        office: CertificateOffice) -> None:
    names = [PEER_ID, *(f"host-{number:03}.branch.acme.example" for number in range(380))]
    office.install_credential(issue_credential("office", office.issuer, "rsa", names))
    relay = office.resources.enter_context(run_fragment_relay(office.site))
    config = office.get_device_config(encap=f"yes\nremote_port = {relay.port}\nlocal_port = 4500")
    for handshake_count, _ in enumerate(office.iterate_placements(), start=1):
        if handshake_count > 1:
            office.wait_for_paths()
            office.kill_device()
        office.start_device(config, "fragment_size = 576\nretransmit_timeout = 0.5")
        office.wait_for_paths()
        assert len(relay.requests) == len(relay.responses) == handshake_count

    for request in relay.requests.values():
        assert sum(request.packet_sizes.values()) > 12 * 1024
    for message in [*relay.requests.values(), *relay.responses.values()]:
        assert max(message.packet_sizes.values()) <= 576 and message.transmission_count > 1


def test_field_case_14_identity_of_another_type_or_a_private_address(
        office: CertificateOffice) -> None:
    private_address = "192.168.1.2"
    cluster = office.site.cluster
    cluster.run_json("tenant create globex", **write_pem_files(
        cluster, {"ca_certificates": create_authority("root").encode_certificate()}))
    cluster.run_json("network create globex/prod", **make_network_options(vni=200))
    other_tunnels = {f"globex/office{index}": make_tunnel_options(
        peer_id=peer_id, remote_prefix=f"10.1.{index}.0/24", committed_rate="1mbit",
        authentication="certificate" if peer_id == SUBJECT else "psk")
        for index, peer_id in enumerate([SUBJECT, PEER_ID, private_address])}
    for name, options in other_tunnels.items():
        cluster.run_json(f"tunnel create {name}", **options)

    office.verify_identity(SUBJECT)
    office.restart_device_as(SUBJECT, office.show_tunnel()["gateway_id"])
    expected_message = f"peer_id {PEER_ID}, but the peer sent ID_DER_ASN1_DN {SUBJECT}"
    assert expected_message in office.wait_for_event("identity_mismatch")["message"]

    for _ in office.iterate_placements():
        for authentication, peer_id, sent_id in [
                ("psk", PEER_ID, f"keyid:{PEER_ID.upper()}"),
                ("psk", private_address, private_address),
                ("psk", private_address, f"fqdn:{private_address}"),
                ("certificate", "cn=Office,o=ACME,c=KE", SUBJECT)]:
            office.update_tunnel(authentication=authentication, peer_id=peer_id)
            office.restart_device_as(sent_id, "%any")
            office.wait_for_paths()
    for name in other_tunnels:
        history = cluster.run_json(f"tunnel events {name}")
        assert (history["state"], history["events"]) == ("down", [])


def test_refused_upload_names_the_field_and_changes_nothing(office: CertificateOffice) -> None:
    cluster = office.site.cluster
    expected_tenant = cluster.get_tenant_settings("acme")
    certificate, key = office.credential.encode_certificate(), office.credential.encode_key()
    for texts, expected_error in [
            ({"ca_certificates": certificate}, "is not the certificate of an authority"),
            ({"ca_certificates": key}, "expected PEM text with -----BEGIN CERTIFICATE-----"),
            ({"ca_certificates": certificate[:200]}, "truncated or malformed"),
            ({"ca_certificates": office.root.encode_certificate() * 17}, "expected at most 16"),
            ({"revocation_lists": certificate}, "BEGIN X509 CRL"),
            ({"revocation_lists": create_authority("root").encode_revocation_list([])},
             "was not signed with the key of that authority"),
            ({"revocation_lists": office.issuer.encode_revocation_list([])},
             "CN=issuer' cannot be verified"),
            ({"revocation_lists": office.root.encode_revocation_list([], remaining_days=-1)},
             "CN=root' expired at 20"),
            ({"revocation_lists": office.root.encode_revocation_list([], is_delta=True)},
             "got a delta CRL"),
            ({"revocation_lists": office.root.encode_revocation_list(
                [office.credential], is_indirect=True)}, "got an indirect CRL"),
            ({"gateway_certificate": issue_credential(
                "*.acme.example", office.root, dns_names=["*.acme.example"]).encode_certificate()},
             "has only wildcard names"),
            ({"gateway_certificate": certificate}, "is required with gateway_certificate"),
            ({"gateway_key": office.root.encode_key(), "gateway_certificate": certificate},
             f"is not the key of certificate '{SUBJECT}'")]:
        error = cluster.run_expecting_error("tenant update acme", **write_pem_files(cluster, texts))
        assert expected_error in error and next(iter(texts)) in error.replace("-", "_")
    assert cluster.get_tenant_settings("acme") == expected_tenant


def test_backup_has_the_encrypted_keys(office: CertificateOffice) -> None:
    cluster = office.site.cluster
    built_in_config = office.get_device_config()
    key = office.upload_gateway_certificate("p256").key
    assert isinstance(key, EllipticCurvePrivateKey)
    path = office.directory / "backup"
    cluster.run_json(f"store backup {path}")
    assert key.private_numbers().private_value.to_bytes(32, "big") not in path.read_bytes()
    assert "PRIVATE KEY" not in path.read_text("latin-1") + cluster.run_text("tenant show acme")
    office.update_tenant(ca_certificates="", gateway_certificate="")

    cluster.run_json(f"store restore {path}", revive="all")

    for config in (built_in_config, office.get_device_config()):
        office.start_device(config)
        office.wait_for_paths()
        office.kill_device()
