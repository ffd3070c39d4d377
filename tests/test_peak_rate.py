"""TCP between real hosts, through strongSwan and a tunnel that has a peak rate."""

import contextlib
import json
import re
from pathlib import Path

import pytest

from harness.cluster import CLOUD_HOST, OFFICE_HOST, make_tunnel_options
from harness.namespace_site import NamespaceSite
from harness.process import run_command, run_in_background, wait_until
from harness.strongswan import run_strongswan
from harness.timing import Timing

pytestmark = pytest.mark.interop

TUNNEL = "acme/office"
PEAK_BITS_PER_SECOND = 10_000_000


def measure_goodput(site: NamespaceSite, client_options: str) -> float:
    """Return the receiver's bits per second, without the first second and its burst."""
    log_path = site.directory / "iperf3-server.log"
    server = "iperf3 --server --forceflush"
    client = (f"iperf3 --client {CLOUD_HOST} --bind {OFFICE_HOST} --omit 1 --time 6 --json "
              f"--congestion cubic {client_options}")
    with run_in_background(site.cloud.command_prefix + server.split(), log_path):
        wait_until(lambda: "listening" in log_path.read_text(), "iperf3 listens")
        report = json.loads(run_command(site.office.command_prefix + client.split()).stdout)
    return float(report["end"]["sum_received"]["bits_per_second"])


@pytest.fixture(name="site")
def start_site(tmp_path: Path, resources: contextlib.ExitStack, data_path: str) -> NamespaceSite:
    site = NamespaceSite(tmp_path, resources, data_path)
    site.cluster.run_json(f"tunnel create {TUNNEL}", **make_tunnel_options(
        committed_rate="1mbit", peak_rate=PEAK_BITS_PER_SECOND))
    config = site.cluster.run_text(f"tunnel device-config {TUNNEL}", device="strongswan")
    device = resources.enter_context(run_strongswan(site.office, config, tmp_path))
    wait_until(lambda: "INSTALLED" in device.run_swanctl("--list-sas"), "the tunnel is up")
    return site


@pytest.mark.parametrize("client_options", ["", "--reverse"], ids=["inbound", "outbound"])
def test_tcp_reaches_peak_rate_and_no_more(site: NamespaceSite, client_options: str,
                                           timing: Timing) -> None:
    ratio = measure_goodput(site, client_options) / PEAK_BITS_PER_SECOND
    print(f"goodput_ratio={ratio:.3f}")
    assert 0 < ratio <= 1.05
    if timing.has_limits:
        assert ratio >= 0.9


def test_expedited_voice_passes_beside_eight_tcp_streams(site: NamespaceSite) -> None:
    """An echo reply has the DSCP of its request, so the pings are voice in both directions."""
    packet_count = 1200
    log_path = site.directory / "ping.log"
    ping = f"ping -q -Q 0xb8 -s 172 -i 0.004 -c {packet_count} -I {OFFICE_HOST} {CLOUD_HOST}"
    with run_in_background(site.office.command_prefix + ping.split(), log_path):
        assert measure_goodput(site, "--parallel 8 --bidir") <= 1.05 * PEAK_BITS_PER_SECOND
        wait_until(lambda: "received" in log_path.read_text(), "ping ends")
    lost_count = packet_count - int(re.findall(r"(\d+) received", log_path.read_text())[0])
    print(f"lost_count={lost_count}")
    assert lost_count < 0.001 * packet_count
