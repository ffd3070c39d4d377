"""The commands for endpoints and users, and the profiles for Apple and Windows."""

import plistlib
import re
import ssl
from collections.abc import Iterator

import pytest
from cryptography import x509

from harness.cluster import CLOUD_PREFIX, Cluster, make_tunnel_options
from harness.namespace_site import GATEWAY_ADDRESS
from harness.office import OfficeSite
from harness.pki import create_authority, write_file

PASSWORD = "correct horse"
# The subset of PowerShell in which no text is evaluated: literals, variables and plain words.
POWERSHELL_TOKEN = re.compile(r"(?:#.*|`\n| +)|('(?:[^']|'')*'|[-$]?[A-Za-z][\w:.-]*|=|\n)")
# The two statements outside that subset. They contain no input.
FIXED_STATEMENTS = (
    "if ((Get-Content -Path $hostsFile) -notcontains $hostsEntry) "
    "{ Add-Content -Path $hostsFile -Value '', $hostsEntry }\n",
    "[IO.File]::WriteAllText($phoneBook, "
    "([IO.File]::ReadAllText($phoneBook) -replace $settingPattern, '${1}1'))\n")


def parse_powershell(script: str) -> dict[str, dict[str, str | None]]:
    """Return the named parameters of each command. A switch has the value None."""
    for statement in FIXED_STATEMENTS:
        assert statement in script
        script = script.replace(statement, "")
    assert script.isascii() and not POWERSHELL_TOKEN.sub("", script), "unexpected syntax"
    commands: dict[str, dict[str, str | None]] = {}
    command, parameter = "", ""
    tokens: list[str] = POWERSHELL_TOKEN.findall(script)
    for token in filter(None, tokens):
        if token == "\n":
            command, parameter = "", ""
        elif not command:
            command = token
            commands[command] = {}
        elif token.startswith(("-", "=")):
            parameter = token
            commands[command][parameter] = None
        else:
            assert commands[command][parameter] is None, f"{parameter} has two values"
            commands[command][parameter] = re.sub(r"\A'|'\Z", "", token).replace("''", "'")
    return commands


@pytest.fixture
def gateway(office_site: OfficeSite) -> Iterator[Cluster]:
    """Has the standard ports, the endpoint acme/prod and the user acme/alice."""
    cluster = office_site.cluster
    cluster.run_json("endpoint create acme/prod", address_pool="10.9.0.0/24",
                     committed_rate="2mbit", dns_server="10.2.0.53", dns_domain="corp.example")
    cluster.run_json("user create acme/alice", network="prod",
                     password_file=write_file(office_site.directory / "password", PASSWORD))
    yield cluster
    cluster.run_json("user delete acme/alice")
    cluster.run_json("endpoint delete acme/prod")


def get_gateway_id(gateway: Cluster) -> str:
    return str(gateway.run_json("endpoint show acme/prod")["gateway_id"])


def get_profile(gateway: Cluster, device: str, authentication: str = "password") -> str:
    return gateway.run_text("user device-config acme/alice", device=device,
                            authentication=authentication)


def test_apple_profile_with_password(gateway: Cluster) -> None:
    gateway.run_json("endpoint update acme/prod", esp_ciphers="aes256", esp_groups="none")

    profile = plistlib.loads(get_profile(gateway, "apple").encode())

    assert "Not tested" in profile["PayloadDescription"]
    authority, connection = profile["PayloadContent"]
    assert authority["PayloadContent"] == ssl.PEM_cert_to_DER_cert(
        gateway.run_text("tenant gateway-ca acme"))
    settings = connection["IKEv2"]
    assert settings["RemoteAddress"] == GATEWAY_ADDRESS
    assert settings["RemoteIdentifier"] == get_gateway_id(gateway)
    assert (settings["AuthName"], settings["ExtendedAuthEnabled"]) == ("alice", 1)
    assert settings["ChildSecurityAssociationParameters"]["EncryptionAlgorithm"] == "AES-256"
    assert settings["EnablePFS"] == 0
    assert connection["DNS"] == {"DNSProtocol": "Cleartext", "ServerAddresses": ["10.2.0.53"],
                                 "SupplementalMatchDomains": ["corp.example"]}


def test_apple_profile_with_certificate(gateway: Cluster) -> None:
    assert "certificate_id" in gateway.run_expecting_error("user update acme/alice",
                                                           certificate_id="</string>@acme.example")
    identity = "alice+mac@acme.example"
    gateway.run_json("user update acme/alice", certificate_id=identity)

    _, credential, connection = plistlib.loads(
        get_profile(gateway, "apple", "certificate").encode())["PayloadContent"]

    assert connection["IKEv2"]["LocalIdentifier"] == identity
    assert connection["IKEv2"]["PayloadCertificateUUID"] == credential["PayloadUUID"]
    assert "CertificateType" not in connection["IKEv2"]


def test_apple_profile_with_ecdsa_certificate_names_the_gateway_authority(gateway: Cluster) -> None:
    gateway.run_json("user update acme/alice", certificate_id="alice@acme.example")

    settings = plistlib.loads(gateway.run_text(
        "user device-config acme/alice", device="apple", authentication="certificate",
        key_type="ecdsa384").encode())["PayloadContent"][-1]["IKEv2"]

    authority = x509.load_pem_x509_certificate(gateway.run_text("tenant gateway-ca acme").encode())
    assert settings["CertificateType"] == "ECDSA384"
    assert f"CN={settings['ServerCertificateIssuerCommonName']}" == (
        authority.subject.rfc4514_string())
    purposes = authority.extensions.get_extension_for_class(x509.ExtendedKeyUsage).value
    assert x509.oid.ExtendedKeyUsageOID.CODE_SIGNING not in purposes


