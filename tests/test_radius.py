"""strongSwan laptops sign in against Debian's FreeRADIUS, inside their tenant's network."""

import contextlib
import csv
import re
import signal
from collections.abc import Iterator
from pathlib import Path

import pytest

from harness.cluster import (CLOUD_HOST, OFFICE_HOST, ROUTER_MAC, Cluster, make_network_options,
                             scrape_metrics)
from harness.laptop import ADDRESS_POOL, ENDPOINT, Laptop, RemoteEndpoint
from harness.namespace import NetworkNamespace
from harness.namespace_site import GATEWAY_ADDRESS, VXLAN_ADDRESS
from harness.office import CLOUD_HOSTS, Office, OfficeSite, probe_path
from harness.pki import create_authority, issue_credential, write_file
from harness.process import wait_until
from harness.radius import SECRET, RadiusServer

pytestmark = pytest.mark.interop

ALICE = "alice.smith@retail.example"
STAFF = 'Class = "Staff"'


@pytest.fixture
def endpoint(office_site: OfficeSite) -> Iterator[RemoteEndpoint]:
    office_site.set_cloud_prefixes(CLOUD_HOSTS)
    with contextlib.ExitStack() as resources:
        yield RemoteEndpoint(office_site, resources)


def start_cloud_server(endpoint: RemoteEndpoint, users: dict[str, str]) -> RadiusServer:
    return RadiusServer(endpoint, endpoint.site.cloud, CLOUD_HOST, users)


def kill_process(cluster: Cluster, name: str) -> None:
    cluster.signal_process(name, signal.SIGKILL)


def wait_for_controller(endpoint: RemoteEndpoint, metric: str) -> str:
    """Return the name of the one controller on which metric is not zero."""
    def find_controller() -> str | None:
        processes = endpoint.cluster.list_processes()
        with endpoint.site.gateway.enter_with_calling_thread():
            names = [name for name, process in processes.items()
                     if process["role"] == "controller" and scrape_metrics(process)[metric]]
        return names[0] if len(names) == 1 else None

    return wait_until(find_controller, f"one controller has {metric}")


@pytest.mark.dpdk
def test_sessions_survive_faults_and_are_accounted(endpoint: RemoteEndpoint) -> None:
    cluster = endpoint.cluster
    server = start_cloud_server(endpoint, {ALICE: STAFF})
    assert server.service_address == ADDRESS_POOL.partition("/")[0]
    laptop = Laptop(endpoint, "password", ALICE, is_local=False)

    session = laptop.sign_in()

    assert (session["user"], session["authentication"]) == (ALICE, "radius")
    assert session["groups"] == ["staff"]
    start = server.wait_for_record(session["name"], "Start")
    assert (start["User-Name"], start["Framed-IP-Address"]) == (ALICE, laptop.get_address())
    name = f"acme/{session['name']}"
    node = cluster.run_json(f"session move {name}")["node"]
    assert laptop.wait_for_session()["node"] == node != session["node"]
    kill_process(cluster, node)
    kill_process(cluster, wait_for_controller(endpoint, "ipsecgw_controller_is_scheduler"))
    assert laptop.wait_for_session()["name"] == session["name"]
    cluster.run_json("cluster up")
    wait_until(lambda: int(cluster.run_json(f"session show {name}")["inbound_packets"]),
               "the session's traffic is counted")

    assert "Session-Context-Not-Found" in server.send_disconnect('User-Name = "bob"')
    assert "Received Disconnect-ACK" in server.send_disconnect(
        f'Acct-Session-Id = "{session["name"]}", Message-Authenticator = 0x00')

    laptop.wait_for_disconnection()
    stop = server.wait_for_record(session["name"], "Stop")
    assert int(stop["Acct-Input-Octets"]) > 0 and stop["Class"] == "0x" + b"Staff".hex()
    assert laptop.read_log().count("EAP method EAP_MSCHAPV2 succeeded") == 1
    for path in (cluster.state_directory / "logs").iterdir():
        assert SECRET.encode() not in path.read_bytes()


