"""What a network engineer uses on a tunnel that carries nothing: pings and `tunnel diagnose`."""

import contextlib
import time
from collections.abc import Iterator

import pytest

from harness.api import CheckedConnection
from harness.cluster import (CLOUD_HOST, CLOUD_PREFIX, OFFICE_HOST, ROUTER_MAC, Resource,
                             scrape_metrics)
from harness.namespace_site import VTEP_ADDRESS
from harness.office import CLOUD_HOSTS, NO_RESTART, Office, OfficeSite, probe_path
from harness.process import run_command, wait_until

pytestmark = pytest.mark.interop


@pytest.fixture(scope="module")
def site(tmp_path_factory: pytest.TempPathFactory, data_path: str) -> Iterator[OfficeSite]:
    with contextlib.ExitStack() as resources:
        yield OfficeSite(tmp_path_factory.mktemp("site"), resources, data_path)


def diagnose_tunnel(site: OfficeSite) -> Resource:
    return site.cluster.run_json("tunnel diagnose acme/office")


def count_drops(site: OfficeSite, scope: str, reason: str) -> int:
    return sum(drop["packets"] for drop in diagnose_tunnel(site)["drops"]
               if (drop["scope"], drop["reason"]) == (scope, reason))


def test_inside_addresses_answer_pings_and_admit_nothing_else(
        site: OfficeSite, resources: contextlib.ExitStack) -> None:
    office = Office(site, resources)
    tunnel = site.cluster.run_json("tunnel update acme/office --inside-address 169.254.10.1/30",
                                   inside_address="FD00:10::1/126")
    assert tunnel["inside_addresses"] == ["169.254.10.1/30", "fd00:10::1/126"]
    site.office.run_commands("ip address add 169.254.10.2/32 dev lo",
                             "ip address add fd00:10::2/128 dev lo nodad")
    office.connect_device()

    for arguments in ("-I 169.254.10.2 169.254.10.1", "-t 1 -s 1301 -I 169.254.10.2 169.254.10.1",
                      "-I fd00:10::2 fd00:10::1"):
        output = run_command(site.office.command_prefix + f"ping -nc1 {arguments}".split()).stdout
        assert " 1 received" in output and "wrong data" not in output and "BAD" not in output
    assert not probe_path(site.office, "169.254.10.2", site.cloud, CLOUD_HOST)
    wait_until(lambda: count_drops(site, "tunnel", "selector_mismatch") == 1, "the drop is counted")
    for value in ("169.254.10.1", "169.254.10.0/30", "169.254.10.1/32", "10.0.0.1/8",
                  "224.0.0.1/30", "169.254.10.1/30,169.254.11.1/30"):
        assert "inside" in site.cluster.run_expecting_error("tunnel update acme/office",
                                                            inside_address=value)


def test_diagnosis_names_the_leg_that_fails(site: OfficeSite,
                                            resources: contextlib.ExitStack) -> None:
    def expect_failure(leg: str, expected_text: str) -> None:
        def has_failed() -> bool:
            office.probe_outbound_path()
            result = diagnose_tunnel(site)
            return result["failed_leg"] == leg and any(
                expected_text in check["detail"] for check in result["checks"])

        wait_until(has_failed, f"{leg} fails with {expected_text}")

    def set_route(vtep: str = VTEP_ADDRESS, router_mac: str = ROUTER_MAC) -> None:
        site.cluster.run_json("network update acme/prod", prefix=CLOUD_PREFIX, vtep=vtep,
                              router_mac=router_mac)

    office = Office(site, resources)
    resources.callback(set_route)
    expect_failure("device", "gateway_address")
    office.connect_device()
    assert {check["status"] for check in diagnose_tunnel(site)["checks"]} == {"ok"}

    set_route(router_mac="02:00:00:00:00:99")
    expect_failure("router_mac", f"answers from {ROUTER_MAC}")
    # The router has no address in this prefix, so only its IPv6 stack answers.
    site.cluster.run_json("network update acme/prod", prefix="10.2.77.0/24", vtep=VTEP_ADDRESS,
                          router_mac="02:00:00:00:00:99", selector=CLOUD_PREFIX)
    time.sleep(2)  # Front ends keep earlier replies for this long.
    expect_failure("router_mac", "Route 10.2.77.0/24")

    set_route(vtep="198.51.100.9")
    expect_failure("vtep", f"come from {VTEP_ADDRESS}")
    assert count_drops(site, "network", "unknown_vtep") > 0
    assert "leg that fails is vtep" in site.cluster.run_text("tunnel diagnose acme/office")
    token = site.cluster.run_json("token create acme/viewer", read_only="on")["token"]
    api = site.gateway.call_function(lambda: CheckedConnection(site.cluster, token))
    result = api.call_api("GET", "/v1/tenants/acme/tunnels/office/diagnose")
    assert result["failed_leg"] == "vtep" and VTEP_ADDRESS not in str(result)


