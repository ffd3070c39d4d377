"""A remote-access endpoint, and a strongSwan laptop in the office namespace of its site."""

import contextlib
import re
import tempfile
from pathlib import Path

from harness.cluster import CLOUD_HOST, Resource
from harness.namespace import NetworkNamespace
from harness.namespace_site import NamespaceSite
from harness.office import probe_path
from harness.pki import Credential, create_authority, issue_credential, write_file
from harness.process import wait_until
from harness.strongswan import DEBIAN_STRONGSWAN, PLUGINS, run_strongswan

ENDPOINT = "acme/prod"
ADDRESS_POOL = "10.1.0.128/25"
PASSWORD = 'pässword "𝄞" #1'
# FreeRADIUS rejects the musical symbol.
RADIUS_PASSWORD = 'pässword "a" #1'
DAEMON_SETTINGS = f"""
load = {PLUGINS} eap-identity eap-mschapv2 eap-tls updown
plugins {{
  updown {{
    dns_handler = yes
  }}
}}
"""
# The laptop rekeys only on command, and stays disconnected once its session ends.
OVERRIDES_TEMPLATE = """
connections {{
  {connection} {{
    rekey_time = 0
    {connection_settings}
    children {{
      {connection} {{
        rekey_time = 0
        life_time = 0
        dpd_action = clear
        {child_settings}
      }}
    }}
  }}
}}
secrets {{
  eap {{
    id = "fqdn:{name}"
    id-typed = "{typed_name}"
    id-realm = {name}@{gateway_id}
    secret = 0x{password}
  }}
}}
"""
WITHOUT_RESPONDER_ID = "remote {\n id = %any\n }"


class RemoteEndpoint:
    """Creates TENANT/prod and the tenant's authority. resources deletes it and its users."""

    def __init__(self, site: NamespaceSite, resources: contextlib.ExitStack, tenant: str = "acme",
                 cloud: NetworkNamespace | None = None, **options: object) -> None:
        self.tenant = tenant
        self.name = f"{tenant}/prod"
        self.cloud = cloud or site.cloud
        self.site = site
        self.cluster = site.cluster
        self.resources = resources
        self.authority = create_authority("Acme laptops")
        self.cluster.run_json(f"tenant update {tenant}", ca_certificates_file=write_file(
            site.directory / "ca.pem", self.authority.encode_certificate()))
        self.cluster.run_json(f"endpoint create {self.name}", address_pool=ADDRESS_POOL,
                              committed_rate="5mbit", **options)
        resources.callback(self.cluster.run_json, f"endpoint delete {self.name}")
        self.user_names: set[str] = set()
        self.gateway_id = self.cluster.run_json(f"endpoint show {self.name}")["gateway_id"]

    def list_sessions(self) -> list[Resource]:
        sessions: list[Resource] = self.cluster.run_json("session list")["sessions"]
        return sessions

    def list_events(self) -> list[Resource]:
        events: list[Resource] = self.cluster.run_json(f"endpoint events {self.name}")["events"]
        return events

    def wait_for_event(self, kind: str) -> Resource:
        def find_event() -> Resource | None:
            return next((event for event in self.list_events() if event["kind"] == kind), None)

        return wait_until(find_event, f"{self.name} has the event {kind}")


