"""An unmodified strongSwan keeps its tunnel through moves, rekeys and node failures."""

import contextlib
import functools
import itertools
import signal
from collections.abc import Iterator
from pathlib import Path

import pytest

from harness.cluster import make_tunnel_options
from harness.host_traffic import HostTraffic
from harness.namespace_site import NamespaceSite
from harness.process import wait_until
from harness.store import kill_processes
from harness.strongswan import run_strongswan
from harness.timing import Timing
from harness.traffic_history import Exchange

pytestmark = pytest.mark.interop

TUNNEL = "acme/office"
MOVE_COUNT = 20
CHILD_LIFETIME_SECONDS = 6

# Both ends have the same lifetimes, so either may rekey first. With this appended to its
# configuration, the device rekeys only on command and leaves the lifetimes to the gateway.
DISABLED_DEVICE_TIMERS = """
connections {
  acme-office {
    rekey_time = 0
    children {
      acme-office {
        rekey_time = 0
        life_time = 0
      }
    }
  }
}
"""


class LoadedTunnel:
    """A tunnel to a strongSwan that loaded its device-config, with ping and iperf3 running."""

    def __init__(self, site: NamespaceSite, extra_config: str = "",
                 **tunnel_options: object) -> None:
        self._site = site
        site.cluster.run_json(f"tunnel create {TUNNEL}", **make_tunnel_options(**tunnel_options))
        config = site.cluster.run_text(f"tunnel device-config {TUNNEL}", device="strongswan")
        self._device = site.resources.enter_context(
            run_strongswan(site.office, config + extra_config, site.directory))
        wait_until(lambda: self._device.list_sa_ids("INSTALLED"), "strongSwan has a child SA")
        self.traffic = HostTraffic(site)

    def get_node(self) -> str:
        return str(self._site.cluster.run_json(f"tunnel show {TUNNEL}")["node"])

    def count_rekeys(self, is_from_gateway: bool) -> int:
        return self._site.read_history().count_requests(Exchange.CREATE_CHILD_SA, is_from_gateway)

    def move_to_other_node(self) -> None:
        source_node = self.get_node()
        with self._site.replay_latest_packets():
            self._site.cluster.run_json(f"tunnel move {TUNNEL}")
            assert self.get_node() != source_node
            self.traffic.wait_for_progress()

    @contextlib.contextmanager
    def rekey_from_device(self, sa_kind: str) -> Iterator[None]:
        """Start a rekey of the "ike" or "child" SA, and on exit wait until it is replaced."""
        state = "ESTABLISHED" if sa_kind == "ike" else "INSTALLED"
        old_id = max(wait_until(lambda: self._device.list_sa_ids(state), f"an SA is {state}"))
        self._device.run_swanctl(f"--rekey --{sa_kind}-id {old_id}")
        yield
        wait_until(lambda: min(self._device.list_sa_ids(state), default=0) > old_id,
                   "the SA is replaced")

    def fail_node(self, signal_number: signal.Signals) -> str:
        """Signal the tunnel's node, wait for the failover, and return the node's name."""
        node = self.get_node()
        with self._site.replay_latest_packets():
            self._site.cluster.signal_process(node, signal_number)
            with self._site.replay_latest_packets():  # Those delivered just before the fault.
                wait_until(lambda: self.get_node() != node, f"the tunnel has left {node}")
                self.traffic.wait_for_progress()
        return node

    def resume_node(self, node: str) -> None:
        cluster = self._site.cluster
        with self._site.replay_latest_packets():
            cluster.signal_process(node, signal.SIGCONT)
            wait_until(lambda: cluster.get_node_states().get(node) == "active", f"{node} rejoins")
            self.traffic.wait_for_progress()

    def check_promises(self, timing: Timing) -> None:
        history = self._site.read_history()
        history.check_safety()
        assert self.traffic.get_duplicate_ping_count() == 0
        timing.check_outage(self.traffic.get_max_outage_seconds())
        for exchange in (Exchange.IKE_SA_INIT, Exchange.IKE_AUTH):
            assert history.count_requests(exchange, is_from_gateway=False) == 1
            assert history.count_requests(exchange, is_from_gateway=True) == 0
        count_replays = functools.partial(self._site.cluster.get_drop_count, "replayed")
        assert self._site.gateway.call_function(count_replays) > 0, "no replay reached a node"
        self._site.check_data_path()
        print(f"delivered_packet_count={len(history.delivered_packets)} "
              f"outbound_packet_count={len(history.outbound_esp)}")


@pytest.fixture
def site(tmp_path: Path, data_path: str) -> Iterator[NamespaceSite]:
    with contextlib.ExitStack() as resources:
        yield NamespaceSite(tmp_path, resources, data_path)


