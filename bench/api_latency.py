"""Times every API operation and client command on a local cluster, with few and many tunnels.

Run it as `PYTHONPATH=tests python3 -m bench.api_latency` after `make build`.
"""

import argparse
import contextlib
import json
import math
import statistics
import subprocess
import tempfile
import time
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path

import yaml

from bench.api_calls import ROUTE, ApiCall, ApiConnection, make_call_sequence, make_tunnel
from harness.cluster import IPSECGW

MAX_VNI = 2**24 - 1
NEXT_HOP = f"--vtep {ROUTE['vtep']} --router-mac {ROUTE['router_mac']}"
CLIENT_COMMANDS = (
    "tenant create z", "tenant show z", "tenant update z --max-tunnels 9", "tenant list",
    f"network create z/prod --vni {MAX_VNI} --prefix 10.2.0.0/24 {NEXT_HOP}", "network show z/prod",
    f"network update z/prod --prefix 10.3.0.0/24 {NEXT_HOP}", "network list",
    "tunnel create z/office --network prod --peer-id a.example --remote-prefix 10.1.0.0/24 "
    "--committed-rate 1M",
    "tunnel show z/office", "tunnel update z/office --committed-rate 2M", "tunnel move z/office",
    "tunnel events z/office", "tunnel device-config z/office --device strongswan", "tunnel list z",
    "tunnel list", "tunnel list --output json", "tunnel list --node node-1",
    "endpoint create z/prod --address-pool 10.8.0.0/24 --committed-rate 1M", "endpoint show z/prod",
    "endpoint update z/prod --committed-rate 2M", "endpoint events z/prod", "endpoint list",
    "user create z/a --network prod --certificate-id a@z.example", "user show z/a", "user list",
    "user device-config z/a --device strongswan", "user update z/a --revoked true", "session list",
    "user delete z/a", "endpoint delete z/prod", "tenant gateway-ca z",
    "token create z/a", "token show z/a", "token update z/a --read-only on", "token list",
    "operator-token create a", "operator-token show a", "operator-token update a --read-only on",
    "operator-token list", "operator-token delete a",
    "token delete z/a", "tunnel delete z/office", "network delete z/prod", "tenant delete z",
    "audit list", "cluster show", "cluster status", "node list", "node show node-1",
    "store status", "store backup {directory}/backup", "export", "export --secrets",
    "apply -f {directory}/resources.yaml", "node drain node-1", "node undrain node-1",
)
# Variants of the list operations that cost much more or less than the default.
LIST_PATHS = ("/v1/tunnels?limit=100", "/v1/tunnels?fields=state,node", "/v1/tunnels?state=up",
              "/v1/tunnels?node=node-2&limit=100", "/v1/tunnels?search=absent",
              "/v1/audit?tenant=absent")

Samples = dict[str, list[float]]


class TimedCluster:
    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.samples: Samples = defaultdict(list)

    def run_command(self, command: str, label: str = "") -> str:
        arguments = command.format(directory=self.directory).split()
        start_time = time.perf_counter()
        result = subprocess.run([IPSECGW, "--state-dir", self.directory / "cluster", *arguments],
                                capture_output=True, text=True)
        self.samples[label or "ipsecgw " + command].append(time.perf_counter() - start_time)
        if result.returncode != 0:
            raise RuntimeError(f"`{command}` exited with {result.returncode}: {result.stderr}")
        return result.stdout

    def connect(self, controller_index: int) -> contextlib.closing[ApiConnection]:
        endpoints = json.loads(self.run_command("cluster status --output json"))["api_endpoints"]
        return contextlib.closing(
            ApiConnection(endpoints[controller_index], self.directory / "cluster/credentials"))

    def time_calls(self, connection: ApiConnection, calls: list[ApiCall]) -> None:
        for call in calls:
            start_time = time.perf_counter()
            response = connection.send_request(call.method, call.path, call.body)
            self.samples[call.operation_id].append(time.perf_counter() - start_time)
            if response.status >= 400 and not call.is_target_absent:
                raise RuntimeError(f"{call} failed: {response.body}")


def write_resource_file(path: Path, tunnel_count: int) -> None:
    """Write tenants that each have one network and two tunnels."""
    tenants = [f"tenant-{index}" for index in range(tunnel_count // 2)]
    document = {
        "tenants": [{"name": tenant} for tenant in tenants],
        "networks": [{"tenant": tenant, "name": "prod", "vni": index + 1, "routes": [dict(ROUTE)]}
                     for index, tenant in enumerate(tenants)],
        "tunnels": [{"tenant": tenant, **make_tunnel(f"site-{index}", f"10.1.{index}.0/24"),
                     "peer_id": f"site-{index}.{tenant}.example", "psk": f"{index:016} {tenant}"}
                    for tenant in tenants for index in range(2)]}
    path.write_text(yaml.dump(document, Dumper=yaml.CDumper, sort_keys=False))


@contextlib.contextmanager
def start_loaded_cluster(tunnel_count: int, node_count: int) -> Iterator[TimedCluster]:
    with tempfile.TemporaryDirectory() as directory:
        cluster = TimedCluster(Path(directory))
        write_resource_file(cluster.directory / "resources.yaml", tunnel_count)
        try:
            cluster.run_command(f"cluster up --nodes {node_count} --node-rate 10G --frontend-rate "
                                "400G --node-packet-rate 2M --frontend-packet-rate 100M")
            cluster.run_command("apply -f {directory}/resources.yaml", "ipsecgw apply, first time")
            while "pending" in cluster.run_command("tunnel list --state pending"):
                time.sleep(0.5)
            yield cluster
        finally:
            cluster.run_command("cluster down")


def measure_cluster(cluster: TimedCluster, arguments: argparse.Namespace) -> None:
    # A drain moves tunnels long after its response, so those calls come last.
    *calls, drain, undrain = make_call_sequence("z", MAX_VNI, "node-1")
    calls += [ApiCall(f"GET {path}", "GET", path) for path in LIST_PATHS]
    for controller_index in range(3):
        with cluster.connect(controller_index) as connection:
            cluster.time_calls(connection, calls * (arguments.calls // 3))
    for command in CLIENT_COMMANDS * arguments.commands:
        cluster.run_command(command)
    with cluster.connect(0) as connection:
        cluster.time_calls(connection, [drain, undrain] * arguments.commands)


def print_samples(samples: Samples) -> None:
    print(f"{'milliseconds':<56} {'count':>5} {'median':>9} {'p99':>9} {'max':>9}")
    for label, seconds in samples.items():
        p99 = sorted(seconds)[math.ceil(0.99 * len(seconds)) - 1]
        figures = " ".join(f"{1000 * value:9.1f}"
                           for value in (statistics.median(seconds), p99, max(seconds)))
        print(f"{label[:56]:<56} {len(seconds):>5} {figures}", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--tunnels", type=int, nargs="+", default=[10, 60_000],
                        help="the sizes to measure, each on a new cluster (default: 10 60000)")
    parser.add_argument("--nodes", type=int, default=40, help="data nodes (default: 40)")
    parser.add_argument("--calls", type=int, default=300,
                        help="calls of each API operation (default: 300)")
    parser.add_argument("--commands", type=int, default=3, help="runs of each command (default: 3)")
    arguments = parser.parse_args()
    for tunnel_count in arguments.tunnels:
        print(f"\n{tunnel_count} tunnels on {arguments.nodes} nodes")
        with start_loaded_cluster(tunnel_count, arguments.nodes) as cluster:
            measure_cluster(cluster, arguments)
        print_samples(cluster.samples)


if __name__ == "__main__":
    main()
