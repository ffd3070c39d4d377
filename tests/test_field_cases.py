"""The field cases of docs/compatibility.md that strongSwan can produce."""

import contextlib
import itertools
import re
import signal
from collections.abc import Iterator

import pytest

from harness.cluster import make_tunnel_options
from harness.namespace_site import DEVICE_ADDRESS, GATEWAY_ADDRESS
from harness.office import (CLOUD_HOSTS, NO_RESTART, OFFICE_HOSTS, RESPONDER_ONLY, Office,
                            OfficeSite, get_prefix)
from harness.process import wait_until
from harness.traffic_history import NAT_T_PORT, Exchange

pytestmark = pytest.mark.interop

# Matches an IKE message on the NAT traversal port, if its exchange type and flags follow.
IKE_MATCH = "udp dport 4500 @th,64,32 0 @th,240,16"
SIX_PROPOSALS = "aes128-sha1, aes256-sha1, aes128-sha256, aes256-sha256, aes128gcm16, aes256gcm16"


@pytest.fixture(scope="module")
def office_site(tmp_path_factory: pytest.TempPathFactory, data_path: str) -> Iterator[OfficeSite]:
    # One tunnel can fill the pool only if the front ends admit less than a worker.
    with contextlib.ExitStack() as resources:
        yield OfficeSite(tmp_path_factory.mktemp("site"), resources, data_path,
                         frontend_rate="100M", node_rate="1G", node_packet_rate="1M")


def fill_pool(office: Office) -> None:
    """Reserve capacity until no tunnel as large as the office's is admitted."""
    cluster = office.site.cluster
    Office(office.site, office.resources, "filler", remote_prefix="10.9.0.0/24")
    megabits = 20
    for step in (10 << shift for shift in range(10, -1, -1)):
        if cluster.try_command("tunnel update acme/filler", committed_rate=f"{megabits + step}M"):
            megabits += step


@contextlib.contextmanager
def filter_device_packets(office: Office, **rules_by_hook: list[str]) -> Iterator[None]:
    office.namespace.run_commands("nft add table ip wan")
    try:
        for hook, rules in rules_by_hook.items():
            office.namespace.run_commands(
                f"nft add chain ip wan {hook} {{ type filter hook {hook} priority 0 ; }}",
                *(f"nft add rule ip wan {hook} {rule}" for rule in rules))
        yield
    finally:
        office.namespace.run_commands("nft delete table ip wan")


@contextlib.contextmanager
def expect_request(office: Office, exchange: Exchange, is_from_gateway: bool) -> Iterator[None]:
    """On exit, wait until a request has been sent since the entry."""
    count = office.site.read_history().count_requests(exchange, is_from_gateway)
    yield
    wait_until(lambda: office.site.read_history().count_requests(exchange, is_from_gateway) > count,
               f"an {exchange.name} request is sent")


def test_field_case_01_rekey_collision_with_a_lost_request(office: Office) -> None:
    office.update_tunnel(child_lifetime="3s")
    with contextlib.ExitStack() as loss:
        loss.enter_context(filter_device_packets(office, input=[f"{IKE_MATCH} 0x2400 drop"]))
        with expect_request(office, Exchange.CREATE_CHILD_SA, is_from_gateway=True):
            office.connect_device(**NO_RESTART)
        office.update_tunnel(child_lifetime="1h")
        for _ in office.iterate_placements():
            office.wait_for_paths()

        with office.expect_no_loss():
            office.replace_sa("INSTALLED", "--child-id")
            loss.close()
            wait_until(lambda: re.search("TEMP_FAIL|NO_CHILD_SA", office.read_device_log()),
                       "the device refuses the retransmission")


def test_field_case_03_gateway_rekeys_with_the_narrowed_selectors(office: Office) -> None:
    office.set_prefixes(OFFICE_HOSTS, CLOUD_HOSTS)
    office.update_tunnel(child_lifetime="2s")
    office.connect_device("filelog {\nstderr {\ncfg = 2\n}\n}", **NO_RESTART,
                          local_ts="10.1.0.0/24", remote_ts="10.2.0.0/24")

    for _ in office.iterate_placements():
        office.replace_sa("INSTALLED")
        office.wait_for_paths()

    # The gateway's other requests are for the prefixes that have no child SA.
    rekeys = re.findall(r"(?s)parsed CREATE_CHILD_SA request \d+ \[[^\n]*REKEY_SA.*?generating",
                        office.read_device_log())
    offered_selectors = re.findall(r"received: (\S+) =>", "".join(rekeys))
    assert set(offered_selectors) == {"10.1.0.0/24", "10.2.0.0/24"}


@pytest.mark.parametrize("proposal", ["aes256gcm16", "aes256gcm16-modp3072"])
def test_field_case_04_any_allowed_pfs_setting_passes(office: Office, proposal: str) -> None:
    office.update_tunnel(child_lifetime="2s")
    office.connect_device(**NO_RESTART, esp_proposals=proposal)
    office.replace_sa("INSTALLED")
    office.update_tunnel(child_lifetime="1h")

    for _ in office.iterate_placements():
        office.replace_sa("INSTALLED", "--child-id")
        office.wait_for_paths()

    assert "NO_PROP" not in office.read_device_log()