def test_vtep_that_answers_no_probe_is_named_but_not_failed(
        site: OfficeSite, resources: contextlib.ExitStack) -> None:
    def find_vtep_status() -> str:
        statuses = {check["leg"]: check for check in diagnose_tunnel(site)["checks"]}
        has_one_answer = statuses["router_mac"]["status"] == "ok"
        is_named = "No answer from 198.51.100.9." in statuses["vtep"]["detail"]
        return str(statuses["vtep"]["status"]) if has_one_answer and is_named else ""

    Office(site, resources)
    site.cluster.run_json("network add-route acme/prod", prefix="10.2.78.0/24",
                          vtep="198.51.100.9", router_mac=ROUTER_MAC)
    resources.callback(site.cluster.run_json, "network remove-route acme/prod",
                       prefix="10.2.78.0/24")

    assert wait_until(find_vtep_status, "only the first VTEP answers") == "unknown"


def test_route_without_a_child_sa_is_named_until_the_device_accepts_it(
        site: OfficeSite, resources: contextlib.ExitStack) -> None:
    def find_failure(leg: str) -> str:
        return next((check["detail"] for check in diagnose_tunnel(site)["checks"]
                     if (check["leg"], check["status"]) == (leg, "failed")), "")

    def cause_drop_failure() -> str:
        assert not any(office.probe_paths(OFFICE_HOST, CLOUD_HOSTS[1]))
        return find_failure("drops")

    def count_partial_tunnels() -> float:
        return sum(scrape_metrics(process).get("ipsecgw_shard_partial_tunnels", 0)
                   for name, process in processes.items() if name.startswith("controller"))

    processes = site.cluster.list_processes()
    site.cluster.run_json("network update acme/prod", selector=CLOUD_PREFIX)
    resources.callback(site.cluster.run_json, "network update acme/prod", selector=CLOUD_PREFIX)
    resources.callback(site.set_cloud_prefixes, [CLOUD_HOST])
    office = Office(site, resources)
    office.connect_device(**NO_RESTART)
    assert office.show_tunnel()["coverage"] == "full"

    site.set_cloud_prefixes(CLOUD_HOSTS)
    site.cluster.run_json("network update acme/prod", selector=f"{CLOUD_PREFIX},10.2.2.0/24")

    assert "10.2.2.0/24" in wait_until(lambda: find_failure("selectors"), "the leg fails")
    assert "TS_UNACCEPTABLE" in wait_until(lambda: find_failure("events"), "the refusal is shown")
    assert "selector_mismatch" in wait_until(cause_drop_failure, "the drop is shown")
    [tunnel] = site.cluster.run_json("tunnel list", coverage="partial")["tunnels"]
    assert (tunnel["state"], tunnel["missing_selectors"]) == (
        "up", [{"network_prefixes": ["10.2.2.0/24"], "remote_prefixes": ["10.1.0.0/24"]}])
    for command in ("show acme/office", "list", "events acme/office"):
        assert "up (partial)" in site.cluster.run_text(f"tunnel {command}")
    assert "leg that fails is selectors" in site.cluster.run_text("tunnel diagnose acme/office")
    assert site.gateway.call_function(count_partial_tunnels) == 1

    office.kill_device()
    office.connect_device()
    assert office.show_tunnel()["coverage"] == "full"
    wait_until(lambda: not find_failure("selectors") + find_failure("events"), "the fault is over")
    wait_until(lambda: not find_failure("drops"), "drops that have ended are no failure")
    assert site.gateway.call_function(count_partial_tunnels) == 0


def test_front_end_charges_its_drops_to_the_tunnel(site: OfficeSite,
                                                   resources: contextlib.ExitStack) -> None:
    site.cluster.run_json("network update acme/prod", transit="on", selector="10.2.0.0/16")
    office = Office(site, resources)
    office.connect_device()
    with site.office.open_udp_socket() as sender:
        sender.bind((OFFICE_HOST, 0))
        for _ in range(5):
            sender.sendto(b"no route or tunnel has this address", ("10.2.99.1", 9))
    wait_until(lambda: {"reason": "no_route", "packets": 5} in office.show_tunnel()["drops"],
               "the tunnel has the drops")
    assert site.cluster.run_json("export")["networks"][0]["transit"] is True
