"""A tenant's shared rates, as operators and tenants set and read them."""

from pathlib import Path

import pytest

from harness.api import CheckedConnection
from harness.cluster import Cluster


def test_rates_survive_export_and_apply(cluster: Cluster, tmp_path: Path) -> None:
    created = cluster.run_json("tenant create acme", committed_rate="4 Mbps")
    cluster.run_json(
        "tenant update acme", committed_rate="8mbit", outbound_committed_rate="2M", peak_rate="10M",
        extra_rate="1M", extra_rate_from="2100-01-01", extra_rate_until="2100-01-02T03:00+03:00")
    expected = cluster.get_tenant_settings("acme")
    (tmp_path / "export.yaml").write_text(cluster.run_text("export"))
    cleared = cluster.run_json("tenant update acme", committed_rate="none", extra_rate="None",
                               outbound_committed_rate="none", peak_rate="unlimited")

    cluster.run_json(f"apply -f {tmp_path}/export.yaml")

    assert [tenant["committed_packet_rate"] for tenant in (created, expected, cleared)] == [
        1000, 2000, None]
    assert expected["extra_rate_until"] == "2100-01-02T00:00:00Z"
    assert cluster.get_tenant_settings("acme") == expected


@pytest.mark.parametrize("options, message", [
    ({"committed_rate": "9000G"}, "exceeds the capacity that the pool has free"),
    ({"committed_rate": "2M", "peak_rate": "1M"}, "below the committed_rate"),
    ({"outbound_committed_rate": "2M"}, "is required with"),
    ({"extra_rate": "2M"}, "is required with extra_rate"),
    ({"extra_rate": "2M", "extra_rate_until": "Friday"}, "expected a UTC date")])
def test_invalid_rates_create_nothing(cluster: Cluster, options: dict[str, str],
                                      message: str) -> None:
    assert message in cluster.run_expecting_error("tenant create refused", **options)
    assert not cluster.try_command("tenant show refused")


def test_only_operator_sets_rates(cluster: Cluster) -> None:
    cluster.run_json("tenant create globex", committed_rate="1M", peak_rate="2M")
    tenant = CheckedConnection(cluster, cluster.run_json("token create globex/admin")["token"])
    expected = cluster.get_tenant_settings("globex")

    for field, value in (("committed_rate", "2M"), ("committed_packet_rate", 9000),
                         ("outbound_committed_rate", "2M"), ("peak_rate", "unlimited"),
                         ("extra_rate", "1M"), ("extra_rate_until", "2100-01-01")):
        assert tenant.send_request("PATCH", "/v1/tenants/globex", {field: value}).status == 403

    assert cluster.get_tenant_settings("globex") == expected