def test_windows_script_with_password(gateway: Cluster) -> None:
    script = get_profile(gateway, "windows")

    assert "Not tested" in script.splitlines()[0]
    commands = parse_powershell(script)
    assert commands["Set-Content"]["-Value"] == gateway.run_text("tenant gateway-ca acme")
    assert commands["Add-VpnConnection"].items() >= {
        "-AuthenticationMethod": "Eap", "-SplitTunneling": None,
        "-DnsSuffix": "corp.example"}.items()
    host_name = commands["Add-VpnConnection"]["-ServerAddress"]
    assert commands["$hostsEntry"]["="] == f"{GATEWAY_ADDRESS} {host_name}"
    for command, parameters in commands.items():
        assert ("-AllUserConnection" in parameters) == ("VpnConnection" in command), command
    assert commands["Set-VpnConnectionIPsecConfiguration"].items() >= {
        "-DHGroup": "Group14", "-CipherTransformConstants": "GCMAES256",
        "-AuthenticationTransformConstants": "GCMAES256"}.items()
    assert commands["Add-VpnConnectionRoute"]["-DestinationPrefix"] == CLOUD_PREFIX
    assert f"alice@{get_gateway_id(gateway)}" in str(commands["Write-Output"]["-InputObject"])


def test_windows_script_disables_the_class_route_of_only_its_connection(gateway: Cluster) -> None:
    pattern = parse_powershell(get_profile(gateway, "windows"))["$settingPattern"]["="]
    section = "[{}]\r\nType=2\r\nDisableClassBasedDefaultRoute={}\r\n\r\n"

    def make_phone_book(value: int) -> str:
        return (section.format("acme-prod-2", 0) + section.format("acme-prod", value)
                + section.format("other", 0))

    for value in (0, 1):
        assert re.sub(str(pattern), r"\g<1>1", make_phone_book(value)) == make_phone_book(1)


@pytest.mark.parametrize("routes, expected_routes, is_split", [
    (["::/0", "10.2.0.0/24"], ["10.2.0.0/24", "8000::/1", "::/1"], True),
    (["0.0.0.0/0", "::/0"], ["8000::/1", "::/1"], False),
    (["0.0.0.0/0"], [], False)])
def test_windows_script_routes_each_family_by_itself(
        gateway: Cluster, routes: list[str], expected_routes: list[str], is_split: bool) -> None:
    gateway.run_json("endpoint update acme/prod --route " + " --route ".join(routes))

    script = get_profile(gateway, "windows")

    assert sorted(re.findall("-DestinationPrefix '(.*)'", script)) == expected_routes
    assert ("-SplitTunneling" in parse_powershell(script)["Add-VpnConnection"]) == is_split


def test_windows_script_requires_a_subject_and_filters_by_issuer(
        gateway: Cluster, office_site: OfficeSite) -> None:
    realm = f"@{get_gateway_id(gateway)}"
    authority = create_authority("Acme laptops").encode_certificate()
    gateway.run_json("tenant update acme",
                     ca_certificates_file=write_file(office_site.directory / "ca.pem", authority))
    gateway.run_json("user update acme/alice", certificate_id=f"alice{realm}")
    assert f"CN=alice, OU={realm}" in gateway.run_expecting_error(
        "user device-config acme/alice", device="windows", authentication="certificate")

    gateway.run_json("user update acme/alice", certificate_id=f"CN=alice, OU={realm}")
    commands = parse_powershell(get_profile(gateway, "windows", "certificate"))

    assert commands["Set-Content"]["-Value"] == authority
    assert commands["Add-VpnConnection"]["-MachineCertificateIssuerFilter"] == "$issuer"


def test_windows_script_with_certificate_escapes_identity(gateway: Cluster) -> None:
    subject = f"O=O'Neil\u2019s $(Get-Date), CN=alice@{get_gateway_id(gateway)}"
    identity = gateway.run_json("user update acme/alice", certificate_id=subject)["certificate_id"]

    commands = parse_powershell(get_profile(gateway, "windows", "certificate"))

    assert commands["Add-VpnConnection"]["-AuthenticationMethod"] == "MachineCertificate"
    assert str(commands["Write-Output"]["-InputObject"]).endswith(identity)


def test_invalid_requests_name_their_cause_and_change_nothing(gateway: Cluster) -> None:
    gateway.run_json("tunnel create acme/office", **make_tunnel_options())
    gateway.run_json("endpoint update acme/prod", ike_groups="x25519")
    configuration = gateway.run_text("export")
    expected_errors = {
        "endpoint update acme/prod --address-pool 10.1.0.0/23": "of tunnel 'office'",
        "endpoint update acme/prod --dns-domain a';b": "expected a domain name",
        "tunnel update acme/office --remote-prefix 10.9.0.0/25": "is in the address pool",
        "user update acme/alice --network test": "'acme/test' does not exist",
        "user device-config acme/alice --device windows": "ike_groups must have one of modp2048",
        "user device-config acme/alice --device apple --authentication certificate":
            "has no certificate_id",
        r"user create acme/RETAIL\bob --network prod": "without a Windows domain",
        "session delete acme/office": "expected 'session-'"}

    for command, expected_error in expected_errors.items():
        assert expected_error in gateway.run_expecting_error(command)

    assert gateway.run_text("export") == configuration
    assert "alice" in configuration and "password" not in configuration
