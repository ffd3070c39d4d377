"""A whole cluster of this gateway: front ends, nodes, three controllers and three store members."""

import json
import time

from bench.affinity import find_threads
from bench.gateway import Gateway
from bench.testbed import GATEWAY_ADDRESS, PEER_RANGE, VTEP_RANGE, VXLAN_ADDRESS, Interface, Testbed
from harness.cluster import manage_cluster

# After the last node has joined, the scheduler needs this long to make the witness sets mutual.
SETTLING_SECONDS = 10


class Ipsecgw(Gateway):
    kind = "ipsecgw"

    def __init__(self, testbed: Testbed) -> None:
        super().__init__(testbed)
        case = testbed.case
        self.cluster = testbed.resources.enter_context(
            manage_cluster(testbed.directory / "cluster", testbed.gateway_prefix, case.executable))
        self.cluster.first_start_options.clear()
        options = dict(option.removeprefix("--").split("=", 1) for option in case.options)
        options["data-path"] = case.data_path
        if case.one_hop:
            options["frontend-placement"] = "nodes"
        status = self.cluster.run_json("cluster up", nodes=case.nodes, workers=case.workers,
                                       frontends=case.frontends, gateway_address=GATEWAY_ADDRESS,
                                       vxlan_address=VXLAN_ADDRESS, **options)
        self.settled_time = time.monotonic() + SETTLING_SECONDS
        self.process_roles = {process["pid"]: process["role"] for process in status["processes"]}
        self.edge_threads = find_threads(self.process_roles, "forwarder")
        self.worker_threads = find_threads(self.process_roles, "worker")
        node_links = {
            process["name"]: testbed.connect_link(Interface(process["network_namespace"], "edge0"),
                                                  process["edge_link"], [PEER_RANGE, VTEP_RANGE])
            for process in status["processes"]
            if process["role"] == "node" and case.data_path == "direct"}
        if case.one_hop:
            self.ingress_links = list(node_links.values())
            self.ingress_links_by_node = node_links

    def finish_setup(self) -> None:
        self._add_routes()
        time.sleep(max(0, self.settled_time - time.monotonic()))

    def _add_routes(self) -> None:
        """Add routes of five prefix lengths to each network."""
        prefixes = [f"10.{64 + index // 256}.{index % 256}.0/{24 + index % 5}"
                    for index in range(self.testbed.case.routes - 1)]
        if not prefixes:
            return
        networks = self.cluster.run_json("export")["networks"]
        for network in networks:
            network["routes"] += [{**network["routes"][0], "prefix": prefix} for prefix in prefixes]
        path = self.testbed.directory / "networks.json"
        path.write_text(json.dumps({"networks": networks}))
        self.cluster.run_json(f"apply -f {path}")
