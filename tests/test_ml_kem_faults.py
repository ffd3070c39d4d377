"""Exchanges with ML-KEM continue through a move and the death of controllers."""

import signal
from collections.abc import Callable, Iterator

import pytest

from harness.cluster import scrape_metrics
from harness.ike_filter import Messages, set_dropped_messages
from harness.office import NO_RESTART, Office
from harness.post_quantum import (DEVICE_FOLLOW_UP, DEVICE_FOLLOW_UP_RESPONSE, FAST_RETRANSMISSION,
                                  SA_STATES, check_single_handshake, finish_rekey, get_only_sa_id,
                                  move_tunnel, require_ml_kem, start_lost_gateway_rekey,
                                  wait_for_log)
from harness.process import wait_until
from harness.traffic_history import Exchange

pytestmark = [pytest.mark.interop, pytest.mark.one_data_path]


@pytest.fixture
def hybrid_office(office: Office) -> Iterator[Office]:
    with require_ml_kem(office):
        yield office


def kill_controllers(office: Office) -> None:
    """One of them has the tunnel's shard."""
    cluster = office.site.cluster
    for name, process in cluster.list_processes().items():
        if process["role"] == "controller":
            cluster.signal_process(name, signal.SIGKILL)
    cluster.run_json("cluster up")


@pytest.mark.parametrize("cause_fault", [move_tunnel, kill_controllers])
@pytest.mark.parametrize("sa_kind", SA_STATES)
def test_fault_between_the_exchanges_of_a_rekey(hybrid_office: Office, sa_kind: str,
                                                cause_fault: Callable[[Office], None]) -> None:
    office = hybrid_office
    office.connect_device(FAST_RETRANSMISSION, **NO_RESTART)

    with office.expect_no_loss():
        old_id = start_lost_gateway_rekey(office, sa_kind)
        set_dropped_messages(office.namespace, DEVICE_FOLLOW_UP_RESPONSE)
        wait_for_log(office, "generating IKE_FOLLOWUP_KE response")
        cause_fault(office)
        finish_rekey(office, sa_kind, old_id)

        old_id, offset = get_only_sa_id(office, sa_kind), len(office.read_device_log())
        set_dropped_messages(office.namespace, DEVICE_FOLLOW_UP)
        office.device.run_swanctl(f"--rekey --{sa_kind}-id {old_id}")
        wait_for_log(office, "generating IKE_FOLLOWUP_KE request", offset)
        cause_fault(office)
        finish_rekey(office, sa_kind, old_id)

    assert "STATE_NOT_FOUND" not in office.read_device_log()
    check_single_handshake(office)


@pytest.mark.parametrize("exchange", [Exchange.IKE_INTERMEDIATE, Exchange.IKE_AUTH])
def test_controller_dies_during_the_handshake(hybrid_office: Office, exchange: Exchange) -> None:
    office, cluster = hybrid_office, hybrid_office.site.cluster
    controllers = {name: process for name, process in cluster.list_processes().items()
                   if process["role"] == "controller"}

    def list_controllers_with(metric: str) -> list[str]:
        return office.site.gateway.call_function(lambda: [
            name for name, process in controllers.items() if scrape_metrics(process)[metric] > 0])

    wait_until(lambda: list_controllers_with("ipsecgw_controller_shards") == list(controllers)
               and not list_controllers_with("ipsecgw_ike_half_open_sas"),
               "every controller has shards and no handshake")
    set_dropped_messages(office.namespace,
                         Messages(exchange, is_from_device=True, is_response=False))
    office.start_device(office.get_device_config(**NO_RESTART), FAST_RETRANSMISSION)
    wait_for_log(office, f"generating {exchange.name} request")
    [origin] = wait_until(lambda: list_controllers_with("ipsecgw_ike_half_open_sas"),
                          "a controller reports the handshake")
    office.resources.callback(cluster.run_json, "cluster up")
    cluster.signal_process(origin, signal.SIGKILL)
    set_dropped_messages(office.namespace)

    office.wait_for_paths()

    assert office.read_device_log().count("generating IKE_SA_INIT request") == 1
