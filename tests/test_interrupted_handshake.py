"""strongSwan, with its default retransmissions, connects although a controller dies meanwhile."""

import signal
import time

import pytest

from harness.cluster import scrape_metrics
from harness.office import Office
from harness.process import wait_until
from harness.traffic_history import NAT_T_PORT

pytestmark = [pytest.mark.interop, pytest.mark.acceptance]

MAX_HANDSHAKE_SECONDS = 10


def test_controller_dies_between_sa_init_and_auth(office: Office) -> None:
    cluster = office.site.cluster
    controllers = {name: process for name, process in cluster.list_processes().items()
                   if process["role"] == "controller"}

    def list_controllers_with(metric: str) -> list[str]:
        return office.site.gateway.call_function(lambda: [
            name for name, process in controllers.items() if scrape_metrics(process)[metric] > 0])

    wait_until(lambda: list_controllers_with("ipsecgw_controller_shards") == list(controllers),
               "every controller has shards")
    office.namespace.drop_outgoing_packets(f"udp dport {NAT_T_PORT}")
    start_time = time.monotonic()
    office.start_device(office.get_device_config())
    wait_until(lambda: f"[{NAT_T_PORT}] to" in office.read_device_log(), "IKE_AUTH is lost")
    [origin] = list_controllers_with("ipsecgw_ike_half_open_sas")
    cluster.signal_process(origin, signal.SIGKILL)
    office.namespace.stop_dropping_packets()

    office.wait_for_paths()

    handshake_seconds = time.monotonic() - start_time
    print(f"handshake_seconds={handshake_seconds:.2f}")
    assert handshake_seconds < MAX_HANDSHAKE_SECONDS
    assert office.read_device_log().count("generating IKE_SA_INIT request") == 1
