"""`tunnel events` explains each way in which a strongSwan is misconfigured."""

import contextlib
import signal
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

import pytest

from harness.cluster import Cluster, Resource, make_tunnel_options
from harness.namespace_site import DEVICE_ADDRESS, NamespaceSite
from harness.process import wait_until
from harness.strongswan import run_strongswan

pytestmark = pytest.mark.interop


class Mistake(NamedTuple):
    correct_text: str  # In the device's configuration.
    wrong_text: str
    expected_kind: str
    expected_message: str


MISTAKES = {
    "key": Mistake("secret = 0x", "secret = 0x00", "wrong_key", f"key (from {DEVICE_ADDRESS})"),
    "identity": Mistake("identity.example", "192.168.1.2", "identity_mismatch",
                        "identity.example, but the peer sent ID_IPV4_ADDR 192.168.1.2"),
    "ike": Mistake(" proposals = ", " proposals = aes128-sha1-modp1024 #", "negotiation_failed",
                   "offered aes128-sha1-prfsha1-modp1024; allowed aes256gcm16/"),
    "esp": Mistake("esp_proposals = ", "esp_proposals = aes128-sha256 #", "negotiation_failed",
                   "offered aes128-sha256-noesn; allowed aes256gcm16/aes128gcm16-esn/noesn"),
    "selector": Mistake("remote_ts = 10.2.", "remote_ts = 10.7.", "negotiation_failed",
                        "offered local 10.7.0.0/24, remote 10.1.4.0/24; allowed local 10.2.0.0/24"),
}


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    with contextlib.ExitStack() as resources:
        site = NamespaceSite(tmp_path_factory.mktemp("events"), resources)
        config = ""
        for index, (name, mistake) in enumerate(MISTAKES.items()):
            site.cluster.run_json(f"tunnel create acme/{name}", **make_tunnel_options(
                peer_id=f"{name}.example", remote_prefix=f"10.1.{index}.0/24",
                committed_rate="1mbit"))
            text = site.cluster.run_text(f"tunnel device-config acme/{name}", device="strongswan")
            config += text.replace(mistake.correct_text, mistake.wrong_text)
        assert "No failure is recorded" in site.cluster.run_text("tunnel events acme/key")
        resources.enter_context(run_strongswan(site.office, config, site.directory))
        yield site.cluster


def wait_for_failure(cluster: Cluster, name: str) -> Resource:
    """Return the failure of the device's request. After 5 s, the gateway requests a child too."""
    def list_failures() -> list[Resource]:
        events = cluster.run_json(f"tunnel events acme/{name}")["events"]
        return [event for event in events
                if event["advice"] and "the peer refused a child" not in event["message"]]

    [failure] = wait_until(list_failures, f"acme/{name} has an event with advice")
    return failure


@pytest.mark.parametrize("name", MISTAKES)
def test_event_names_offered_and_allowed_values(cluster: Cluster, name: str) -> None:
    failure = wait_for_failure(cluster, name)
    assert failure["kind"] == MISTAKES[name].expected_kind
    assert MISTAKES[name].expected_message in failure["message"]
    text = cluster.run_text(f"tunnel events acme/{name}")
    assert failure["message"] in text and failure["advice"] in text
    assert text.endswith("The tunnel is down.\n")


def test_events_outlast_controllers(cluster: Cluster) -> None:
    expected_failures = [wait_for_failure(cluster, name) for name in MISTAKES]
    for controller in ("controller-1", "controller-2"):
        cluster.signal_process(controller, signal.SIGKILL)
    assert [wait_for_failure(cluster, name) for name in MISTAKES] == expected_failures


def test_ikev1_device_is_notified_and_diagnosed(tmp_path: Path,
                                                resources: contextlib.ExitStack) -> None:
    site = NamespaceSite(tmp_path, resources)
    site.cluster.run_json("tunnel create acme/old", **make_tunnel_options(peer_id=DEVICE_ADDRESS))
    config = site.cluster.run_text("tunnel device-config acme/old", device="strongswan")
    config = config.replace("version = 2", "version = 1")

    resources.enter_context(run_strongswan(site.office, config, tmp_path))

    failure = wait_for_failure(site.cluster, "old")
    assert "uses IKEv1" in failure["message"] and "IKEv2" in failure["advice"]
    wait_until(lambda: "received INVALID_MAJOR_VERSION" in (tmp_path / "charon.log").read_text(),
               "strongSwan has the notification")
