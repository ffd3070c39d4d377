"""An unmodified strongSwan signs in as a laptop, or is refused with an event that says why."""

import contextlib
import ipaddress
import re
import time
from collections.abc import Iterator

import pytest

from harness.api import CheckedConnection
from harness.cluster import CLOUD_PREFIX, OFFICE_PREFIX, ROUTER_MAC, make_network_options
from harness.laptop import (ADDRESS_POOL, ENDPOINT, PASSWORD, WITHOUT_RESPONDER_ID, Laptop,
                            RemoteEndpoint)
from harness.namespace_site import DEVICE_ADDRESS, VTEP_ADDRESS
from harness.nat_host import NatHost
from harness.office import OfficeSite
from harness.pki import create_authority, issue_credential, write_file
from harness.process import wait_until

pytestmark = pytest.mark.interop

# Sign-ins that start in one such interval share the answers to the probes of an exhausted pool.
PROBE_SAMPLE_INTERVAL_SECONDS = 1.0


@pytest.fixture
def endpoint(office_site: OfficeSite) -> Iterator[RemoteEndpoint]:
    with contextlib.ExitStack() as resources:
        yield RemoteEndpoint(office_site, resources)


def test_laptop_gets_addresses_dns_and_routes(endpoint: RemoteEndpoint) -> None:
    site = endpoint.site
    site.cluster.run_json(f"network update {ENDPOINT} --prefix {CLOUD_PREFIX} --prefix fd02::/64",
                          vtep=VTEP_ADDRESS, router_mac=ROUTER_MAC)
    site.cloud.run_commands("ip address add fd02::5/64 dev vxlan0 nodad",
                            "ip route add fd01::/64 via fe80::1 dev vxlan0")
    site.cluster.run_json(
        f"endpoint update {ENDPOINT} --address-pool {ADDRESS_POOL} --address-pool fd01::/64 "
        "--dns-server 10.2.0.53 --dns-server fd02::53 --dns-domain Corp.Example. "
        "--route 10.2.0.0/25 --route fd02::/64")
    laptop = Laptop(endpoint, "password")

    session = laptop.sign_in(child_settings=f"local_ts = {OFFICE_PREFIX}, fd01::/64\n"
                                            "remote_ts = 0.0.0.0/0, ::/0\n"
                                            "updown = /usr/bin/printenv PLUTO_DNS4_1 PLUTO_DNS6_1")

    ipv4_address, ipv6_address = session["addresses"]
    assert ipaddress.ip_address(ipv4_address) in ipaddress.ip_network(ADDRESS_POOL)
    assert (session["user"], session["authentication"]) == ("alice", "password")
    listing = laptop.daemon.run_swanctl("--list-sas")
    assert f"local  {ipv4_address}/32 {ipv6_address}/128\n" in listing
    assert "remote 10.2.0.0/25 fd02::/64\n" in listing
    wait_until(lambda: "updown: fd02::53" in laptop.read_log(), "the laptop has its DNS servers")
    assert "updown: 10.2.0.53" in laptop.read_log()
    site.office.run_commands(f"ping -c 1 -i 0.2 -w 30 -I {ipv6_address} fd02::5")
    assert site.cluster.run_json("tunnel list")["tunnels"] == []

    site.cluster.run_json(f"endpoint update {ENDPOINT}", route="10.2.0.64/26")
    wait_until(lambda: not any(laptop.probe_paths()), "the session has lost the removed route")
    assert session["coverage"] == "full"

    site.cluster.run_json(f"endpoint update {ENDPOINT}", route="10.2.0.128/25")
    wait_until(lambda: bool(site.cluster.run_json("session list --coverage partial")["sessions"]),
               "the session lacks a child SA for its only route")
    assert endpoint.list_sessions()[0]["missing_selectors"] == [
        {"network_prefixes": ["10.2.0.128/25"], "remote_prefixes": [f"{ipv4_address}/32"]}]