@pytest.mark.dpdk
def test_moves_with_rekeys_from_both_sides_then_node_failures(site: NamespaceSite,
                                                              timing: Timing) -> None:
    tunnel = LoadedTunnel(site, DISABLED_DEVICE_TIMERS, child_lifetime=CHILD_LIFETIME_SECONDS)

    for sa_kind in itertools.islice(itertools.cycle(["child", "child", "ike"]), MOVE_COUNT):
        with tunnel.rekey_from_device(sa_kind):
            tunnel.move_to_other_node()
    last_scripted_index = len(site.read_history().get_outbound_sa_start_times()) - 1

    def move_and_count_gateway_rekeys() -> int:
        tunnel.move_to_other_node()
        return tunnel.count_rekeys(is_from_gateway=True)

    wait_until(lambda: move_and_count_gateway_rekeys() >= 2, "the gateway has rekeyed twice")
    tunnel.traffic.wait_for_progress()
    assert tunnel.traffic.get_lost_ping_ratio() < 0.001

    tunnel.fail_node(signal.SIGKILL)
    tunnel.resume_node(tunnel.fail_node(signal.SIGSTOP))

    tunnel.check_promises(timing)
    assert tunnel.count_rekeys(is_from_gateway=False) == MOVE_COUNT
    start_times = site.read_history().get_outbound_sa_start_times()[last_scripted_index:]
    sa_ages = [later - earlier for earlier, later in itertools.pairwise(start_times)]
    assert min(sa_ages) > CHILD_LIFETIME_SECONDS / 2, "no lifetime explains a rekey"


def test_one_child_sa_lasts_through_moves_and_node_failures(site: NamespaceSite,
                                                            timing: Timing) -> None:
    tunnel = LoadedTunnel(site)

    for _ in range(MOVE_COUNT):
        tunnel.move_to_other_node()
    assert tunnel.traffic.get_lost_ping_ratio() < 0.001
    tunnel.fail_node(signal.SIGKILL)
    tunnel.resume_node(tunnel.fail_node(signal.SIGSTOP))

    tunnel.check_promises(timing)
    assert tunnel.count_rekeys(is_from_gateway=True) == 0
    assert tunnel.count_rekeys(is_from_gateway=False) == 0


def test_rekeys_and_node_failure_without_a_store_quorum(site: NamespaceSite,
                                                        timing: Timing) -> None:
    tunnel = LoadedTunnel(site, DISABLED_DEVICE_TIMERS, child_lifetime=CHILD_LIFETIME_SECONDS,
                          ike_lifetime=2 * CHILD_LIFETIME_SECONDS)
    node = tunnel.get_node()

    kill_processes(site.cluster, "store-1", "store-2")
    for sa_kind in ("ike", "child"):
        with tunnel.rekey_from_device(sa_kind):
            pass
    wait_until(lambda: len(site.read_history().list_completed_rekeys()) == 4,
               "the gateway has rekeyed both kinds of SA too")
    tunnel.traffic.wait_for_progress()
    assert tunnel.traffic.get_lost_ping_ratio() < 0.001

    with site.replay_latest_packets():
        kill_processes(site.cluster, node)
        tunnel.traffic.wait_for_progress()
    sa_count = len(site.read_history().get_outbound_sa_start_times())
    wait_until(lambda: len(site.read_history().get_outbound_sa_start_times()) > sa_count,
               "the child SA is rekeyed on the standby")

    site.cluster.run_json("cluster up")
    wait_until(lambda: tunnel.get_node() != node, "the API shows the failover")
    tunnel.move_to_other_node()
    tunnel.check_promises(timing)


def test_gateway_rekeys_ike_sa_of_tunnel_with_unusual_psk(site: NamespaceSite,
                                                          timing: Timing) -> None:
    psk_path = site.directory / "psk"
    psk_path.write_text('0x"} #\\n pässword ${HOME}\r\n', encoding="utf-8-sig")
    tunnel = LoadedTunnel(site, DISABLED_DEVICE_TIMERS, ike_lifetime="5s", psk_file=psk_path,
                          peer_id="it@acme.example")

    wait_until(lambda: tunnel.count_rekeys(is_from_gateway=True), "the gateway rekeys")
    tunnel.move_to_other_node()
    with tunnel.rekey_from_device("child"):
        tunnel.move_to_other_node()

    tunnel.check_promises(timing)
    assert tunnel.traffic.get_lost_ping_ratio() < 0.001


@pytest.mark.one_data_path
def test_ike_rekey_that_changes_the_prf_keeps_the_ike_sa(site: NamespaceSite) -> None:
    any_hash = "connections {\nacme-office {\nproposals = aes256-sha256-sha384-ecp256\n}\n}\n"
    tunnel = LoadedTunnel(site, DISABLED_DEVICE_TIMERS + any_hash, ike_hashes="sha256",
                          child_lifetime=CHILD_LIFETIME_SECONDS)

    site.cluster.run_json(f"tunnel update {TUNNEL}", ike_hashes="sha384")
    with tunnel.rekey_from_device("ike"):
        pass
    with tunnel.rekey_from_device("child"):  # The device sends first on the new IKE SA.
        pass
    site.cluster.run_json(f"tunnel update {TUNNEL}", ike_hashes="sha256")
    with tunnel.rekey_from_device("ike"):
        pass
    sa_count = len(site.read_history().get_outbound_sa_start_times())
    wait_until(lambda: len(site.read_history().get_outbound_sa_start_times()) > sa_count,
               "the gateway, which sends first, has rekeyed the child SA")

    tunnel.traffic.wait_for_progress()
    assert site.read_history().count_requests(Exchange.IKE_AUTH, is_from_gateway=False) == 1
