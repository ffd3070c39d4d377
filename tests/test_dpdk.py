"""What is particular to the DPDK path. Tests marked dpdk run on it too."""

import contextlib
import json
import os
import signal
from pathlib import Path

from harness.cluster import Resource, manage_cluster, scrape_metrics
from harness.loopback_site import LoopbackSite
from harness.namespace import NetworkNamespace
from harness.procedures import run_under_load
from harness.process import run_command, wait_until
from harness.routed_deployment import OUTSIDE_SUBNETS, RoutedDeployment, make_machine
from harness.timing import Timing

OPTIONS = {"data_path": "dpdk", "gateway_address": "127.1.0.1", "vxlan_address": "127.1.0.2",
           "controllers": 1, "nodes": 3, "frontends": 1}


def test_local_cluster_with_two_queues_survives_crashes_and_leaves_nothing(
        tmp_path: Path, resources: contextlib.ExitStack) -> None:
    def describe_machine() -> str:
        script = "ip address; ip route show table all; find /run /var/run/ -maxdepth 1 -name dpdk"
        return run_command([*namespace.command_prefix, "sh", "-c", script]).stdout

    def is_steered() -> bool:
        site.check_round_trip()
        frontend = cluster.list_processes()["frontend-1"]
        metrics = namespace.call_function(lambda: scrape_metrics(frontend))
        return all(value > 0 for series, value in metrics.items() if "steered_packets" in series)

    namespace = resources.enter_context(contextlib.closing(NetworkNamespace()))
    namespace.run_commands("sysctl net.ipv4.conf.all.rp_filter=1")
    expected_description = describe_machine()
    cluster = resources.enter_context(
        manage_cluster(tmp_path / "cluster", namespace.command_prefix))
    for victims in ((), ("node-1", "frontend-1")):
        for name in victims:
            os.kill(cluster.list_processes()[name]["pid"], signal.SIGKILL)
        cluster.run_json("cluster up", **OPTIONS, workers=2)
        with namespace.call_function(lambda: LoopbackSite(cluster)) as site:
            wait_until(is_steered, "the front end steers both directions")
            for number in (1, 2, 3):
                cluster.run_json(f"tunnel move {site.tunnel_name}", to=f"node-{number}")
                site.check_round_trip()
    for name, process in cluster.list_processes().items():
        has_module = "libipsecgw-dpdk" in Path(f"/proc/{process['pid']}/maps").read_text()
        assert has_module == (process["role"] in ("node", "frontend")), name

    cluster.run_json("cluster down")

    assert describe_machine() == expected_description


def move_links_to_ports(deployment: RoutedDeployment, number: int) -> Resource:
    """Put a TAP interface in the place of each link of a machine. Return its section dpdk."""
    machine = deployment.machines[number]
    routes = run_command([*machine.command_prefix, "ip", "route", "show", "proto", "boot"]).stdout
    ports: list[Resource] = []
    for name, far_end in ((f"internal{number}", deployment.internal_router),
                          ("wan0", deployment.namespace), ("vtep0", deployment.namespace)):
        far_name = f"{name}-{number}" if name in OUTSIDE_SUBNETS else name
        far_end.run_commands(f"ethtool -K {far_name} tx off")
        [link] = json.loads(run_command(
            [*machine.command_prefix, "ip", "-4", "-json", "address", "show", name]).stdout)
        machine.run_commands(
            f"ip address flush {name}", f"ip link set {name} down",
            f"ip link set {name} name {name}p addrgenmode none arp off up",
            f"ip tuntap add {name} mode tap", f"ip link set {name} mtu {link['mtu']}")
        machine.configure_interface(name, link["addr_info"][0]["local"])
        ports.append({"interface": name, "device": f"net_af_packet{len(ports)},iface={name}p"})
    machine.run_commands(*(f"ip route add {route}" for route in routes.splitlines()))
    return {"ports": ports, "huge_pages": False, "ring_size": 64, "queue_size": 4096}


def test_example_deployment_runs_arp_bgp_and_control_rpc_through_its_ports(
        tmp_path: Path, resources: contextlib.ExitStack) -> None:
    deployment = RoutedDeployment(tmp_path, resources, machine_count=5, mtu=1600, workers=1)
    machines = [make_machine(1, "store", "controller", "node"), make_machine(2, "node"),
                make_machine(3, "node"), make_machine(4, "frontend"), make_machine(5, "frontend")]
    for number in (2, 3, 4):  # The others stay on the direct path.
        machine = machines[number - 1]
        machine["data_path"] = "dpdk"
        machine[machine["roles"][0]] = {"dpdk": move_links_to_ports(deployment, number)}
    deployment.generate_files(machines).check_returncode()
    deployment.start_roles()

    with run_under_load(deployment, Timing(has_limits=False), fault_count=1,
                        lasts_for_a_rekey=False) as declare_fault:
        for name, metric in (("frontend-m4", "ipsecgw_frontend_steered_packets_total"),
                             ("node-m2", "ipsecgw_node_packets_total"),
                             ("node-m3", "ipsecgw_node_packets_total")):
            wait_until(lambda: deployment.sum_metric(name, metric) > 300, f"{name} forwards")

        declare_fault()
        deployment.processes["frontend-m4"].kill()
        deployment.wait_for_next_hops({5})
        deployment.start_role("frontend-m4")
        deployment.wait_for_next_hops({4, 5})
