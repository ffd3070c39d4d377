"""The last controller of a store outage has missed acknowledged changes."""

import secrets
import signal
from pathlib import Path

import pytest

from harness.cluster import Cluster, scrape_metrics
from harness.loopback_site import LoopbackSite
from harness.process import wait_until
from harness.scapy_endpoints import ScapyPeer, open_loopback_socket
from harness.store import STORE_MEMBERS, kill_processes, serve_members, wait_for_voters

SHARD_COUNT = 256
ATTEMPT_TIMEOUT_SECONDS = 1


def test_controller_that_missed_a_new_psk_refuses_the_old_one(new_cluster: Cluster,
                                                              tmp_path: Path) -> None:
    def connect_with_old_psk() -> None:
        with open_loopback_socket() as udp_socket:
            udp_socket.settimeout(ATTEMPT_TIMEOUT_SECONDS)
            ScapyPeer(udp_socket, site.tunnel, site.config)

    new_cluster.run_json("cluster up", controllers=3)
    controller = new_cluster.list_processes()["controller-3"]
    psk_path = tmp_path / "new.psk"
    psk_path.write_text(secrets.token_urlsafe())
    with LoopbackSite(new_cluster) as site:
        wait_until(lambda: bool(new_cluster.run_json("cluster show")["is_ready"]),
                   "the cluster is ready")
        new_cluster.signal_process("controller-3", signal.SIGSTOP)
        try:
            # The restart closes the watch of controller-3, whose socket would buffer the change.
            kill_processes(new_cluster, *STORE_MEMBERS)
            with serve_members(new_cluster, *STORE_MEMBERS):
                wait_for_voters(new_cluster)
                wait_until(lambda: new_cluster.try_command(
                    f"tunnel update {site.tunnel_name}", psk_file=psk_path), "the psk is replaced")
                kill_processes(new_cluster, "controller-1", "controller-2")
        finally:
            new_cluster.signal_process("controller-3", signal.SIGCONT)
        wait_until(lambda: scrape_metrics(controller)["ipsecgw_controller_shards"] == SHARD_COUNT,
                   "controller-3 runs every shard")

        def is_handshake_refused() -> bool:
            with pytest.raises(TimeoutError):
                connect_with_old_psk()
            return any("outdated_mirror" in series and value > 0
                       for series, value in scrape_metrics(controller).items())

        wait_until(is_handshake_refused, "controller-3 counts a refused handshake")