@pytest.mark.one_data_path
def test_removed_server_gets_the_stop_of_its_sessions(endpoint: RemoteEndpoint) -> None:
    server = start_cloud_server(endpoint, {ALICE: STAFF})
    session = Laptop(endpoint, "password", ALICE, is_local=False).sign_in()
    server.wait_for_record(session["name"], "Start")

    endpoint.cluster.run_json(f"endpoint update {ENDPOINT}", radius_server="")

    assert server.wait_for_record(session["name"], "Stop")["User-Name"] == ALICE


@pytest.mark.one_data_path
def test_eap_tls_in_fragments_and_refusals(endpoint: RemoteEndpoint) -> None:
    site = endpoint.site
    site.cloud.run_commands(f"ip route add {ADDRESS_POOL} dev vxlan0 mtu lock 576")
    endpoint.resources.callback(site.cloud.run_commands, f"ip route del {ADDRESS_POOL}")
    server = start_cloud_server(endpoint, {"alice": STAFF})
    laptop = Laptop(endpoint, "eap-tls", is_local=False)
    laptop.install_authority(server.authority)
    laptop.install_credential(issue_credential("alice", endpoint.authority, "rsa", ["alice"]))

    session = laptop.sign_in()

    assert "EAP method EAP_TLS succeeded" in laptop.read_log()
    assert session["user"] == "alice"
    site.cluster.run_json(f"session move acme/{session['name']}")
    kill_process(site.cluster, laptop.wait_for_session()["node"])
    kill_process(site.cluster, wait_for_controller(endpoint, "ipsecgw_controller_is_scheduler"))
    assert laptop.wait_for_session()["name"] == session["name"]
    site.cluster.run_json("cluster up")

    other_authority = create_authority("Other")
    laptop.install_credential(issue_credential("alice", other_authority, "rsa", ["alice"]))
    laptop.expect_refusal()
    assert '"alice"' in endpoint.wait_for_event("radius_rejected")["message"]


@pytest.mark.one_data_path
def test_push_approval_survives_its_controller(endpoint: RemoteEndpoint) -> None:
    cluster = endpoint.cluster
    server = start_cloud_server(endpoint, {"alice": STAFF})
    hold_path = write_file(server.directory / "hold", "")
    laptop = Laptop(endpoint, "password", is_local=False)
    laptop.start_daemon(daemon_settings="retransmit_timeout = 1\nretransmit_base = 1\n"
                                        "retransmit_tries = 60")
    wait_until((server.directory / "waiting").exists, "the server waits for the approval")

    kill_process(cluster, wait_for_controller(endpoint, "ipsecgw_radius_pending_sign_ins"))
    cluster.run_json("cluster up")
    wait_for_controller(endpoint, "ipsecgw_radius_pending_sign_ins")
    hold_path.unlink()

    assert laptop.wait_for_session()["user"] == "alice"
    assert laptop.read_log().count("EAP_IDENTITY") == 1


@pytest.mark.one_data_path
def test_groups_select_the_routes_that_nodes_enforce(endpoint: RemoteEndpoint) -> None:
    site, cluster = endpoint.site, endpoint.cluster
    cluster.run_json(f"endpoint update {ENDPOINT} --group-route Contractors=10.2.0.0/25 "
                     "--group-route staff=10.2.0.0/16", requires_group="true")
    local_laptop = Laptop(endpoint, "certificate", "dave")
    local_laptop.expect_refusal()
    endpoint.wait_for_event("no_group")
    cluster.run_json(f"user update {local_laptop.user}", group="CONTRACTORS")
    start_cloud_server(endpoint, {"bob": 'Filter-Id = "contractors"', "alice": STAFF})

    def probe_other_subnet(laptop: Laptop) -> list[bool]:
        return [probe_path(site.office, laptop.get_address(), site.cloud, CLOUD_HOSTS[1]),
                probe_path(site.cloud, CLOUD_HOSTS[1], site.office, laptop.get_address())]

    for laptop in (local_laptop, Laptop(endpoint, "password", "bob", is_local=False)):
        assert laptop.sign_in()["groups"] == ["contractors"]
        assert "remote 10.2.0.0/25\n" in laptop.daemon.run_swanctl("--list-sas")
        assert not any(probe_other_subnet(laptop))
        laptop.kill_daemon()

    # This laptop keeps its wide selectors, so only the node can stop its packets.
    laptop = Laptop(endpoint, "password", is_local=False)
    laptop.sign_in()
    wait_until(lambda: all(probe_other_subnet(laptop)), "staff reach the other subnet")
    cluster.run_json(f"endpoint update {ENDPOINT} --group-route staff=10.2.0.0/25")
    wait_until(lambda: not any(probe_other_subnet(laptop)), "the other subnet is closed")
    assert "remote 10.2.0.0/16\n" in laptop.daemon.run_swanctl("--list-sas")
    assert laptop.wait_for_session()["user"] == "alice"
    assert [session["user"] for session in endpoint.list_sessions()] == ["alice"]