@pytest.mark.parametrize("authentication", ["password", "certificate"])
def test_without_responder_identity_only_realm_selects_endpoint(endpoint: RemoteEndpoint,
                                                                authentication: str) -> None:
    cluster, qualified_name = endpoint.cluster, f"alice@{endpoint.gateway_id}"
    directory = endpoint.site.directory
    # Another tenant has the same authority, user, password and certificate_id, and had them first.
    other_resources: dict[str, dict[str, object]] = {
        "tenant {} globex": {"ca_certificates_file": directory / "ca.pem"},
        "network {} globex/prod": make_network_options(vni=99, vtep=VTEP_ADDRESS),
        "endpoint {} globex/prod": {"address_pool": ADDRESS_POOL, "committed_rate": "1mbit"},
        "user {} globex/alice": {"network": "prod",
                                 "password_file": write_file(directory / "password", PASSWORD),
                                 "certificate_id": f"C=KE, O=Acme, CN={qualified_name}"}}
    for command, options in other_resources.items():
        cluster.run_json(command.format("create"), **options)
        endpoint.resources.callback(cluster.run_json, command.format("delete"))
    laptop = Laptop(endpoint, authentication, common_name=qualified_name)
    windows_settings = WITHOUT_RESPONDER_ID
    if authentication == "password":
        laptop.expect_refusal(connection_settings=WITHOUT_RESPONDER_ID)
        windows_settings += f"\nlocal {{\n id = {DEVICE_ADDRESS}\n eap_id = {qualified_name}\n }}"

    assert laptop.sign_in(connection_settings=windows_settings)["tenant"] == "acme"
    first_request = laptop.read_log().partition("generating IKE_AUTH request 1")[2].splitlines()[0]
    assert "IDr" not in first_request


@pytest.mark.parametrize("name, typed_names", [
    ("alice.smith@retail.example", ["", "Alice.Smith@Retail.Example"]),
    ("alice", [r"RETAIL\Alice", "alice@retail.example"])])
def test_user_names_as_directories_write_them(endpoint: RemoteEndpoint, name: str,
                                              typed_names: list[str]) -> None:
    laptop = Laptop(endpoint, "password", name)
    assert endpoint.cluster.run_json(f"user show acme/{name.upper()}")["name"] == name

    for typed_name in typed_names:
        session = laptop.sign_in(typed_name=typed_name)
        assert session["user"] == name
        assert f"sending '{typed_name or name}'" in laptop.read_log()
        assert session["name"] in endpoint.cluster.run_text("session list", user=name.upper())


def test_gateway_certificate_has_the_host_name_of_the_windows_script(
        endpoint: RemoteEndpoint) -> None:
    laptop = Laptop(endpoint, "password")
    script = endpoint.cluster.run_text(f"user device-config {laptop.user}", device="windows")
    [host_name] = re.findall(r"-ServerAddress '([\w-]+\.ipsecgw\.internal)'", script)

    laptop.sign_in(connection_settings=WITHOUT_RESPONDER_ID,
                   typed_name=f"alice@{endpoint.gateway_id}")

    assert host_name in laptop.daemon.run_swanctl("--list-certs --type x509")


def test_guessing_is_limited(endpoint: RemoteEndpoint) -> None:
    laptop = Laptop(endpoint, "password")
    for _ in range(5):
        laptop.expect_refusal(password="wrong password")
    laptop.expect_refusal()

    event = endpoint.wait_for_event("wrong_password")
    assert "alice" in event["message"] and DEVICE_ADDRESS in event["message"]
    assert "--password-file" in event["advice"]
    endpoint.wait_for_event("too_many_failures")
    assert endpoint.list_sessions() == []


def test_revoking_user_or_deleting_session_disconnects(endpoint: RemoteEndpoint) -> None:
    laptop = Laptop(endpoint, "password")
    laptop.sign_in()
    endpoint.cluster.run_json(f"user update {laptop.user}", revoked="true")
    assert endpoint.list_sessions() == []
    laptop.wait_for_disconnection()
    laptop.expect_refusal()
    assert "is revoked" in endpoint.wait_for_event("access_denied")["message"]

    endpoint.cluster.run_json(f"user update {laptop.user}", revoked="false")
    endpoint.cluster.run_json(f"session delete acme/{laptop.sign_in()['name']}")
    laptop.wait_for_disconnection()


def test_laptop_does_not_reopen_a_session_that_the_gateway_ended(endpoint: RemoteEndpoint) -> None:
    laptop = Laptop(endpoint, "password")
    endpoint.cluster.run_json(f"session delete acme/{laptop.sign_in()['name']}")

    # strongSwan starts its close_action before it answers the DELETE.
    wait_until(lambda: "generating INFORMATIONAL response"
               in laptop.read_log().partition("received DELETE for IKE_SA")[2],
               "the laptop has answered the DELETE")

    assert "restarting CHILD_SA" not in laptop.read_log()
    assert laptop.read_log().count("initiating IKE_SA") == 1
    assert endpoint.list_sessions() == []


