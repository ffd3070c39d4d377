"""Certificates, revocation lists, keys and identities in the forms in which users have them."""

import base64
import itertools
from pathlib import Path

import pytest
from cryptography import x509
from cryptography.hazmat.primitives.serialization import Encoding, NoEncryption, PrivateFormat

from harness.api import CheckedConnection
from harness.cluster import Cluster, make_network_options, make_tunnel_options
from harness.pki import create_authority, issue_credential, write_file
from harness.process import run_command

ROOT = create_authority("root")
ISSUER = create_authority("issuer", ROOT)
GATEWAY = issue_credential("gateway", ISSUER, dns_names=["vpn.example"])
AUTHORITIES = ISSUER.encode_certificate() + ROOT.encode_certificate()
REVOCATION_LIST = ROOT.encode_revocation_list([issue_credential("lost", ROOT)])

_unused_vnis = itertools.count(100)


@pytest.fixture
def tenant(cluster: Cluster) -> str:
    vni = next(_unused_vnis)
    cluster.run_json(f"tenant create t{vni}")
    cluster.run_json(f"network create t{vni}/prod", **make_network_options(vni=vni))
    return f"t{vni}"


def export_pkcs7(directory: Path, encoding: str) -> Path:
    run_command(["openssl", "crl2pkcs7", "-in", write_file(directory / "crl", REVOCATION_LIST),
                 "-certfile", write_file(directory / "authorities", AUTHORITIES),
                 "-outform", encoding, "-out", directory / "chain.p7b"])
    return directory / "chain.p7b"


def export_pkcs12(directory: Path, pem_text: str, password: str, *options: str) -> Path:
    run_command(["openssl", "pkcs12", "-export", "-in", write_file(directory / "pem", pem_text),
                 "-passout", f"pass:{password}", "-out", directory / "export.pfx", *options])
    return directory / "export.pfx"


def test_der_files_are_accepted(cluster: Cluster, tenant: str, tmp_path: Path) -> None:
    contents = {
        "ca_certificates": ROOT.certificate.public_bytes(Encoding.DER),
        "revocation_lists":
            x509.load_pem_x509_crl(REVOCATION_LIST.encode()).public_bytes(Encoding.DER),
        "gateway_certificate": GATEWAY.certificate.public_bytes(Encoding.DER),
        "gateway_key": GATEWAY.key.private_bytes(Encoding.DER, PrivateFormat.PKCS8, NoEncryption())}
    for field, content in contents.items():
        (tmp_path / field).write_bytes(content)

    record = cluster.run_json(f"tenant update {tenant}", verified_identity="vpn.example",
                              **{f"{field}_file": tmp_path / field for field in contents})

    assert record["ca_certificates"] == ROOT.encode_certificate()
    assert record["revocation_lists"] == REVOCATION_LIST
    assert record["gateway_certificate"] == GATEWAY.encode_certificate()


@pytest.mark.parametrize("form", ["der", "pem", "windows"])
def test_pkcs7_gives_authorities_and_revocation_lists(cluster: Cluster, tenant: str,
                                                      tmp_path: Path, form: str) -> None:
    path = export_pkcs7(tmp_path, "der" if form == "der" else "pem")
    if form == "windows":
        path.write_text(path.read_text().replace("PKCS7", "CERTIFICATE"), newline="\r\n")

    record = cluster.run_json(f"tenant update {tenant}", ca_certificates_file=path,
                              revocation_lists_file=path)

    assert (record["ca_certificates"], record["revocation_lists"]) == (AUTHORITIES, REVOCATION_LIST)


@pytest.mark.parametrize("password, options", [("", ()), ("pässword", ("-legacy",))])
def test_pkcs12_gives_authorities(cluster: Cluster, tenant: str, tmp_path: Path, password: str,
                                  options: tuple[str], monkeypatch: pytest.MonkeyPatch) -> None:
    path = export_pkcs12(tmp_path, ISSUER.encode_key() + AUTHORITIES, password, *options)
    if password:
        assert "set $IPSECGW_PKCS12_PASSWORD" in cluster.run_expecting_error(
            f"tenant update {tenant}", ca_certificates_file=path)
        monkeypatch.setenv("IPSECGW_PKCS12_PASSWORD", password)

    record = cluster.run_json(f"tenant update {tenant}", ca_certificates_file=path)

    assert record["ca_certificates"] == AUTHORITIES