@pytest.mark.one_data_path
def test_server_decides_again_at_session_timeout(endpoint: RemoteEndpoint) -> None:
    server = start_cloud_server(endpoint, {"alice": "Session-Timeout = 8"})
    laptop = Laptop(endpoint, "password", is_local=False)
    session = laptop.sign_in()
    server.kill_daemon()
    write_file(server.directory / "users", "")
    server.start_daemon()

    endpoint.wait_for_event("radius_rejected")
    server.wait_for_record(session["name"], "Stop")
    assert endpoint.list_sessions() == []


@pytest.mark.one_data_path
def test_name_from_the_server_stays_text_in_usage(endpoint: RemoteEndpoint) -> None:
    name = '=sum(1,"2")'
    start_cloud_server(endpoint, {"alice": f"User-Name = '{name}'"})
    assert Laptop(endpoint, "password", is_local=False).sign_in()["user"] == name

    def has_row() -> bool:
        rows = csv.DictReader(endpoint.cluster.run_text("usage acme --csv").splitlines())
        return f"'{name}" in [row["user"] for row in rows]

    wait_until(has_row, "usage has the name as text")


def test_server_in_an_office(endpoint: RemoteEndpoint, office_site: OfficeSite) -> None:
    site = endpoint.site
    namespace = endpoint.resources.enter_context(contextlib.closing(NetworkNamespace()))
    site.gateway.add_link("wan1", "203.0.113.1", namespace, "203.0.113.2")
    namespace.run_commands("ip address add 10.1.1.1/32 dev lo",
                           f"ip route add {GATEWAY_ADDRESS} via 203.0.113.1")
    office = Office(office_site, endpoint.resources, namespace=namespace,
                    remote_prefix="10.1.1.0/24")
    server = RadiusServer(endpoint, namespace, "10.1.1.1", {"alice": STAFF})
    office.start_device(office.get_device_config())
    office.wait_for_paths(["10.1.1.1"])
    laptop = Laptop(endpoint, "password", is_local=False)

    server.wait_for_record(laptop.sign_in()["name"], "Start")
    office.kill_node()
    assert "Received Disconnect-ACK" in server.send_disconnect('User-Name = "alice"')
    laptop.wait_for_disconnection()
    laptop.sign_in()


