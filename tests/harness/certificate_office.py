"""An Office whose tunnel uses certificates."""

import contextlib
import re
from pathlib import Path

from harness.cluster import PEER_ID, Cluster
from harness.office import Office, OfficeSite
from harness.pki import Credential, create_authority, issue_credential, write_file
from harness.traffic_history import Exchange

GATEWAY_NAME = "vpn.acme.example"
SUBJECT = "C=KE, O=Acme, CN=office"


def write_pem_files(cluster: Cluster, texts: dict[str, str]) -> dict[str, Path]:
    """Save each field's text as Windows does, and return the options that name the files."""
    options = {}
    for field, text in texts.items():
        if not text:
            options[f"{field}_file"] = Path("/dev/null")
            continue
        path = options[f"{field}_file"] = cluster.state_directory.with_name(f"{field}.pem")
        path.write_text(text.replace("-----BEGIN", "Bag Attributes\n\n-----BEGIN"),
                        encoding="utf-8-sig", newline="\r\n")
    return options


class CertificateOffice(Office):
    """The tenant trusts only a new root. Its intermediate, issuer, certifies the device."""

    def __init__(self, site: OfficeSite, resources: contextlib.ExitStack) -> None:
        super().__init__(site, resources, authentication="certificate")
        self.root = create_authority("root")
        self.issuer = create_authority("issuer", self.root)
        self.update_tenant(ca_certificates=self.root.encode_certificate(), revocation_lists="",
                           gateway_certificate="")
        self.verify_identity("")
        self._install_file("x509ca/gateway-ca.pem", site.cluster.run_text("tenant gateway-ca acme"))
        self._install_file("x509ca/root.pem", self.root.encode_certificate())
        self._install_file("x509ca/issuer.pem", self.issuer.encode_certificate())
        self.install_credential(issue_credential("office", self.issuer, dns_names=[PEER_ID]))

    def update_tenant(self, **texts: str) -> None:
        cluster = self.site.cluster
        cluster.run_json("tenant update acme", **write_pem_files(cluster, texts))

    def upload_issuer(self) -> None:
        """Add the intermediate to the tenant's authorities, as its revocation list requires."""
        self.update_tenant(
            ca_certificates=self.root.encode_certificate() + self.issuer.encode_certificate())

    def verify_identity(self, identity: str) -> None:
        """Replace the tenant's verified_identities."""
        self.site.cluster.run_json("tenant update acme", verified_identity=identity)

    def restart_device_as(self, local_id: str, remote_id: str, **settings: str) -> None:
        config = re.sub(r'\n +id = ".*', "", self.get_device_config(**settings))
        for section, identity in [("local", local_id), ("remote", remote_id)]:
            config = config.replace(f" {section} {{", f' {section} {{\nid = "{identity}"')
        self.kill_device()
        self.start_device(config)

    def install_credential(self, credential: Credential) -> None:
        self.credential = credential
        self._install_file("x509/acme-office.pem", credential.encode_certificate())
        self._install_file("private/acme-office.pem", credential.encode_key())

    def upload_gateway_certificate(self, key_type: str) -> Credential:
        """The device learns the intermediate only from the gateway. One file has everything."""
        issuer = create_authority("gateway issuer", self.root)
        gateway = issue_credential("gateway", issuer, key_type, [GATEWAY_NAME])
        text = issuer.encode_certificate() + gateway.encode_key() + gateway.encode_certificate()
        self.verify_identity(GATEWAY_NAME)
        self.update_tenant(gateway_certificate=text, gateway_key=text)
        return gateway

    def rekey_from_gateway(self) -> None:
        """Give one IKE SA and then one child a short lifetime, and wait for their successors."""
        for sa_kind, state in [("ike", "ESTABLISHED"), ("child", "INSTALLED")]:
            request_count = self._count_gateway_rekeys()
            self.update_tunnel(**{f"{sa_kind}_lifetime": "2s"})
            self.replace_sa(state, f"--{sa_kind}-id")
            self.replace_sa(state)
            self.update_tunnel(**{f"{sa_kind}_lifetime": "1h"})
            assert self._count_gateway_rekeys() > request_count

    def _count_gateway_rekeys(self) -> int:
        return self.site.read_history().count_requests(Exchange.CREATE_CHILD_SA, True)

    def _install_file(self, name: str, text: str) -> None:
        write_file(self.directory / "swanctl" / name, text)
