"""`cluster capacity` agrees with admission, and commitments get suitable packet rates."""

import pytest

from harness.cluster import Cluster, make_network_options, make_tunnel_options, scrape_metrics


def create_network(cluster: Cluster) -> None:
    cluster.run_json("tenant create acme")
    cluster.run_json("network create acme/prod", **make_network_options())


def test_largest_tunnel_is_admitted_and_lowers_the_free_rate(new_cluster: Cluster) -> None:
    cluster = new_cluster
    cluster.run_json("cluster up", nodes=4, node_rate="1G", node_packet_rate="250k",
                     frontend_rate="2G", frontend_packet_rate="1M")
    create_network(cluster)
    for endpoint in cluster.run_json("cluster status")["api_endpoints"]:
        capacity = cluster.run_json(
            "cluster capacity", endpoint=endpoint,
            token_file=cluster.credentials_directory / "api-token",
            ca_file=cluster.credentials_directory / "api-ca.pem")
        assert capacity["nodes"] == {"committed_utilization": 0, "free_rate": 3e9,
                                     "largest_tunnel_rate": 1e9}
        assert capacity["frontend_groups"] == [
            {"name": "default", "committed_utilization": 0, "free_rate": 2e9,
             "free_transit_rate": 2e9, "largest_tunnel_rate": 1e9}]

    assert "exceeds" in cluster.run_expecting_error(
        "tunnel create acme/office", **make_tunnel_options(committed_rate="1001mbit"))
    tunnel = cluster.run_json("tunnel create acme/office",
                              **make_tunnel_options(committed_rate="1gbit"))

    assert tunnel["committed_packet_rate"] == 105_358
    capacity = cluster.run_json("cluster capacity")
    assert capacity["nodes"]["free_rate"] == 2e9
    assert capacity["frontend_groups"][0]["free_rate"] == 1e9
    assert cluster.run_json("cluster capacity",
                            packet_size=100)["nodes"]["largest_tunnel_rate"] == 200e6
    assert "group default" in cluster.run_text("cluster capacity --gcm-only")
    assert "packet" in cluster.run_expecting_error("cluster capacity", packet_size="0")
    name = "ipsecgw_scheduler_committed_utilization"
    assert {series: round(value, 3) for process in cluster.list_processes().values()
            for series, value in scrape_metrics(process).items() if series.startswith(name)} == {
        name + '{resource="nodes"}': 0.333, name + '{resource="frontends",group="default"}': 0.5}


def test_large_commitment_with_500_byte_packets_keeps_that_size(new_cluster: Cluster) -> None:
    """Release 0.4.0 stored such a packet rate by default."""
    cluster = new_cluster
    cluster.run_json("cluster up", controllers=1, node_rate="1G", node_packet_rate="250k")
    create_network(cluster)
    cluster.run_json("tunnel create acme/office", **make_tunnel_options(
        committed_rate="400mbit", committed_packet_rate="100k"))

    tunnel = cluster.run_json("tunnel update acme/office", committed_rate="200mbit")

    assert tunnel["committed_packet_rate"] == 50_000


@pytest.mark.parametrize(("worker_count", "shares_interfaces"), [(1, "off"), (4, "off"), (1, "on")])
def test_one_tunnel_can_commit_the_whole_link(new_cluster: Cluster, worker_count: int,
                                              shares_interfaces: str) -> None:
    cluster = new_cluster
    cluster.first_start_options.clear()
    cluster.run_json("cluster up", controllers=1, frontends=1, workers=worker_count,
                     link_speed="2mbit", shares_interfaces=shares_interfaces, failure_timeout="2s")

    nodes = cluster.run_json("cluster capacity", packet_size=1414)["nodes"]

    # Headers take an eighth, and each role on the relay sends both directions of a tunnel.
    link_rate = 0.82 * 2e6 * 7 / 8 / (4 if shares_interfaces == "on" else 2)
    assert nodes["largest_tunnel_rate"] == pytest.approx(link_rate, rel=0.01)
    assert nodes["free_rate"] == pytest.approx(3 * link_rate, rel=0.01)