def test_pkcs12_gives_the_gateway_its_certificate_and_key(cluster: Cluster, tenant: str,
                                                          tmp_path: Path) -> None:
    gateway = issue_credential("gateway", ISSUER, "rsa", ["pkcs12.example"])
    chain = gateway.encode_certificate() + ISSUER.encode_certificate()
    path = export_pkcs12(tmp_path, gateway.encode_key() + chain, "")

    record = cluster.run_json(f"tenant update {tenant}", verified_identity="pkcs12.example",
                              gateway_certificate_file=path, gateway_key_file=path)

    assert record["gateway_certificate"] == chain


def test_binary_file_without_the_expected_objects_changes_nothing(cluster: Cluster, tenant: str,
                                                                  tmp_path: Path) -> None:
    cluster.run_json(
        f"tenant update {tenant}", ca_certificates_file=export_pkcs7(tmp_path, "der"),
        revocation_lists_file=tmp_path / "chain.p7b")
    expected_record = cluster.get_tenant_settings(tenant)
    der = ROOT.certificate.public_bytes(Encoding.DER)
    for field, content, expected_error in [
            ("revocation_lists", der, "has no X509 CRL"),
            ("ca_certificates", der[:-1], "is not PEM in UTF-8, one object in DER"),
            ("ca_certificates", der + der, "is not PEM in UTF-8, one object in DER"),
            ("ca_certificates", base64.b64encode(der), "expected PEM text"),
            ("revocation_lists", "\ufeff\r\n".encode(), "is empty")]:
        (tmp_path / "file").write_bytes(content)
        assert expected_error in cluster.run_expecting_error(
            f"tenant update {tenant}", **{f"{field}_file": tmp_path / "file"})
    assert cluster.get_tenant_settings(tenant) == expected_record


def test_text_from_a_web_page_is_read_as_it_looks(cluster: Cluster, tenant: str,
                                                  tmp_path: Path) -> None:
    pem_text = AUTHORITIES.replace(" ", "\u00a0").replace("\n", "\u200b\n")
    assert AUTHORITIES == cluster.run_json(
        f"tenant update {tenant}",
        ca_certificates_file=write_file(tmp_path / "pem", pem_text))["ca_certificates"]

    tunnel = cluster.run_json(f"tunnel create {tenant}/office", **make_tunnel_options(
        peer_id="\u200eCN = office\r\nO = Acme\u00a0Ltd\r\nS = Nairobi", ike_groups="14,group19",
        remote_prefix="10.1.0.0\u00a0255.255.255.0", ike_ciphers="AES-256", committed_rate="1mbit"))

    assert tunnel["peer_id"] == "CN=office, O=Acme Ltd, ST=Nairobi"
    assert tunnel["remote_prefixes"] == ["10.1.0.0/24"]
    assert (tunnel["ike_ciphers"], tunnel["ike_groups"]) == (["aes256"], ["modp2048", "ecp256"])
    [match] = cluster.run_json(f"tunnel list {tenant} --peer-id other.example",
                               peer_id="st=nairobi; o=ACME LTD; cn=office")["tunnels"]
    assert match["name"] == "office"


@pytest.mark.parametrize("psk, expected_error", [
    ("correct horse battery\u00a0staple", "invisible character"),
    ("\u200bcorrect horse battery staple", "invisible character"),
    ("correct horse battery staple\n", "ends with a line break"),
    ("0x00112233445566778899aabbccddeeff", "looks like a key in hexadecimal")])
def test_key_that_looks_like_another_needs_its_hexadecimal_form(
        cluster: Cluster, tenant: str, psk: str, expected_error: str) -> None:
    api, path = CheckedConnection(cluster), f"/v1/tenants/{tenant}/tunnels/office"
    cluster.run_json(f"tunnel create {tenant}/office",
                     **make_tunnel_options(peer_id=f"{tenant}.example", committed_rate="1mbit"))

    error = api.send_request("PATCH", path, {"psk": psk}).body

    assert error["field"] == "psk" and expected_error in str(error)
    api.call_api("PATCH", path, {"psk_hex": psk.encode().hex()})
    [exported] = cluster.run_json(f"export {tenant} --secrets")["tunnels"]
    assert exported["psk_hex"] == "0x" + psk.encode().hex()
    api.call_api("PATCH", path, {"psk": psk})  # An earlier export still applies.
