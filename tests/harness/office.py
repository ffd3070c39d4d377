"""A tunnel and its strongSwan for one test, on a NamespaceSite that several tests share."""

import contextlib
import itertools
import re
import signal
import tempfile
from collections.abc import Iterator, Sequence
from pathlib import Path

from harness.cluster import CLOUD_HOST, OFFICE_HOST, ROUTER_MAC, Resource, make_tunnel_options
from harness.host_traffic import PING_REPLY_PATTERN
from harness.namespace import NetworkNamespace
from harness.namespace_site import VTEP_ADDRESS, NamespaceSite
from harness.process import run_in_background, wait_until
from harness.strongswan import DEBIAN_STRONGSWAN, run_strongswan

OFFICE_HOSTS = [OFFICE_HOST, "10.1.1.1", "10.1.2.1"]
CLOUD_HOSTS = [CLOUD_HOST, "10.2.2.1"]
PROBE_TIMEOUT_SECONDS = 0.2

# Settings of swanctl.conf.
NO_TIMERS = {"dpd_delay": "0", "rekey_time": "0", "life_time": "0"}
NO_RESTART = {"close_action": "none", "dpd_action": "clear"}
RESPONDER_ONLY = {"start_action": "none", **NO_RESTART}


def get_prefix(host: str) -> str:
    return host.rpartition(".")[0] + ".0/24"


def format_prefix_options(option: str, hosts: Sequence[str]) -> str:
    return " ".join(f"--{option} {get_prefix(host)}" for host in hosts)


def probe_path(sender: NetworkNamespace, source: str, receiver: NetworkNamespace, destination: str,
               port: int = 0, timeout: float = PROBE_TIMEOUT_SECONDS) -> bool:
    """Return whether one UDP datagram arrives."""
    with sender.open_udp_socket() as output, receiver.open_udp_socket() as listener:
        output.bind((source, port))
        listener.bind((destination, port))
        listener.settimeout(timeout)
        try:
            output.sendto(b"probe", listener.getsockname())
            return listener.recv(100) == b"probe"
        except OSError:  # A timeout, or a device without a route.
            return False


class OfficeSite(NamespaceSite):
    """Has every one of OFFICE_HOSTS and CLOUD_HOSTS."""

    def __init__(self, directory: Path, resources: contextlib.ExitStack,
                 data_path: str = "relay", **cluster_options: object) -> None:
        super().__init__(directory, resources, data_path, **cluster_options)
        for host in OFFICE_HOSTS[1:]:
            self.office.run_commands(f"ip address add {host}/32 dev lo")
            self.cloud.run_commands(
                f"ip route add {get_prefix(host)} via 169.254.0.1 dev vxlan0 onlink")
        for host in CLOUD_HOSTS[1:]:
            self.cloud.configure_interface("vxlan0", host)

    def set_cloud_prefixes(self, hosts: Sequence[str]) -> None:
        self.cluster.run_json(f"network update acme/prod {format_prefix_options('prefix', hosts)}",
                              vtep=VTEP_ADDRESS, router_mac=ROUTER_MAC)


