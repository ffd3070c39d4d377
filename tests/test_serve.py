"""`ipsecgw serve` runs one role from a YAML file."""

import os

import pytest
import yaml

from bench.affinity import find_threads
from harness.cluster import IPSECGW, Cluster, Resource
from harness.loopback_site import LoopbackSite
from harness.process import TIMEOUT_SECONDS, run_in_background, wait_until

NODE_CONFIG = """# Paths are relative to this file.
name: extra-node
failure_domain: rack-7
address: {address}
controllers: {controllers}

tls:
  ca_file: credentials/ca.pem
  certificate_file: credentials/node.pem
  key_file: credentials/node.key
workers: 2
worker_cores: {cores}
capacity: {{rate: 1.5 Gbps, packet_rate: 300k}}
"""


def test_node_joins_from_windows_text_file_and_exits_on_sigterm(cluster: Cluster) -> None:
    path = cluster.state_directory / "extra-node.yaml"
    cores = [max(os.sched_getaffinity(0)), min(os.sched_getaffinity(0))]
    path.write_text(NODE_CONFIG.format(cores=cores, **cluster.read_role_config("node")),
                    encoding="utf-8-sig", newline="\r\n")
    command = [IPSECGW, "serve", "node", "--config", path]

    with run_in_background(command, path.with_suffix(".log")) as process:
        wait_until(lambda: cluster.get_node_states().get("extra-node") == "active",
                   "extra-node is active")
        node = cluster.run_json("node show extra-node")
        assert node["capacity"] == {"rate": 1_500_000_000, "packet_rate": 300_000}
        assert (node["failure_domain"], node["worker_count"]) == ("rack-7", 2)
        for index, core in enumerate(cores):
            [thread_id] = find_threads([process.pid], f"worker-{index}")
            assert os.sched_getaffinity(thread_id) == {core}
        with LoopbackSite(cluster) as site:
            cluster.run_json(f"tunnel move {site.tunnel_name}", to="extra-node")
            site.check_round_trip()

        process.terminate()
        assert process.wait(TIMEOUT_SECONDS) == 0


@pytest.mark.parametrize("role, overrides, expected_error", [
    ("node", {"name": None}, "name: is required"),
    ("node", {"wrokers": 2}, "wrokers: unknown field"),
    ("node", {"workers": 0}, "workers: expected an integer"),
    ("node", {"worker_cores": [0, 1]}, "worker_cores: expected one core for each of 1 workers"),
    ("node", {"worker_cores": [1023]}, "worker_cores: core 1023 is not available"),
    ("frontend", {"forwarder_core": 1023}, "forwarder_core: core 1023 is not available"),
    ("frontend", {"steering_threads": 2}, "steering_threads: a value above 1 needs `data_path"),
    ("frontend", {"steering_cores": [0]}, "steering_cores: expected one core for each of the 0"),
    ("node", {"capacity": {"rate": "10GB"}}, "capacity.rate: \"10GB\" is ambiguous"),
    ("node", {"controllers": ["127.0.0.1"]}, "controllers[0]: "),
    ("frontend", {"tls": {"ca_file": "absent.pem"}}, "tls.ca_file: cannot read"),
    ("frontend", {"tls": {"ca_file": "../credentials/ca.pem", "key_file": "../credentials/node.key",
                          "certificate_file": "../credentials/frontend.pem"}}, "tls.key_file: "),
    ("frontend", {"vxlan_endpoint": "127.0.0.1:99999"}, "vxlan_endpoint: "),
    ("controller", {"master_key_file": "../credentials/ca.pem"}, "master_key_file: "),
    ("controller", {"api": None}, "api: is required"),
])
def test_invalid_file_is_refused_with_field_name(cluster: Cluster, role: str, overrides: Resource,
                                                 expected_error: str) -> None:
    path = cluster.state_directory / "config" / "invalid.yaml"
    path.write_text(yaml.safe_dump(cluster.read_role_config(role) | overrides))

    assert f"error: {expected_error}" in cluster.run_expecting_error(f"serve {role}", config=path)
