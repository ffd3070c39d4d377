"""A whole cluster of this gateway: front ends, nodes, three controllers and three store members."""

from bench.affinity import find_threads
from bench.gateway import Gateway
from bench.testbed import GATEWAY_ADDRESS, VXLAN_ADDRESS, Testbed
from harness.cluster import manage_cluster


class Ipsecgw(Gateway):
    kind = "ipsecgw"

    def __init__(self, testbed: Testbed) -> None:
        super().__init__(testbed)
        case = testbed.case
        cluster = testbed.resources.enter_context(
            manage_cluster(testbed.directory / "cluster", testbed.gateway_prefix, case.executable))
        options = dict(option.removeprefix("--").split("=", 1) for option in case.options)
        status = cluster.run_json("cluster up", nodes=case.nodes, workers=case.workers,
                                  frontends=case.frontends, gateway_address=GATEWAY_ADDRESS,
                                  vxlan_address=VXLAN_ADDRESS, **options)
        self.process_roles = {process["pid"]: process["role"] for process in status["processes"]}
        self.edge_threads = find_threads(self.process_roles, "forwarder")
        self.worker_threads = find_threads(self.process_roles, "worker")
