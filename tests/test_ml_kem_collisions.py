"""Rekeys with ML-KEM cross each other, between the gateway and strongSwan 6."""

from collections.abc import Iterator

import pytest

from harness.ike_filter import set_dropped_messages
from harness.office import NO_RESTART, Office
from harness.post_quantum import (DEVICE_FOLLOW_UP, DEVICE_FOLLOW_UP_RESPONSE, DEVICE_REQUEST,
                                  DEVICE_RESPONSE, FAST_RETRANSMISSION, GATEWAY_REQUEST, SA_STATES,
                                  check_single_handshake, finish_rekey, get_only_sa_id, move_tunnel,
                                  require_ml_kem, start_lost_gateway_rekey, wait_for_log)

pytestmark = [pytest.mark.interop, pytest.mark.one_data_path]


@pytest.fixture
def hybrid_office(office: Office) -> Iterator[Office]:
    with require_ml_kem(office):
        yield office


@pytest.mark.parametrize("sa_kind", SA_STATES)
@pytest.mark.parametrize("first_follow_up", ["device", "gateway", "winner"])
def test_rekeys_cross(hybrid_office: Office, sa_kind: str, first_follow_up: str) -> None:
    office = hybrid_office
    office.connect_device(FAST_RETRANSMISSION, **NO_RESTART)

    with office.expect_no_loss():
        old_id = start_lost_gateway_rekey(office, sa_kind)
        offset = len(office.read_device_log())
        set_dropped_messages(office.namespace, GATEWAY_REQUEST, DEVICE_REQUEST)
        office.device.run_swanctl(f"--rekey --{sa_kind}-id {old_id}")
        wait_for_log(office, "generating CREATE_CHILD_SA request", offset)
        if first_follow_up == "device":
            set_dropped_messages(office.namespace, GATEWAY_REQUEST, DEVICE_FOLLOW_UP)
            wait_for_log(office, "generating IKE_FOLLOWUP_KE request", offset)
            set_dropped_messages(office.namespace, DEVICE_FOLLOW_UP)
            wait_for_log(office, "N(TEMP_FAIL)", offset)
        elif first_follow_up == "gateway":
            set_dropped_messages(office.namespace, DEVICE_REQUEST, DEVICE_FOLLOW_UP_RESPONSE)
            wait_for_log(office, "generating IKE_FOLLOWUP_KE response", offset)
            set_dropped_messages(office.namespace, DEVICE_FOLLOW_UP_RESPONSE)
            wait_for_log(office, "N(TEMP_FAIL)", offset)
        else:
            set_dropped_messages(office.namespace, DEVICE_REQUEST, DEVICE_RESPONSE)
            wait_for_log(office, "generating CREATE_CHILD_SA response", offset)
            set_dropped_messages(office.namespace, DEVICE_RESPONSE)
            wait_for_log(office, "parsed CREATE_CHILD_SA response", offset)
        move_tunnel(office)
        finish_rekey(office, sa_kind, old_id)

    check_single_handshake(office)


def test_ike_rekey_crosses_child_rekey(hybrid_office: Office) -> None:
    office = hybrid_office
    office.connect_device(FAST_RETRANSMISSION, **NO_RESTART)
    child_id = start_lost_gateway_rekey(office, "child")
    ike_id = get_only_sa_id(office, "ike")

    with office.expect_no_loss():
        set_dropped_messages(office.namespace, DEVICE_FOLLOW_UP_RESPONSE)
        wait_for_log(office, "generating IKE_FOLLOWUP_KE response")
        office.device.run_swanctl(f"--rekey --ike-id {ike_id}")
        finish_rekey(office, "child", child_id)
        finish_rekey(office, "ike", ike_id)

    check_single_handshake(office)
