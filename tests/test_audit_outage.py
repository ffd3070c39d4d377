"""The audit log across an outage of the store."""

from harness.api import CheckedConnection
from harness.cluster import Cluster
from harness.loopback_site import LoopbackSite
from harness.store import STORE_MEMBERS, kill_processes


def test_audit_entry_survives_outage_and_loss_of_its_controller(new_cluster: Cluster) -> None:
    new_cluster.run_json("cluster up", nodes=1, controllers=1, frontends=1)
    api = CheckedConnection(new_cluster)
    with LoopbackSite(new_cluster):
        entry_count = len(new_cluster.run_json("audit list")["entries"])
        kill_processes(new_cluster, *STORE_MEMBERS)
        response = api.send_request("GET", "/v1/export/tunnels?secrets=true")
        kill_processes(new_cluster, "controller-1")
        new_cluster.run_json("cluster up")

        entries = new_cluster.run_json("audit list")["entries"]
    assert response.status != 200 or len(entries) == entry_count + 1
