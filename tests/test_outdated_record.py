"""Every process crashes during a store outage, so the stored session records are outdated."""

import contextlib
import os
import signal
import time
from pathlib import Path

import pytest

from harness.cluster import CLOUD_HOST, Cluster, scrape_metrics
from harness.ike_filter import Messages, set_dropped_messages
from harness.office import NO_RESTART, Office, OfficeSite, get_prefix, probe_path
from harness.process import TIMEOUT_SECONDS, wait_until
from harness.store import STORE_MEMBERS, kill_processes
from harness.timing import Timing
from harness.traffic_history import Exchange

pytestmark = [pytest.mark.interop, pytest.mark.one_data_path]

RECOVERY_LIMIT_SECONDS = 15.0
# The state of each kind of SA in strongSwan.
SA_STATES = {"child": "INSTALLED", "ike": "ESTABLISHED"}
DAEMON_SETTINGS = "retransmit_timeout = 1\nretransmit_base = 1\nretransmit_tries = 200"
DEVICE_DELETES = Messages(Exchange.INFORMATIONAL, is_from_device=True, is_response=False)


class RekeyingOffice(Office):
    """Its device has no timers and never reconnects, so only the gateway can end an outage.

    initiator is "device" or "gateway", and rekeys each of sa_kinds.
    """

    def __init__(self, site: OfficeSite, resources: contextlib.ExitStack, initiator: str,
                 sa_kinds: list[str]) -> None:
        self.is_rekeyed_by_device = initiator == "device"
        self.sa_kinds = sa_kinds
        self.host = f"10.60.{site.link_count}.1"
        namespace = site.add_namespace()
        namespace.run_commands(f"ip address add {self.host}/32 dev lo")
        site.cloud.run_commands(f"ip route add {self.host} via 169.254.0.1 dev vxlan0 onlink")
        name = "-".join([initiator, *sa_kinds, str(site.link_count)])
        lifetimes = {f"{kind}_lifetime": "10s" for kind in sa_kinds if initiator == "gateway"}
        super().__init__(site, resources, name, namespace, remote_prefix=get_prefix(self.host),
                         peer_id=f"{name}.example", committed_rate="1mbit", **lifetimes)
        self.start_device(self.get_device_config(**NO_RESTART), DAEMON_SETTINGS)
        self.wait_for_paths([self.host])

    def replace_sas(self, sa_kinds: list[str]) -> None:
        for kind in sa_kinds:
            self.replace_sa(SA_STATES[kind], f"--{kind}-id" if self.is_rekeyed_by_device else "")

    def check_first_packets(self) -> None:
        """Require that one datagram passes in each direction, without a repetition."""
        ends = [(self.namespace, self.host), (self.site.cloud, CLOUD_HOST)]
        for sender, receiver in (ends, ends[::-1]):
            assert probe_path(*sender, *receiver, timeout=TIMEOUT_SECONDS), (
                f"{self.tunnel} is up, but has lost a packet from {sender[1]}")


def count_unstored_records(cluster: Cluster) -> float:
    return sum(scrape_metrics(process)["ipsecgw_controller_unstored_records"]
               for process in cluster.list_processes().values() if process["role"] == "controller")


def crash_processes(cluster: Cluster) -> None:
    """Stop all before the first one dies, so that none reacts to the death of another."""
    processes = cluster.list_processes()
    for process in processes.values():
        os.kill(process["pid"], signal.SIGSTOP)
    kill_processes(cluster, *processes)


def test_offices_return_after_rekeys_that_the_store_has_missed(
        tmp_path: Path, resources: contextlib.ExitStack, data_path: str, timing: Timing) -> None:
    site = OfficeSite(tmp_path, resources, data_path)
    site.stop_captures()
    cluster = site.cluster
    offices = [RekeyingOffice(site, resources, "device", [])] + [
        RekeyingOffice(site, resources, initiator, sa_kinds) for initiator in ("device", "gateway")
        for sa_kinds in (["child"], ["ike"], ["child", "ike"])]
    # The crash separates the rekeys of these devices from their DELETEs of the old SAs.
    interrupted_offices = [RekeyingOffice(site, resources, "device", [kind]) for kind in SA_STATES]
    offices += interrupted_offices
    for office in interrupted_offices:
        set_dropped_messages(office.namespace, DEVICE_DELETES)
    wait_until(lambda: site.gateway.call_function(lambda: count_unstored_records(cluster)) == 0,
               "the store has each first record")
    kill_processes(cluster, *STORE_MEMBERS)
    for office in offices:
        office.replace_sas(office.sa_kinds)
    crash_processes(cluster)
    for office in interrupted_offices:
        set_dropped_messages(office.namespace)

    cluster.run_json("cluster up")

    start_time = time.monotonic()
    pending_offices = {office.tunnel: office for office in offices}

    def check_pending_offices() -> bool:
        for tunnel in cluster.run_json("tunnel list --state up")["tunnels"]:
            if office := pending_offices.pop(f"acme/{tunnel['name']}", None):
                office.check_first_packets()
        return not pending_offices

    wait_until(check_pending_offices, "every office is up",
               timing.get_timeout(RECOVERY_LIMIT_SECONDS))
    print(f"recovery_seconds={time.monotonic() - start_time:.1f}")

    # The stored records lacked the message IDs of these devices' latest requests.
    for office in offices:
        if office.is_rekeyed_by_device:
            office.replace_sas(["ike"])
        office.wait_for_paths([office.host])
