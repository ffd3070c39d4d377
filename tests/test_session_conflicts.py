"""Several strongSwan laptops of one user behind one NAT. Only a dead one loses its session."""

import contextlib
import signal
from collections.abc import Iterator
from pathlib import Path

import pytest

from harness.laptop import ENDPOINT, Laptop, RemoteEndpoint
from harness.nat_host import NatHost
from harness.office import OfficeSite
from harness.process import wait_until

pytestmark = [pytest.mark.interop, pytest.mark.one_data_path]
MAKE_BEFORE_BREAK = "make_before_break = yes"


@pytest.fixture
def endpoint(office_site: OfficeSite) -> Iterator[RemoteEndpoint]:
    with contextlib.ExitStack() as resources:
        yield RemoteEndpoint(office_site, resources)


def add_laptop(endpoint: RemoteEndpoint) -> tuple[Laptop, NatHost]:
    host = NatHost(endpoint.site, endpoint.resources)
    return Laptop(endpoint, "password", namespace=host.namespace), host


def list_session_names(endpoint: RemoteEndpoint) -> set[str]:
    return {session["name"] for session in endpoint.list_sessions()}


def check_first_session(laptop: Laptop, name: str) -> None:
    assert laptop.wait_for_session()["name"] == name
    assert laptop.read_log().count("initiating IKE_SA") == 1


@pytest.mark.parametrize("pool, max_sessions", [("10.1.0.128/30", 4), ("10.1.0.128/25", 2)])
def test_restarting_phone_never_displaces_the_live_laptop(endpoint: RemoteEndpoint, pool: str,
                                                          max_sessions: int) -> None:
    (laptop, _), (phone, phone_host) = add_laptop(endpoint), add_laptop(endpoint)
    endpoint.cluster.run_json(f"endpoint update {ENDPOINT}", address_pool=pool)
    endpoint.cluster.run_json(f"user update {laptop.user}", max_sessions=max_sessions)
    laptop_session = laptop.sign_in()["name"]

    for _ in range(3):
        phone_session = phone.sign_in()["name"]
        assert list_session_names(endpoint) == {laptop_session, phone_session}
        phone_host.replace_mapping()

    assert "N(INIT_CONTACT)" in phone.read_log()
    check_first_session(laptop, laptop_session)


def test_initial_contact_ends_the_dead_session_without_a_shortage(endpoint: RemoteEndpoint) -> None:
    (laptop, _), (phone, _) = add_laptop(endpoint), add_laptop(endpoint)
    laptop_session = laptop.sign_in()["name"]
    phone.sign_in()

    phone_session = phone.sign_in()["name"]

    wait_until(lambda: list_session_names(endpoint) == {laptop_session, phone_session},
               "the phone's former session has ended")
    check_first_session(laptop, laptop_session)


def test_max_sessions_refuses_a_laptop_until_another_is_dead(endpoint: RemoteEndpoint) -> None:
    (oldest, _), (newer, newer_host), (extra, _) = (add_laptop(endpoint) for _ in range(3))
    endpoint.cluster.run_json(f"user update {oldest.user}", max_sessions=2)
    oldest_session, newer_session = oldest.sign_in()["name"], newer.sign_in()["name"]

    extra.expect_refusal()

    assert "max_sessions" in endpoint.wait_for_event("too_many_sessions")["advice"]
    check_first_session(oldest, oldest_session)
    check_first_session(newer, newer_session)
    assert extra.read_log().count("initiating IKE_SA") == 1

    newer_host.disconnect()
    extra_session = extra.sign_in()["name"]

    assert list_session_names(endpoint) == {oldest_session, extra_session}
    check_first_session(oldest, oldest_session)


def test_reauthentication_after_nat_rebinding_keeps_session(endpoint: RemoteEndpoint) -> None:
    laptop, host = add_laptop(endpoint)
    session = laptop.sign_in(daemon_settings=MAKE_BEFORE_BREAK)

    host.replace_mapping()
    laptop.daemon.run_swanctl("--rekey --reauth --ike acme-prod")

    wait_until(lambda: laptop.daemon.list_sa_ids("ESTABLISHED") == [2], "the IKE SA is replaced")
    new_session = laptop.wait_for_session()
    assert (new_session["name"], new_session["addresses"]) == (session["name"],
                                                               session["addresses"])


def test_conflicts_are_resolved_after_failures(tmp_path: Path, data_path: str,
                                               resources: contextlib.ExitStack) -> None:
    endpoint = RemoteEndpoint(OfficeSite(tmp_path, resources, data_path), resources)
    cluster = endpoint.cluster
    (laptop, laptop_host), (phone, _) = add_laptop(endpoint), add_laptop(endpoint)
    cluster.run_json(f"user update {laptop.user}", max_sessions=2)
    name = laptop.sign_in()["name"]
    phone.sign_in()

    node = cluster.run_json(f"session move acme/{name}")["node"]
    cluster.signal_process(node, signal.SIGKILL)
    cluster.signal_process("controller-1", signal.SIGKILL)
    phone_session = phone.sign_in()["name"]

    assert list_session_names(endpoint) == {name, phone_session}
    check_first_session(laptop, name)

    laptop_host.disconnect()
    cluster.run_json(f"session delete acme/{name}")
    for controller in ("controller-2", "controller-3"):
        cluster.signal_process(controller, signal.SIGKILL)
    cluster.run_json("cluster up")
    laptop_host.replace_mapping()
    laptop.daemon.run_swanctl("--rekey --child acme-prod")  # Any request shows its new port.

    wait_until(lambda: "received DELETE for IKE_SA" in laptop.read_log(), "it has its DELETE")
    check_first_session(phone, phone_session)