class Laptop:
    """Creates the user acme/NAME, with a password and a certificate, unless it exists.

    If is_local is false, only the endpoint's RADIUS server knows the user.
    """

    def __init__(self, endpoint: RemoteEndpoint, authentication: str, name: str = "alice",
                 common_name: str = "", namespace: NetworkNamespace | None = None,
                 is_local: bool = True) -> None:
        self.user = f"acme/{name}"
        self._profile_command = (f"user device-config {self.user}" if is_local else
                                 f"endpoint device-config {endpoint.name} --user {name}")
        self.installation = DEBIAN_STRONGSWAN
        self._endpoint = endpoint
        self._authentication = authentication
        self._directory = Path(tempfile.mkdtemp(prefix=name, dir=endpoint.site.directory))
        self._name = name
        self._password = PASSWORD if is_local else RADIUS_PASSWORD
        self._namespace = namespace or endpoint.site.office
        cluster = endpoint.cluster
        password_file = write_file(self._directory / "password", f"\ufeff{PASSWORD}\r\n")
        if is_local and name not in endpoint.user_names:
            endpoint.user_names.add(name)
            cluster.run_json(f"user create {self.user}", network="prod",
                             password_file=password_file,
                             certificate_id=f"CN={common_name or name}, O=Acme, C=KE")
            endpoint.resources.callback(cluster.run_json, f"user delete {self.user}")
        write_file(self._directory / "swanctl/x509ca/gateway-ca.pem",
                   cluster.run_text(f"tenant gateway-ca {endpoint.tenant}"))
        self.install_credential(issue_credential(common_name or name, endpoint.authority))
        self._daemon_resources = endpoint.resources.enter_context(contextlib.ExitStack())

    def install_authority(self, authority: Credential) -> None:
        write_file(self._directory / "swanctl/x509ca/other.pem", authority.encode_certificate())

    def install_credential(self, credential: Credential) -> None:
        self.credential = credential
        directory = self._directory / "swanctl"
        write_file(directory / "x509" / f"{self._name}.pem", credential.encode_certificate())
        write_file(directory / "private" / f"{self._name}.pem", credential.encode_key())

    def start_daemon(self, connection_settings: str = "", child_settings: str = "",
                     password: str = "", daemon_settings: str = "",
                     typed_name: str = "") -> None:
        """Start strongSwan with the user's device-config, which the settings override."""
        if typed_name:
            typed_name = "fqdn:" + typed_name.replace("\\", "\\\\")
            connection_settings += f'\nlocal {{\n eap_id = "{typed_name}"\n }}'
        self.kill_daemon()
        config = self._endpoint.cluster.run_text(
            self._profile_command, device="strongswan", authentication=self._authentication)
        config += OVERRIDES_TEMPLATE.format(
            connection=f"{self._endpoint.tenant}-prod", connection_settings=connection_settings,
            child_settings=child_settings, name=self._name,
            password=(password or self._password).encode().hex(),
            gateway_id=self._endpoint.gateway_id, typed_name=typed_name or self._name)
        self.daemon = self._daemon_resources.enter_context(run_strongswan(
            self._namespace, config, self._directory, DAEMON_SETTINGS + daemon_settings,
            self.installation))

    def kill_daemon(self) -> None:
        self._daemon_resources.close()

    def read_log(self) -> str:
        return (self._directory / "charon.log").read_text()

    def sign_in(self, **settings: str) -> Resource:
        self.start_daemon(**settings)
        return self.wait_for_session()

    def expect_refusal(self, **settings: str) -> None:
        self.start_daemon(**settings)
        wait_until(lambda: re.search("EAP/FAIL|AUTH_FAILED", self.read_log()),
                   "the gateway refuses the sign-in")

    def wait_for_session(self) -> Resource:
        """Return the session once it carries packets in both directions."""
        wait_until(lambda: self.daemon.list_sa_ids("INSTALLED"), "strongSwan has a child SA")
        wait_until(lambda: all(self.probe_paths()), "the laptop and the network reach each other")
        (session,) = (session for session in self._endpoint.list_sessions()
                      if self.get_address() in session["addresses"])
        return session

    def wait_for_disconnection(self) -> None:
        wait_until(lambda: not self.daemon.list_sa_ids("ESTABLISHED"), "the IKE SA is deleted")

    def get_address(self) -> str:
        return str(re.findall(r"installing new virtual IP ([\d.]+)$", self.read_log(), re.M)[-1])

    def probe_paths(self) -> list[bool]:
        """Return whether a datagram passes in each direction."""
        cloud, address = self._endpoint.cloud, self.get_address()
        return [probe_path(self._namespace, address, cloud, CLOUD_HOST),
                probe_path(cloud, CLOUD_HOST, self._namespace, address)]
