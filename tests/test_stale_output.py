"""The command never prints a controller's stale data as current."""

import pytest

from harness.cluster import IPSECGW, Cluster, make_network_options, make_tunnel_options
from harness.process import run_command
from harness.store import kill_processes

pytestmark = pytest.mark.one_data_path

STALE_DATA_MESSAGE = "the data may be out of date"


def test_files_are_refused_and_status_has_a_warning(cluster: Cluster) -> None:
    cluster.run_json("tenant create acme")
    cluster.run_json("network create acme/prod", **make_network_options())
    cluster.run_json("tunnel create acme/office", **make_tunnel_options(committed_rate="1mbit"))
    kill_processes(cluster, "store-1", "store-2")

    assert STALE_DATA_MESSAGE in cluster.run_expecting_error("export")
    for command in ("export --secrets", "tunnel device-config acme/office --device strongswan"):
        assert "needs an entry in the audit log" in cluster.run_expecting_error(command)
    result = run_command([IPSECGW, "--state-dir", cluster.state_directory, "tunnel", "list"])
    assert "office" in result.stdout
    assert result.stderr.count(STALE_DATA_MESSAGE) == 1