def test_field_case_05_responder_rekeys_the_ike_sa_and_then_a_child(office: Office) -> None:
    office.update_tunnel(peer_address=DEVICE_ADDRESS)
    office.connect_device(**RESPONDER_ONLY, esp_proposals=SIX_PROPOSALS)

    for _ in office.iterate_placements():
        with office.expect_no_loss():
            office.replace_sa("ESTABLISHED", "--ike-id")
            office.replace_sa("INSTALLED", "--child-id")


def test_field_case_07_both_ends_initiate_at_once(office: Office) -> None:
    # Neither IKE_AUTH request passes until both have been sent.
    rules = [f"{IKE_MATCH} 0x2308 drop"]
    with filter_device_packets(office, input=rules, output=rules):
        office.start_device(office.get_device_config(), "retransmit_timeout = 1")
        with expect_request(office, Exchange.IKE_AUTH, is_from_gateway=True):
            office.update_tunnel(peer_address=DEVICE_ADDRESS)
    wait_until(lambda: office.read_device_log().count("established with SPIs") >= 2,
               "both handshakes are complete")

    for _ in office.iterate_placements():
        office.wait_for_paths()
        with office.expect_no_loss():
            assert len(office.device.list_sa_ids("INSTALLED")) <= 2


@pytest.mark.parametrize("make_before_break", ["yes", "no"])
def test_field_case_08_reauthentication_with_a_full_pool(office: Office,
                                                         make_before_break: str) -> None:
    office.connect_device(f"make_before_break = {make_before_break}", **NO_RESTART)
    fill_pool(office)

    for _ in office.iterate_placements():
        office.replace_sa("ESTABLISHED", "--reauth --ike-id")
        assert "capacity" in office.site.cluster.run_expecting_error(
            "tunnel create acme/refused", **make_tunnel_options(remote_prefix="10.9.1.0/24"))
        office.wait_for_paths()


@pytest.mark.parametrize(("initiator", "child_count"),
                         [("device", 1), ("device", 6), ("gateway", 6)])
def test_field_case_09_three_by_two_prefixes(office: Office, initiator: str,
                                             child_count: int) -> None:
    office.set_prefixes(OFFICE_HOSTS, CLOUD_HOSTS)
    settings = RESPONDER_ONLY if initiator == "gateway" else NO_RESTART
    config = office.get_device_config(**settings)
    if child_count > 1:  # strongSwan merges the sections that have the same name.
        config = "".join(
            re.sub(r"(children {\s+)\S+", rf"\1pair-{index}", office.get_device_config(
                **settings, local_ts=get_prefix(hosts[0]), remote_ts=get_prefix(hosts[1])))
            for index, hosts in enumerate(itertools.product(OFFICE_HOSTS, CLOUD_HOSTS)))
    office.start_device(config)
    if initiator == "gateway":
        office.update_tunnel(peer_address=DEVICE_ADDRESS)

    for _ in office.iterate_placements():
        office.wait_for_paths(OFFICE_HOSTS, CLOUD_HOSTS)

    assert len(office.device.list_sa_ids("INSTALLED")) == child_count


def test_field_case_10_gateway_follows_a_nat_and_not_a_replay(office: Office) -> None:
    for address in ("192.0.2.3", "192.0.2.4"):
        office.namespace.configure_interface("wan0", address)
    office.connect_device(**NO_RESTART)

    # nftables updates a UDP checksum even if it is zero, as that of a node's ESP packets is.
    for address, port in [(DEVICE_ADDRESS, 61000), ("192.0.2.3", 62000)]:
        with office.namespace.open_udp_socket() as replayer, filter_device_packets(
                office, output=[f"udp sport 4500 ip saddr set {address} udp sport set {port}"],
                prerouting=["udp dport 4500 drop", f"ip daddr {address} udp dport {port} "
                            f"ip daddr set {DEVICE_ADDRESS} udp dport set 4500 "
                            "udp checksum set 0"]):
            replayer.bind(("192.0.2.4", 0))
            for _ in office.iterate_placements():
                office.wait_for_paths()
                replayer.sendto(office.site.read_history().inbound_esp[-1].payload,
                                (GATEWAY_ADDRESS, NAT_T_PORT))
                wait_until(office.probe_outbound_path, "the device still receives")
            wait_until(lambda: str(office.show_tunnel()["peer_endpoint"]) == f"{address}:{port}",
                       "IKE follows the device")


def test_field_case_15_three_ike_rekeys_and_then_controller_failovers(office: Office) -> None:
    office.connect_device(**NO_RESTART)
    for _ in range(3):
        office.replace_sa("ESTABLISHED", "--ike-id")

    for number, _ in enumerate(office.iterate_placements(), start=1):
        with office.expect_no_loss():
            office.site.cluster.signal_process(f"controller-{number}", signal.SIGKILL)
            office.site.cluster.run_json(f"tunnel move {office.tunnel}")
            office.site.cluster.run_json("cluster up")
            office.replace_sa("INSTALLED", "--child-id")

    assert office.read_device_log().count("generating IKE_AUTH request") == 1


def test_field_case_16_passive_peer_survives_a_drain_and_a_kill(office: Office) -> None:
    cluster = office.site.cluster
    office.connect_device(**NO_RESTART)
    expected_requests = set(office.site.read_history().ike_requests)
    node = office.show_tunnel()["node"]

    with office.expect_no_loss():
        cluster.run_json(f"node drain {node}")
        office.resources.callback(cluster.run_json, f"node undrain {node}")
        office.wait_for_other_node(node)
    office.kill_node()
    office.wait_for_paths()

    assert set(office.site.read_history().ike_requests) == expected_requests
