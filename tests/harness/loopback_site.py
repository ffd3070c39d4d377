"""One tenant whose device and network are Scapy endpoints on the loopback interface."""

import dataclasses
import itertools
import secrets
from typing import Any

from harness.cluster import (CLOUD_HOST, CLOUD_PREFIX, OFFICE_HOST, OFFICE_PREFIX, PEER_ID, Cluster,
                             make_network_options, make_tunnel_options)
from harness.ike_initiator import InitiatorConfig
from harness.scapy_endpoints import ScapyPeer, ScapyVtep, open_loopback_socket

_unused_vnis = itertools.count(1000)


class LoopbackSite:
    """Creates a new tenant, network and tunnel, and connects. A context manager.

    overrides replaces fields of the InitiatorConfig.
    """

    def __init__(self, cluster: Cluster, **overrides: Any) -> None:
        vni = next(_unused_vnis)
        tenant = f"tenant-{vni}"
        self.tunnel_name = f"{tenant}/office"
        self._peer_socket, self._vtep_socket = open_loopback_socket(), open_loopback_socket()
        config = dataclasses.replace(
            InitiatorConfig(PEER_ID, "", secrets.token_urlsafe(), OFFICE_PREFIX, CLOUD_PREFIX),
            **overrides)
        psk_path = cluster.state_directory.with_name(f"{tenant}.psk")
        psk_path.write_text(config.psk + "\r\n", encoding="utf-8-sig")  # As Windows saves it.

        cluster.run_json(f"tenant create {tenant}")
        network = cluster.run_json(f"network create {tenant}/prod", **make_network_options(
            vni=vni, prefix=config.remote_prefix, vtep="%s:%d" % self._vtep_socket.getsockname()))
        self.tunnel = cluster.run_json(f"tunnel create {self.tunnel_name}", **make_tunnel_options(
            remote_prefix=config.local_prefix, psk_file=psk_path, committed_rate="1mbit"))
        self.config = dataclasses.replace(config, remote_id=self.tunnel["gateway_id"])
        self.vtep = ScapyVtep(self._vtep_socket, network)
        self.vxlan_endpoint = (network["vxlan_address"], network["vxlan_port"])
        self.peer = ScapyPeer(self._peer_socket, self.tunnel, self.config)

    def __enter__(self) -> "LoopbackSite":
        return self

    def __exit__(self, *exception: object) -> None:
        self._peer_socket.close()
        self._vtep_socket.close()

    def check_round_trip(self, payload_size: int = 32, office_host: str = OFFICE_HOST,
                         cloud_host: str = CLOUD_HOST) -> None:
        self.peer.check_round_trip(self.vtep, payload_size, office_host, cloud_host)
