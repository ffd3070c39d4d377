"""The version of each member, by which an operator follows an upgrade."""

from harness.cluster import Cluster
from harness.process import run_command


def test_each_process_shows_its_version(cluster: Cluster) -> None:
    version = cluster.run_text("--version").split()[1]
    status = cluster.run_json("cluster show")

    members = status["controllers"] + status["frontends"] + cluster.run_json("node list")["nodes"]

    assert [member["version"] for member in members] == [version] * 9
    assert cluster.run_text("node list").count(f" {version}") == 4


def test_each_store_member_shows_the_version_of_etcd(cluster: Cluster) -> None:
    version = run_command(["etcd", "--version"]).stdout.split()[2]

    members = cluster.run_json("store status")["members"]

    assert [member["version"] for member in members] == [version] * 3
