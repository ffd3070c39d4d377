"""Usage records against the packets that a tunnel's two ends have exchanged."""

import csv
import datetime
from pathlib import Path

from harness.api import CheckedConnection
from harness.cluster import Cluster
from harness.loopback_site import LoopbackSite
from harness.process import wait_until
from harness.store import kill_processes, put_stored_value, wait_for_new_generation

PAYLOAD_SIZE = 100
PACKET_SIZE = 128
FIELDS = ("inbound_packets", "inbound_bytes", "outbound_packets", "outbound_bytes")


def sum_usage(cluster: Cluster, tenant: str, **options: object) -> list[int]:
    """The test may span the end of an hour."""
    rows = list(csv.DictReader(cluster.run_text(f"usage {tenant} --csv", **options).splitlines()))
    assert all((row["tenant"], row["tunnel"], row["user"]) == (tenant, "office", "")
               for row in rows)
    return [sum(int(row[field]) for row in rows) for field in FIELDS]


def test_usage_outlives_move_takeover_deletion_and_restore(new_cluster: Cluster,
                                                           tmp_path: Path) -> None:
    def send_round_trips() -> None:
        for _ in range(5):
            site.check_round_trip(PAYLOAD_SIZE)

    start_time = datetime.datetime.now(datetime.timezone(datetime.timedelta(hours=3)))
    new_cluster.run_json("cluster up")
    with LoopbackSite(new_cluster) as site:
        send_round_trips()
        new_cluster.run_json(f"tunnel move {site.tunnel_name}")
        send_round_trips()
        kill_processes(new_cluster, new_cluster.run_json("cluster show")["scheduler"])
        new_cluster.run_json("cluster up")
        send_round_trips()
        new_cluster.run_json(f"tunnel delete {site.tunnel_name}")

    tenant, expected_sums = site.tunnel["tenant"], [15, 15 * PACKET_SIZE] * 2
    wait_until(lambda: sum_usage(new_cluster, tenant) == expected_sums, "every packet is counted")
    new_cluster.run_json(f"store backup {tmp_path}/backup")
    new_cluster.run_json(f"store restore {tmp_path}/backup --replace", revive="all")
    wait_for_new_generation(new_cluster)

    assert sum_usage(new_cluster, tenant, **{"from": start_time.isoformat()}) == expected_sums
    assert sum_usage(new_cluster, tenant, until="2020-01-01") == [0] * 4
    assert sum_usage(new_cluster, "absent") == [0] * 4
    assert (new_cluster.run_json("usage")["records"]
            == CheckedConnection(new_cluster).list_items("/v1/usage?limit=1"))
    assert "--from" in new_cluster.run_expecting_error("usage --from monday")

    def list_entries(**options: object) -> list[dict[str, str]]:
        text = new_cluster.run_text("usage --entries --csv", **options)
        return list(csv.DictReader(text.splitlines()))

    # The new generation closes the backup's open hour.
    wait_until(lambda: [sum(int(entry[field]) for entry in list_entries()) for field in FIELDS]
               == expected_sums, "the entries have every packet")
    entries = list_entries()
    assert {entry["tenant_uid"] for entry in entries} == {
        new_cluster.run_json(f"tenant show {tenant}")["uid"]}
    assert list_entries(after=entries[-1]["cursor"]) == []
    assert (new_cluster.run_json("usage --entries")["entries"]
            == CheckedConnection(new_cluster).list_items("/v1/usage/entries?limit=1"))
    assert sum_usage(new_cluster, tenant) == expected_sums
    assert "cannot be combined" in new_cluster.run_expecting_error(f"usage {tenant} --entries")

    number, tag, _ = entries[0]["cursor"].split("-")
    put_stored_value(new_cluster, f"ipsecgw/~usage/{int(number):010}-{tag}", b"damaged")
    assert "is damaged" in new_cluster.run_expecting_error("usage")
    new_cluster.run_json("store discard-damaged")
    assert entries[0] not in list_entries()
