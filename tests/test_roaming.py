"""A roaming strongSwan keeps its SAs through address changes, rekeys, moves and failures."""

import contextlib
import signal
from collections.abc import Iterator
from pathlib import Path

import pytest

from harness.cluster import CLOUD_HOST, OFFICE_HOST
from harness.host_traffic import PingTraffic
from harness.laptop import Laptop, RemoteEndpoint
from harness.namespace_site import DEVICE_ADDRESS
from harness.office import Office, OfficeSite, probe_path
from harness.process import wait_until
from harness.strongswan import StrongSwan
from harness.timing import Timing
from harness.traffic_history import Exchange

pytestmark = pytest.mark.interop


@pytest.fixture
def site(tmp_path: Path, data_path: str) -> Iterator[OfficeSite]:
    with contextlib.ExitStack() as resources:
        yield OfficeSite(tmp_path, resources, data_path)


def get_field(site: OfficeSite, show_command: str, name: str) -> str:
    return str(site.cluster.run_json(show_command)[name])


def change_address(site: OfficeSite, show_command: str, old_address: str, new_address: str) -> None:
    setting = Path("/proc/sys/net/ipv4/conf/wan0/promote_secondaries")
    site.office.call_function(lambda: setting.write_text("1"))
    site.office.run_commands(f"ip address add {new_address}/24 dev wan0",
                             f"ip address del {old_address}/24 dev wan0")
    wait_until(lambda: get_field(site, show_command, "peer_endpoint") == f"{new_address}:4500",
               f"the gateway follows the device to {new_address}")


def rekey_from_device(daemon: StrongSwan) -> None:
    for state, option in (("INSTALLED", "--child-id"), ("ESTABLISHED", "--ike-id")):
        old_id = max(wait_until(lambda: daemon.list_sa_ids(state), f"an SA is {state}"))
        daemon.run_swanctl(f"--rekey {option} {old_id}")
        wait_until(lambda: min(daemon.list_sa_ids(state), default=0) > old_id, "it is replaced")


@pytest.mark.parametrize("authentication", ["password", "certificate"])
def test_laptop_keeps_session_and_lease(site: OfficeSite, authentication: str,
                                        timing: Timing) -> None:
    cluster = site.cluster
    endpoint = RemoteEndpoint(site, site.resources, child_lifetime="5s", ike_lifetime="7s")
    laptop = Laptop(endpoint, authentication)
    session = laptop.sign_in()
    show_command = f"session show acme/{session['name']}"
    traffic = PingTraffic(site, "ping")
    traffic.start_ping(site.cloud, f"-i 0.005 {laptop.get_address()}")
    traffic.wait_for_replies()

    rekey_from_device(laptop.daemon)
    assert cluster.run_json(f"session move acme/{session['name']}")["node"] != session["node"]
    wait_until(lambda: len(site.read_history().list_completed_rekeys()) == 4,
               "each end has rekeyed the child and the IKE SA")
    assert traffic.get_lost_ping_ratio() < 0.001

    change_address(site, show_command, DEVICE_ADDRESS, "192.0.2.3")
    traffic.wait_for_replies()
    node = get_field(site, show_command, "node")
    with site.replay_latest_packets():
        cluster.signal_process(node, signal.SIGKILL)
        wait_until(lambda: get_field(site, show_command, "node") != node, f"it has left {node}")
        traffic.wait_for_replies()
    # Whichever controllers hold the session's shard and the scheduler, each is taken over.
    for controller in ("controller-1", "controller-2", "controller-3"):
        cluster.signal_process(controller, signal.SIGKILL)
        wait_until(lambda: cluster.try_command(f"session move acme/{session['name']}"),
                   f"the session moves without {controller}")
        cluster.run_json("cluster up")
    change_address(site, show_command, "192.0.2.3", "192.0.2.4")
    traffic.wait_for_replies()

    assert cluster.run_json(show_command)["addresses"] == session["addresses"]
    assert laptop.read_log().count("N(UPD_SA_ADDR)") >= 2
    history = site.read_history()
    history.check_safety()
    assert history.count_requests(Exchange.IKE_SA_INIT, is_from_gateway=False) == 1
    assert traffic.get_duplicate_ping_count() == 0
    timing.check_outage(traffic.get_max_outage_seconds())


def test_idle_office_is_reached_at_new_address(site: OfficeSite) -> None:
    office = Office(site, site.resources)
    office.connect_device(mobike="yes")

    # The office sends no further ESP packet, so only MOBIKE can tell the nodes.
    change_address(site, f"tunnel show {office.tunnel}", DEVICE_ADDRESS, "192.0.2.3")

    for make_change in (lambda: None, office.kill_node):
        make_change()
        wait_until(lambda: probe_path(site.cloud, CLOUD_HOST, site.office, OFFICE_HOST),
                   "a packet reaches the office")
    assert {datagram.source for datagram in site.read_history().inbound_esp} == {DEVICE_ADDRESS}
