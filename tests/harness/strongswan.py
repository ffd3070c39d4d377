"""An unmodified strongSwan with user-space ESP, in a network namespace."""

import contextlib
import os
import re
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

from harness.namespace import NetworkNamespace
from harness.process import REPOSITORY_DIRECTORY, run_command, run_in_background, wait_until

PLUGINS = ("random nonce pem pkcs1 pkcs8 x509 constraints openssl kdf kernel-libipsec "
           "kernel-netlink socket-default vici")
DAEMON_CONFIG = """
charon {
  load = PLUGINS
  filelog {
    stderr {
      default = 1
      time_format = %T
      time_add_ms = yes
      flush_line = yes
    }
  }
}
""".replace("PLUGINS", PLUGINS)

# Private mounts hide the instance from any other strongSwan, and put its files at the standard
# paths, which are the only ones that Debian's AppArmor profiles allow.
START_SCRIPT = """
mount -t tmpfs tmpfs /run
mount --bind "$1/strongswan.conf" /etc/strongswan.conf
mkdir -p "$1/swanctl"
touch "$1/swanctl/swanctl.conf"
mount --bind "$1/swanctl" /etc/swanctl
mount --bind "$1/swanctl.conf" /etc/swanctl/swanctl.conf
exec "$2"
"""


@dataclass(frozen=True)
class Installation:
    charon: Path
    swanctl: Path
    daemon_settings: str = ""


DEBIAN_STRONGSWAN = Installation(Path("/usr/lib/ipsec/charon"), Path("/usr/sbin/swanctl"))
# It has ML-KEM. `make strongswan` builds it.
STRONGSWAN_6_DIRECTORY = Path(
    os.environ.get("IPSECGW_THIRD_PARTY", REPOSITORY_DIRECTORY / "build/third_party"), "strongswan")
STRONGSWAN_6 = Installation(STRONGSWAN_6_DIRECTORY / "libexec/ipsec/charon",
                            STRONGSWAN_6_DIRECTORY / "sbin/swanctl",
                            f"load = {PLUGINS} ml md4 des eap-identity eap-mschapv2")


class StrongSwan:
    def __init__(self, pid: int, installation: Installation = DEBIAN_STRONGSWAN) -> None:
        self.pid = pid
        self._installation = installation

    def run_swanctl(self, arguments: str) -> str:
        return run_command(["nsenter", f"--target={self.pid}", "--mount", "--net",
                            self._installation.swanctl, *arguments.split()]).stdout

    def list_sa_ids(self, state: str, filter_arguments: str = "") -> list[int]:
        """Return the unique ID of each SA in state."""
        listing = self.run_swanctl(f"--list-sas {filter_arguments}")
        return [int(sa_id) for sa_id in re.findall(rf"#(\d+),(?: reqid \d+,)? {state}", listing)]


@contextlib.contextmanager
def run_strongswan(namespace: NetworkNamespace, swanctl_config: str,
                   directory: Path, daemon_settings: str = "",
                   installation: Installation = DEBIAN_STRONGSWAN) -> Iterator[StrongSwan]:
    """Start the daemon with its files in directory, and load swanctl_config.

    directory/swanctl becomes /etc/swanctl. daemon_settings overrides lines of the charon section.
    """
    (directory / "strongswan.conf").write_text(
        f"{DAEMON_CONFIG}charon {{\n{daemon_settings}\n{installation.daemon_settings}\n}}\n")
    (directory / "swanctl.conf").write_text(swanctl_config)
    log_path = directory / "charon.log"
    command = [*namespace.command_prefix, "unshare", "--mount", "sh", "-ec", START_SCRIPT, "sh",
               directory, installation.charon]
    with run_in_background(command, log_path) as daemon:
        wait_until(lambda: daemon.poll() is not None or "worker threads" in log_path.read_text(),
                   "charon has started")
        assert daemon.poll() is None, log_path.read_text()
        strongswan = StrongSwan(daemon.pid, installation)
        strongswan.run_swanctl("--load-all")
        yield strongswan