class Office:
    """Creates the tunnel acme/NAME. resources deletes it and stops its device."""

    def __init__(self, site: OfficeSite, resources: contextlib.ExitStack, name: str = "office",
                 namespace: NetworkNamespace | None = None, **tunnel_options: object) -> None:
        self.site = site
        self.resources = resources
        self.tunnel = f"acme/{name}"
        self.namespace = namespace or site.office
        self.installation = DEBIAN_STRONGSWAN
        self._cluster = site.cluster
        self.directory = Path(tempfile.mkdtemp(prefix=name, dir=site.directory))
        self._cluster.run_json(f"tunnel create {self.tunnel}",
                               **make_tunnel_options(**tunnel_options))
        resources.callback(self._cluster.run_json, f"tunnel delete {self.tunnel}")
        self._device_resources = resources.enter_context(contextlib.ExitStack())

    def show_tunnel(self) -> Resource:
        return self._cluster.run_json(f"tunnel show {self.tunnel}")

    def update_tunnel(self, **options: object) -> None:
        self._cluster.run_json(f"tunnel update {self.tunnel}", **options)

    def set_prefixes(self, office_hosts: Sequence[str], cloud_hosts: Sequence[str]) -> None:
        self.site.set_cloud_prefixes(cloud_hosts)
        self._cluster.run_json(
            f"tunnel update {self.tunnel} {format_prefix_options('remote-prefix', office_hosts)}")

    def wait_for_event(self, kind: str) -> Resource:
        def find_event() -> Resource | None:
            events = self._cluster.run_json(f"tunnel events {self.tunnel}")["events"]
            return next((event for event in events if event["kind"] == kind), None)

        return wait_until(find_event, f"{self.tunnel} has the event {kind}")

    def get_device_config(self, **settings: str) -> str:
        """Return the tunnel's swanctl.conf without timers, and with the values of settings."""
        config = self._cluster.run_text(f"tunnel device-config {self.tunnel}", device="strongswan")
        for name, value in {**NO_TIMERS, **settings}.items():
            config, count = re.subn(rf" {name} = .*", f" {name} = {value}", config)
            assert count > 0, f"swanctl.conf has no setting {name}"
        return config

    def start_device(self, config: str, daemon_settings: str = "") -> None:
        self.device = self._device_resources.enter_context(
            run_strongswan(self.namespace, config, self.directory, daemon_settings,
                           self.installation))

    def connect_device(self, daemon_settings: str = "", **settings: str) -> None:
        self.start_device(self.get_device_config(**settings), daemon_settings)
        self.wait_for_paths()

    def kill_device(self) -> None:
        self._device_resources.close()

    def read_device_log(self) -> str:
        return (self.directory / "charon.log").read_text()

    def probe_outbound_path(self, port: int = 0) -> bool:
        return probe_path(self.site.cloud, CLOUD_HOST, self.namespace, OFFICE_HOST, port)

    def probe_paths(self, office_host: str, cloud_host: str) -> list[bool]:
        """Return whether a datagram passes in each direction."""
        return [probe_path(self.namespace, office_host, self.site.cloud, cloud_host),
                probe_path(self.site.cloud, cloud_host, self.namespace, office_host)]

    def wait_for_paths(self, office_hosts: Sequence[str] = (OFFICE_HOST,),
                       cloud_hosts: Sequence[str] = (CLOUD_HOST,)) -> None:
        for hosts in itertools.product(office_hosts, cloud_hosts):
            wait_until(lambda: all(self.probe_paths(*hosts)), f"{hosts} reach each other")

    def replace_sa(self, state: str, swanctl_options: str = "") -> None:
        """Wait until the device's SAs in state are replaced, on its command if one is given."""
        old_id = max(wait_until(lambda: self.device.list_sa_ids(state), f"an SA is {state}"))
        if swanctl_options:
            self.device.run_swanctl(f"--rekey {swanctl_options} {old_id}")
        wait_until(lambda: min(self.device.list_sa_ids(state), default=0) > old_id,
                   f"SA {old_id} is replaced")

    def wait_for_other_node(self, node: str) -> None:
        wait_until(lambda: str(self.show_tunnel()["node"]) != node, f"the tunnel has left {node}")

    def kill_node(self) -> None:
        """Kill the tunnel's node, wait for the failover, and start the node again."""
        node = self.show_tunnel()["node"]
        self._cluster.signal_process(node, signal.SIGKILL)
        self.wait_for_other_node(node)
        self._cluster.run_json("cluster up")

    def iterate_placements(self) -> Iterator[None]:
        """Yield at once, after a move and after a node kill. Then check the captured packets."""
        yield
        self._cluster.run_json(f"tunnel move {self.tunnel}")
        yield
        self.kill_node()
        self.wait_for_paths()
        yield
        self.site.read_history().check_safety()

    @contextlib.contextmanager
    def expect_no_loss(self) -> Iterator[None]:
        """Require a reply to each of 200 pings a second."""
        log_path = self.directory / "ping.log"

        def list_replies() -> list[int]:
            return [int(number) for _, number in PING_REPLY_PATTERN.findall(log_path.read_text())]

        command = f"ping -n -D -i 0.005 -I {OFFICE_HOST} {CLOUD_HOST}".split()
        with run_in_background(self.namespace.command_prefix + command, log_path):
            wait_until(list_replies, "ping has a reply")
            yield
            reply_count = len(list_replies())
            wait_until(lambda: len(list_replies()) > reply_count + 40, "ping has further replies")
        numbers = sorted(list_replies())[:-20]  # Earlier replies than these may be in flight.
        assert numbers == list(range(1, len(numbers) + 1))
