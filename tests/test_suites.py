"""strongSwan carries traffic with every algorithm across rekeys, a move and a node kill."""

import contextlib
import signal
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

import pytest

from harness.cluster import CLOUD_HOST, make_tunnel_options
from harness.namespace_site import NamespaceSite
from harness.process import run_in_background, wait_until
from harness.strongswan import StrongSwan, run_strongswan
from harness.traffic_history import Exchange

pytestmark = pytest.mark.interop

GROUP_NAMES = {"modp1024": "MODP_1024", "modp2048": "MODP_2048", "modp3072": "MODP_3072",
               "modp4096": "MODP_4096", "ecp256": "ECP_256", "ecp384": "ECP_384",
               "ecp521": "ECP_521", "x25519": "CURVE_25519"}


@dataclass
class Suite:
    """IKE and ESP have the same hash and group."""

    ike_cipher: str
    esp_cipher: str
    hash: str
    group: str
    esp_name: str  # As strongSwan lists it.


SUITES = [
    Suite("aes128", "aes128", "sha1", "modp1024", "AES_CBC-128/HMAC_SHA1_96"),
    Suite("aes256", "aes256", "sha256", "modp2048", "AES_CBC-256/HMAC_SHA2_256_128"),
    Suite("aes192", "aes192", "sha384", "modp3072", "AES_CBC-192/HMAC_SHA2_384_192"),
    Suite("aes256", "aes256", "sha512", "modp4096", "AES_CBC-256/HMAC_SHA2_512_256"),
    Suite("aes128gcm16", "aes128gcm16", "sha256", "ecp256", "AES_GCM_16-128"),
    Suite("aes192gcm16", "aes256gcm16", "sha384", "ecp384", "AES_GCM_16-256"),
    Suite("aes256gcm16", "aes128", "sha512", "ecp521", "AES_CBC-128/HMAC_SHA2_512_256"),
    Suite("aes256gcm16", "chacha20poly1305", "sha256", "x25519", "CHACHA20_POLY1305"),
]


class SuiteTunnel:
    """A tunnel that allows only one suite, with a host of its own in the office."""

    def __init__(self, site: NamespaceSite, number: int, suite: Suite) -> None:
        self._site = site
        self._suite = suite
        self._host = f"10.1.0.{100 + number}"
        self._connection = f"acme-office{number}"
        self._ping_log = site.directory / f"ping{number}.log"
        self.name = f"acme/office{number}"
        site.office.run_commands(f"ip address add {self._host}/32 dev lo")
        site.cluster.run_json(f"tunnel create {self.name}", **make_tunnel_options(
            peer_id=f"office{number}.example", remote_prefix=f"{self._host}/32",
            committed_rate="2mbit", ike_ciphers=suite.ike_cipher, ike_hashes=suite.hash,
            ike_groups=suite.group))
        site.cluster.run_json(f"tunnel update {self.name}", esp_ciphers=suite.esp_cipher,
                              esp_hashes=suite.hash, esp_groups=suite.group)

    def start_ping(self, device: StrongSwan) -> None:
        wait_until(lambda: self._list_sa_ids(device, "INSTALLED"), f"{self._suite} is installed")
        command = f"ping -n -i 0.02 -s 1200 -I {self._host} {CLOUD_HOST}".split()
        self._site.resources.enter_context(
            run_in_background(self._site.office.command_prefix + command, self._ping_log))

    def count_replies(self) -> int:
        log = self._ping_log.read_text()
        assert "DUP!" not in log and "wrong data" not in log
        return log.count("bytes from")

    def rekey_sa(self, device: StrongSwan, sa_kind: str, state: str) -> None:
        old_id = max(self._list_sa_ids(device, state))
        device.run_swanctl(f"--rekey --{sa_kind}-id {old_id}")
        self.wait_for_replacement(device, state, old_id)

    def wait_for_replacement(self, device: StrongSwan, state: str, old_id: int) -> None:
        wait_until(lambda: min(self._list_sa_ids(device, state), default=0) > old_id,
                   f"the {state} SA of {self._suite} is replaced")

    def start_gateway_rekeys(self, device: StrongSwan) -> int:
        """Return the ID of a child SA whose lifetime only the gateway knows to be short."""
        self._site.cluster.run_json(f"tunnel update {self.name}", child_lifetime="3s")
        self.rekey_sa(device, "child", "INSTALLED")
        return max(self._list_sa_ids(device, "INSTALLED"))

    def check_algorithms(self, device: StrongSwan) -> None:
        expected = f"ESP:{self._suite.esp_name}/{GROUP_NAMES[self._suite.group]}\n"
        assert expected in device.run_swanctl(f"--list-sas --ike {self._connection}")

    def get_node(self) -> str:
        return str(self._site.cluster.run_json(f"tunnel show {self.name}")["node"])

    def _list_sa_ids(self, device: StrongSwan, state: str) -> list[int]:
        return device.list_sa_ids(state, f"--ike {self._connection}")


@pytest.fixture
def site(tmp_path: Path, data_path: str) -> Iterator[NamespaceSite]:
    with contextlib.ExitStack() as resources:
        yield NamespaceSite(tmp_path, resources, data_path)


def wait_for_replies(tunnels: list[SuiteTunnel]) -> None:
    expected_counts = {tunnel: tunnel.count_replies() + 10 for tunnel in tunnels}
    for tunnel, expected_count in expected_counts.items():
        wait_until(lambda: tunnel.count_replies() >= expected_count, f"{tunnel.name} has replies")


def test_every_suite_lasts_through_rekeys_a_move_and_a_node_kill(site: NamespaceSite) -> None:
    tunnels = [SuiteTunnel(site, number, suite) for number, suite in enumerate(SUITES)]
    config = "".join(site.cluster.run_text(f"tunnel device-config {tunnel.name}",
                                           device="strongswan") for tunnel in tunnels)
    device = site.resources.enter_context(run_strongswan(site.office, config, site.directory))
    for tunnel in tunnels:
        tunnel.start_ping(device)
    wait_for_replies(tunnels)

    for tunnel in tunnels:
        tunnel.rekey_sa(device, "ike", "ESTABLISHED")
        tunnel.rekey_sa(device, "child", "INSTALLED")
        tunnel.check_algorithms(device)
    wait_for_replies(tunnels)

    for node in ("node-1", "node-2"):
        for tunnel in tunnels:
            site.cluster.run_json(f"tunnel move {tunnel.name}", to=node)
        wait_for_replies(tunnels)

    with site.replay_latest_packets():
        site.cluster.signal_process("node-2", signal.SIGKILL)
        wait_until(lambda: all(tunnel.get_node() != "node-2" for tunnel in tunnels),
                   "every tunnel has failed over")
        wait_for_replies(tunnels)

    history = site.read_history()
    history.check_safety()
    assert history.count_requests(Exchange.IKE_AUTH, is_from_gateway=False) == len(tunnels)
    assert history.count_requests(Exchange.CREATE_CHILD_SA, is_from_gateway=True) == 0

    old_ids = {tunnel: tunnel.start_gateway_rekeys(device) for tunnel in tunnels}
    for tunnel, old_id in old_ids.items():
        tunnel.wait_for_replacement(device, "INSTALLED", old_id)
        tunnel.check_algorithms(device)
    wait_for_replies(tunnels)
    history = site.read_history()
    history.check_safety()
    assert history.count_requests(Exchange.CREATE_CHILD_SA, is_from_gateway=True) >= len(tunnels)
    assert history.count_requests(Exchange.CREATE_CHILD_SA, is_from_gateway=False) == (
        3 * len(tunnels))
