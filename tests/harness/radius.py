"""Debian's FreeRADIUS in a network namespace, with EAP-MSCHAPv2, EAP-TLS and accounting."""

import contextlib
import re
import tempfile
from pathlib import Path

from harness.laptop import RADIUS_PASSWORD, RemoteEndpoint
from harness.namespace import NetworkNamespace
from harness.pki import create_authority, issue_credential, write_file
from harness.process import run_command, run_in_background, wait_until

SECRET = "the RADIUS secret of a test"
SERVER_CONFIG = """
confdir = {directory}
run_dir = {directory}
logdir = {directory}
libdir = /usr/lib/freeradius
max_request_time = 120
proxy_requests = no
security {{
  reject_delay = 0
}}
thread pool {{
  start_servers = 4
  max_servers = 8
  min_spare_servers = 1
  max_spare_servers = 8
}}
client gateway {{
  ipaddr = {client_address}
  secret = "{secret}"
  require_message_authenticator = yes
}}
modules {{
  files {{
    filename = {directory}/users
  }}
  mschap {{
  }}
  detail {{
    filename = {directory}/accounting
  }}
  exec approval {{
    wait = yes
    timeout = 30
    program = "/bin/sh {directory}/approval.sh"
  }}
  eap {{
    default_eap_type = mschapv2
    timer_expire = 120
    max_sessions = 1000
    mschapv2 {{
    }}
    tls-config common {{
      private_key_file = {directory}/server.key
      certificate_file = {directory}/server.pem
      ca_file = {directory}/clients.pem
      tls_max_version = "1.2"
    }}
    tls {{
      tls = common
    }}
  }}
}}
server default {{
  listen {{
    type = auth
    ipaddr = {address}
    port = 1812
  }}
  listen {{
    type = acct
    ipaddr = {address}
    port = 1813
  }}
  authorize {{
    files
    eap
  }}
  authenticate {{
    Auth-Type MS-CHAP {{
      mschap
    }}
    eap
  }}
  post-auth {{
    approval
  }}
  accounting {{
    detail
  }}
}}
"""
# It stands for a push notification that waits for its user.
APPROVAL_SCRIPT = """
cd {directory}
while [ -e hold ]; do : > waiting; /bin/sleep 0.05; done
"""


class RadiusServer:
    """Serves endpoint from address. users has the reply attributes of each name."""

    def __init__(self, endpoint: RemoteEndpoint, namespace: NetworkNamespace, address: str,
                 users: dict[str, str], password: str = RADIUS_PASSWORD) -> None:
        self.directory = Path(tempfile.mkdtemp(prefix="radius", dir=endpoint.site.directory))
        self.service_address = endpoint.cluster.run_json(
            f"endpoint update {endpoint.name}", radius_server=address,
            radius_secret_file=write_file(self.directory / "secret", f"{SECRET}\r\n")
        )["service_address"]
        self._namespace = namespace
        self._address = address
        self._resources = endpoint.resources.enter_context(contextlib.ExitStack())
        self.authority = create_authority("Acme directory")
        credential = issue_credential("radius", self.authority, "rsa")
        for name, text in {
            "radiusd.conf": SERVER_CONFIG.format(directory=self.directory, address=address,
                                                 client_address=self.service_address,
                                                 secret=SECRET),
            "approval.sh": APPROVAL_SCRIPT.format(directory=self.directory),
            "users": "".join(f"\"{name}\" Cleartext-Password := '{password}'\n\t{attributes}\n\n"
                             for name, attributes in users.items()),
            "server.key": credential.encode_key(),
            "server.pem": credential.encode_certificate(),
            "clients.pem": endpoint.authority.encode_certificate(),
            "accounting": "",
        }.items():
            write_file(self.directory / name, text)
        self.start_daemon()

    def start_daemon(self) -> None:
        log_path = self.directory / "radius.log"
        daemon = self._resources.enter_context(run_in_background(
            [*self._namespace.command_prefix, "freeradius", "-fxx", "-l", "stdout", "-d",
             self.directory], log_path))
        wait_until(lambda: daemon.poll() is not None or "Ready to process" in self.read_log(),
                   "FreeRADIUS has started")
        assert daemon.poll() is None, self.read_log()

    def kill_daemon(self) -> None:
        self._resources.close()

    def read_log(self) -> str:
        return (self.directory / "radius.log").read_text(errors="replace")

    def wait_for_record(self, session_name: str, status: str) -> dict[str, str]:
        """Return the attributes of the session's accounting record with that Acct-Status-Type."""
        def find_record() -> dict[str, str] | None:
            for text in (self.directory / "accounting").read_text().split("\n\n")[:-1]:
                record = dict(re.findall(r'^\t(\S+) = "?(.*?)"?$', text, re.M))
                key = record["Acct-Session-Id"], record["Acct-Status-Type"]
                if key == (session_name, status):
                    return record
            return None

        return wait_until(find_record, f"{session_name} has an accounting {status}")

    def send_disconnect(self, attributes: str) -> str:
        """Return the output of radclient."""
        path = write_file(self.directory / "disconnect",
                          f"{attributes}, Packet-Src-IP-Address = {self._address}\n")
        return run_command([*self._namespace.command_prefix, "radclient", "-x", "-r", 10, "-f",
                            path, self.service_address, "disconnect", SECRET], check=False).stdout