def test_only_trusted_certificates_of_users_sign_in(endpoint: RemoteEndpoint) -> None:
    laptop = Laptop(endpoint, "certificate")
    laptop.sign_in()
    revocation_list = endpoint.authority.encode_revocation_list([laptop.credential])
    endpoint.cluster.run_json("tenant update acme", revocation_lists_file=write_file(
        endpoint.site.directory / "crl.pem", revocation_list))
    laptop.wait_for_disconnection()

    refused_credentials = {
        "certificate_revoked": laptop.credential,
        "certificate_expired": issue_credential("alice", endpoint.authority, remaining_days=-1),
        "certificate_untrusted": issue_credential("alice", create_authority("Other")),
        "unknown_user": issue_credential("bob", endpoint.authority)}
    for credential in refused_credentials.values():
        laptop.install_credential(credential)
        laptop.expect_refusal()
    for kind in refused_credentials:
        assert endpoint.wait_for_event(kind)["advice"]
    wait_until(lambda: not endpoint.list_sessions(), "the revoked certificate's session ends")


def test_session_counts_against_tenant_quota(endpoint: RemoteEndpoint) -> None:
    endpoint.cluster.run_json("tenant update acme", max_committed_rate="4mbit")
    endpoint.resources.callback(endpoint.cluster.run_json, "tenant update acme",
                                max_committed_rate="unlimited")
    laptop = Laptop(endpoint, "certificate")
    laptop.expect_refusal()
    assert "max_committed_rate" in endpoint.wait_for_event("session_refused")["message"]

    updated = endpoint.cluster.run_json(f"endpoint update {ENDPOINT}", committed_rate="4mbit")
    assert updated["committed_packet_rate"] == 1000
    assert laptop.sign_in()["committed_rate"] == 4_000_000


def test_lease_of_unreachable_laptop_is_reclaimed(endpoint: RemoteEndpoint) -> None:
    endpoint.cluster.run_json(f"endpoint update {ENDPOINT}", address_pool="10.1.0.200")
    first_laptop = Laptop(endpoint, "password")
    second_laptop = Laptop(endpoint, "password", "bob",
                           namespace=NatHost(endpoint.site, endpoint.resources).namespace)
    first_laptop.sign_in()
    second_laptop.expect_refusal()
    endpoint.wait_for_event("no_address")
    time.sleep(PROBE_SAMPLE_INTERVAL_SECONDS)

    first_laptop.kill_daemon()
    endpoint.cluster.run_json(f"endpoint update {ENDPOINT}", dpd_delay="1s", dpd_timeout="5s")
    assert second_laptop.sign_in()["addresses"] == ["10.1.0.200"]
    second_laptop.kill_daemon()
    wait_until(lambda: not endpoint.list_sessions(), "the session is reclaimed")
    wait_until(lambda: any(event["kind"] == "peer_unresponsive" and "user bob" in event["message"]
                           for event in endpoint.list_events()), "an event names the user")
    assert first_laptop.sign_in()["addresses"] == ["10.1.0.200"]


@pytest.mark.parametrize("make_before_break", ["yes", "no"])
def test_reauthentication_keeps_address(endpoint: RemoteEndpoint, make_before_break: str) -> None:
    laptop = Laptop(endpoint, "password")
    session = laptop.sign_in(daemon_settings=f"make_before_break = {make_before_break}")

    laptop.daemon.run_swanctl("--rekey --reauth --ike acme-prod")

    wait_until(lambda: laptop.daemon.list_sa_ids("ESTABLISHED") == [2], "the IKE SA is replaced")
    new_session = laptop.wait_for_session()
    assert (new_session["name"] == session["name"]) == (make_before_break == "yes")
    assert new_session["addresses"] == session["addresses"]


def test_restored_backup_has_endpoint_and_password(endpoint: RemoteEndpoint) -> None:
    cluster, path = endpoint.cluster, endpoint.site.directory / "backup"
    laptop = Laptop(endpoint, "password")
    cluster.run_json(f"store backup {path}")
    cluster.run_json(f"user delete {laptop.user}")

    cluster.run_json(f"store restore {path}", revive="all")

    wait_until(lambda: cluster.try_command(f"user show {laptop.user}"), "the user is restored")
    cluster.run_json("cluster up")  # Waits until the nodes have joined again.
    laptop.sign_in()


def test_tenant_token_shows_and_ends_session(endpoint: RemoteEndpoint) -> None:
    session = Laptop(endpoint, "password").sign_in()
    path = f"/v1/tenants/{session['tenant']}/sessions/{session['name']}"
    token = endpoint.cluster.run_json(f"token create {session['tenant']}/admin")["token"]
    endpoint.resources.callback(endpoint.cluster.run_json,
                                f"token delete {session['tenant']}/admin")
    api = endpoint.site.gateway.call_function(lambda: CheckedConnection(endpoint.cluster, token))

    visible_session = api.call_api("GET", path)
    api.call_api("DELETE", path)

    assert visible_session["user"] == "alice" and "node" not in visible_session
    assert api.send_request("GET", path).status == 404
