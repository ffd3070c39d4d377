"""Plays the load balancer of a front-end group, so that the network needs no shared address."""

import contextlib
import http.client
import socket
import threading
import time

from harness.traffic_history import NAT_T_PORT

CHECK_INTERVAL_SECONDS, WITHDRAWAL_SECONDS = 0.2, 0.6
HEALTHY_SAMPLE = b'ipsecgw_frontend_health{check="most_nodes"} 1'


class LoadBalancer:
    """Checks the front ends' health until close()."""

    def __init__(self, metrics_endpoints: list[str]) -> None:
        self.addresses = [socket.gethostbyname(endpoint.rpartition(":")[0])
                          for endpoint in metrics_endpoints]
        self._success_times = [0.0] * len(metrics_endpoints)
        self._stop_event = threading.Event()
        for arguments in enumerate(metrics_endpoints):
            threading.Thread(target=self._monitor_frontend, args=arguments).start()

    def close(self) -> None:
        self._stop_event.set()

    def select_address(self, flow_key: int) -> str:
        """Apply rendezvous hashing to the healthy front ends, or to all if none is healthy."""
        min_time = time.monotonic() - WITHDRAWAL_SECONDS
        return max((self._success_times[index] > min_time, hash((flow_key, index)), address)
                   for index, address in enumerate(self.addresses))[2]

    def _monitor_frontend(self, index: int, endpoint: str) -> None:
        while not self._stop_event.is_set():
            connection = http.client.HTTPConnection(endpoint, timeout=WITHDRAWAL_SECONDS)
            with (contextlib.closing(connection),
                  contextlib.suppress(OSError, http.client.HTTPException)):
                connection.request("GET", "/metrics")
                if HEALTHY_SAMPLE in connection.getresponse().read():
                    self._success_times[index] = time.monotonic()
            self._stop_event.wait(CHECK_INTERVAL_SECONDS)


class BalancedSocket(socket.socket):
    """Acts as a UDP socket that is connected to the NAT-T port of balancer."""

    def __init__(self, balancer: LoadBalancer, local_address: str) -> None:
        super().__init__(type=socket.SOCK_DGRAM)
        self.bind((local_address, 0))
        self._balancer = balancer
        self._port = self.getsockname()[1]

    def send(self, data: bytes, flags: int = 0) -> int:  # type: ignore[override]
        return self.sendto(data, flags, (self._balancer.select_address(self._port), NAT_T_PORT))
