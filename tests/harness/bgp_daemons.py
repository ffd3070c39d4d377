"""Debian's BIRD and FRR in a network namespace.

Each announces the kernel's routes to the interface lan0, and those to lan1 with a longer AS path.
"""

import contextlib
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

from harness.namespace import NetworkNamespace
from harness.process import run_command, run_in_background

GATEWAY_AS = 64512
GATEWAY_INSIDE_ADDRESS, DEVICE_INSIDE_ADDRESS = "169.254.10.1", "169.254.10.2"
GATEWAY_INSIDE_IPV6_ADDRESS, DEVICE_INSIDE_IPV6_ADDRESS = "fd00:10::1", "fd00:10::2"
HOLD_TIME_SECONDS = 30

BIRD_CONFIG = """
log stderr all;
router id {device};
protocol device {{}}
protocol kernel {{ learn; ipv4 {{ import all; export where source = RTS_BGP; }}; }}
protocol kernel {{ learn; ipv6 {{ import all; export where source = RTS_BGP; }}; }}
filter announced {{
  if ifname !~ "lan?" then reject;
  if ifname = "lan1" then {{ bgp_path.prepend({as_number}); bgp_path.prepend({as_number}); }}
  accept;
}}
protocol bgp ipsecgw {{
  debug {{ states, events }};
  local {device} as {as_number};
  neighbor {gateway} as {gateway_as};
  hold time {hold_time};
  ttl security on;
  graceful restart {graceful_restart};
  connect delay time 1;
  connect retry time 2;
  error wait time 1, 2;
  ipv4 {{ import all; export filter announced; }};
  ipv6 {{ import all; export filter announced; next hop address {device_ipv6}; }};
}}
"""

FRR_CONFIG = """
log stdout informational
route-map announced permit 10
 match interface lan0
route-map announced permit 20
 match interface lan1
 set as-path prepend {as_number} {as_number}
router bgp {as_number}
 bgp router-id {device}
 bgp log-neighbor-changes
 no bgp ebgp-requires-policy
 bgp {graceful_restart}
 neighbor {gateway} remote-as {gateway_as}
 neighbor {gateway} timers 10 {hold_time}
 neighbor {gateway} timers connect 2
 address-family ipv4 unicast
  redistribute kernel route-map announced
 address-family ipv6 unicast
  redistribute kernel route-map announced
  neighbor {gateway} activate
"""


@dataclass(frozen=True)
class BgpDaemon:
    name: str
    config_template: str
    graceful_restart_values: tuple[str, str]  # Off and on.
    start_script: str  # It finds its configuration in /run/daemon.conf.
    route_protocol: str  # Of the routes that it installs in the kernel.
    refresh_command: tuple[str, ...]

    def make_config(self, as_number: int, has_graceful_restart: bool = False) -> str:
        return self.config_template.format(
            as_number=as_number, gateway_as=GATEWAY_AS, hold_time=HOLD_TIME_SECONDS,
            device=DEVICE_INSIDE_ADDRESS, device_ipv6=DEVICE_INSIDE_IPV6_ADDRESS,
            gateway=GATEWAY_INSIDE_ADDRESS,
            graceful_restart=self.graceful_restart_values[has_graceful_restart])


BIRD = BgpDaemon("bird", BIRD_CONFIG, ("off", "on"),
                 "mkdir /run/bird; exec /usr/sbin/bird -f -c /run/daemon.conf", "bird",
                 ("/usr/sbin/birdc", "reload", "in", "ipsecgw"))
FRR = BgpDaemon("frr", FRR_CONFIG, ("graceful-restart-disable", "graceful-restart"),
                "install -d -o frr -g frr /run/frr; mount -t tmpfs tmpfs /var/tmp; "
                "/usr/lib/frr/zebra -f /dev/null -P 0 & "
                "until [ -S /run/frr/zserv.api ]; do sleep 0.02; done; "
                "/usr/lib/frr/bgpd -f /run/daemon.conf -P 0 & wait", "bgp",
                ("vtysh", "-c", f"clear bgp ipv4 unicast {GATEWAY_INSIDE_ADDRESS} soft in"))


@dataclass(frozen=True)
class RunningDaemon:
    pid: int

    def run_command(self, *arguments: str) -> str:
        return run_command(
            ["nsenter", f"--target={self.pid}", "--mount", "--net", *arguments]).stdout


@contextlib.contextmanager
def run_bgp_daemon(daemon: BgpDaemon, namespace: NetworkNamespace, config: str,
                   directory: Path) -> Iterator[RunningDaemon]:
    """Its processes have a private /run, and are killed with their PID namespace on exit."""
    config_path = directory / f"{daemon.name}.conf"
    config_path.write_text(config)
    script = ('mount -t tmpfs tmpfs /run; install -m 644 "$1" /run/daemon.conf; '
              + daemon.start_script)
    command = [*namespace.command_prefix, "unshare", "--mount", "--pid", "--kill-child",
               "sh", "-ec", script, "sh", config_path]
    with run_in_background(command, directory / f"{daemon.name}.log") as process:
        yield RunningDaemon(process.pid)
