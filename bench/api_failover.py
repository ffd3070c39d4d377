"""Times node failovers alternately with an idle API and while clients saturate it with listings.

Run it as `PYTHONPATH=tests python3 -m bench.api_failover` after `make build`.
"""

import argparse
import os
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from bench.api_latency import TimedCluster, start_loaded_cluster
from harness.cluster import Cluster, scrape_metrics
from harness.process import wait_until

ACTIVATION_SERIES = 'ipsecgw_failover_step_timestamp_seconds{step="activated"}'
WARM_UP_SECONDS = 3


def list_until_stopped(cluster: TimedCluster, client_index: int, stop: threading.Event) -> int:
    """Return the number of pages of 1,000 tunnels that one client read."""
    page_count = 0
    with cluster.connect(client_index % 3) as connection:
        while not stop.is_set():
            page_count += connection.send_request("GET", "/v1/tunnels").status == 200
    return page_count


def measure_failover(timed_cluster: TimedCluster, node: str, client_count: int) -> str:
    cluster = Cluster(timed_cluster.directory / "cluster")
    processes = cluster.list_processes()
    stop = threading.Event()
    start_time = time.time()
    with ThreadPoolExecutor(client_count + 1) as pool:
        clients = [pool.submit(list_until_stopped, timed_cluster, index, stop)
                   for index in range(client_count)]
        try:
            time.sleep(WARM_UP_SECONDS)
            kill_time = time.time()
            os.kill(processes[node]["pid"], signal.SIGKILL)
            wait_until(lambda: node not in cluster.get_node_states(), f"{node} has no tunnels")
        finally:
            stop.set()
    page_rate = sum(client.result() for client in clients) / (time.time() - start_time)
    metrics = scrape_metrics(processes["controller-1"])
    eviction_count = sum(value for series, value in metrics.items()
                         if series.startswith("ipsecgw_evictions_total"))
    return (f"{client_count} clients, {page_rate:.0f} pages/s: the last tunnel of {node} is active "
            f"after {metrics[ACTIVATION_SERIES] - kill_time:.3f} s; "
            f"evictions so far: {eviction_count:.0f}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--clients", type=int, default=48, help="connections (default: 48)")
    parser.add_argument("--runs", type=int, default=3, help="failovers of each kind (default: 3)")
    arguments = parser.parse_args()
    with start_loaded_cluster(tunnel_count=60_000, node_count=30) as cluster:
        for index, client_count in enumerate([0, arguments.clients] * arguments.runs):
            print(measure_failover(cluster, f"node-{index + 1}", client_count), flush=True)


if __name__ == "__main__":
    main()
