"""The commands for endpoints and users, and the profiles for Apple and Windows."""

import plistlib
import re
import ssl
from collections.abc import Iterator

import pytest

from harness.cluster import CLOUD_PREFIX, Cluster, make_tunnel_options
from harness.namespace_site import GATEWAY_ADDRESS
from harness.office import OfficeSite
from harness.pki import write_file

PASSWORD = "correct horse"
# The subset of PowerShell in which no text is evaluated: literals, variables and plain words.
POWERSHELL_TOKEN = re.compile(r"(?:#.*|`\n| +)|('(?:[^']|'')*'|[-$]?[A-Za-z][\w-]*|=|\n)")


def parse_powershell(script: str) -> dict[str, dict[str, str | None]]:
    """Return the named parameters of each command. A switch has the value None."""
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
    assert connection["DNS"] == {"ServerAddresses": ["10.2.0.53"],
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


def test_windows_script_with_password(gateway: Cluster) -> None:
    script = get_profile(gateway, "windows")

    assert "Not tested" in script.splitlines()[0]
    commands = parse_powershell(script)
    assert commands["Set-Content"]["-Value"] == gateway.run_text("tenant gateway-ca acme")
    assert commands["Add-VpnConnection"].items() >= {
        "-ServerAddress": GATEWAY_ADDRESS, "-AuthenticationMethod": "Eap",
        "-SplitTunneling": None}.items()
    assert commands["Set-VpnConnectionIPsecConfiguration"].items() >= {
        "-DHGroup": "ECP256", "-CipherTransformConstants": "GCMAES256",
        "-AuthenticationTransformConstants": "GCMAES256"}.items()
    assert commands["Add-VpnConnectionRoute"]["-DestinationPrefix"] == CLOUD_PREFIX
    assert f"alice@{get_gateway_id(gateway)}" in str(commands["Write-Output"]["-InputObject"])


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
        "user device-config acme/alice --device windows": "ike_groups must have one of ecp256",
        "user device-config acme/alice --device apple --authentication certificate":
            "has no certificate_id",
        "session delete acme/office": "expected 'session-'"}

    for command, expected_error in expected_errors.items():
        assert expected_error in gateway.run_expecting_error(command)

    assert gateway.run_text("export") == configuration
    assert "alice" in configuration and "password" not in configuration