@pytest.mark.one_data_path
def test_tenants_with_one_server_address_never_mix(endpoint: RemoteEndpoint) -> None:
    site, cluster, resources = endpoint.site, endpoint.cluster, endpoint.resources
    other_cloud = resources.enter_context(contextlib.closing(NetworkNamespace()))
    site.gateway.add_link("vtep1", "198.51.101.1", other_cloud, "198.51.101.2")
    other_cloud.run_commands(
        f"ip route add {VXLAN_ADDRESS} via 198.51.101.1",
        f"ip link add vxlan0 address {ROUTER_MAC} mtu 1400 type vxlan id 99 local 198.51.101.2 "
        f"remote {VXLAN_ADDRESS} dstport 4789")
    other_cloud.configure_interface("vxlan0", CLOUD_HOST)
    other_cloud.run_commands(f"ip route add {ADDRESS_POOL} via 169.254.0.1 dev vxlan0 onlink")
    cluster.run_json("tenant create globex")
    resources.callback(cluster.run_json, "tenant delete globex")
    cluster.run_json("network create globex/prod",
                     **make_network_options(vni=99, vtep="198.51.101.2"))
    resources.callback(cluster.run_json, "network delete globex/prod")
    other_endpoint = RemoteEndpoint(site, resources, tenant="globex", cloud=other_cloud)
    server = start_cloud_server(endpoint, {"alice": STAFF})
    other_server = RadiusServer(other_endpoint, other_cloud, CLOUD_HOST, {"alice": STAFF},
                                password="the password at globex")
    laptop = Laptop(endpoint, "password", is_local=False)
    other_laptop = Laptop(other_endpoint, "password", is_local=False)

    other_laptop.expect_refusal()
    other_laptop.kill_daemon()
    assert "Received Access-Request" not in server.read_log()
    session = laptop.sign_in()
    assert "Session-Context-Not-Found" in other_server.send_disconnect(
        f'Acct-Session-Id = "{session["name"]}"')

    server.kill_daemon()
    laptop.start_daemon()
    wait_until(lambda: "EAP/RES/ID" in laptop.read_log(), "acme's sign-in waits for its server")
    laptop.kill_daemon()
    assert other_laptop.sign_in(password="the password at globex")["tenant"] == "globex"
    event = endpoint.wait_for_event("radius_timeout")
    assert event["message"] == (
        f"RADIUS server {CLOUD_HOST}:1812 did not answer {server.service_address} within 9 s")
    assert "service_address" in event["advice"]
    assert "radius_timeout" not in [event["kind"] for event in other_endpoint.list_events()]


def test_settings_are_validated_exported_and_restored(cluster: Cluster, tmp_path: Path) -> None:
    cluster.run_json("tenant create acme")
    cluster.run_json(f"network create {ENDPOINT}", **make_network_options())
    cluster.run_json(f"endpoint create {ENDPOINT}", address_pool="10.9.0.0/22", committed_rate="1M")
    secret_file = write_file(tmp_path / "secret", f"\ufeff{SECRET}\r\n")
    update = f"endpoint update {ENDPOINT}"
    for options, expected_error in [
        ("--radius-server 10.2.0.10", "is required with radius_servers"),
        ("--radius-server radius.example", "expected the IPv4 address"),
        ("--radius-server fd02::10", "expected the IPv4 address"),
        (f"--radius-server 10.9.0.5 --radius-secret-file {secret_file}", "in the address pool"),
        (f"--radius-server {OFFICE_HOST} --radius-secret-file {secret_file} "
         "--address-pool 10.9.0.0/31", "at least 4 addresses"),
        ("--radius-timeout 3m", "radius.timeout"),
        ("--group-route staff", "expected GROUP=PREFIX"),
    ]:
        assert re.search(expected_error, cluster.run_expecting_error(f"{update} {options}"))

    shown = cluster.run_json(f"{update} --radius-server 10.2.0.10 --radius-server 10.2.0.11:1645",
                             radius_secret_file=secret_file, group_route=" CN=Staff = 10.2.0.0/25")

    assert shown["radius_servers"] == ["10.2.0.10", "10.2.0.11:1645"]
    assert shown["group_routes"] == ["cn=staff=10.2.0.0/25"]
    assert SECRET not in str(shown) + cluster.run_text("export") + cluster.run_text("audit list")
    assert cluster.run_json(f"{update} --address-pool 10.8.0.0/24 --address-pool 10.9.0.0/24"
                            )["service_address"] == "10.9.0.0"
    exported_text = cluster.run_text("export --secrets")
    assert f'radius_secret: "{SECRET}"' in exported_text
    backup_path = tmp_path / "backup"
    cluster.run_json(f"store backup {backup_path}")
    assert SECRET.encode() not in backup_path.read_bytes()
    for command in (f"store restore {backup_path} --revive tunnels",
                    f"apply -f {write_file(tmp_path / 'export.yaml', exported_text)}"):
        cluster.run_json(f"endpoint delete {ENDPOINT}")
        cluster.run_json(command)
        assert f'radius_secret: "{SECRET}"' in cluster.run_text("export --secrets")
    assert cluster.run_json(update, radius_server="")["service_address"] is None
