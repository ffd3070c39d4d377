"""strongSwan, Libreswan and OpenIKED with kernel ESP, each in a Guest."""

import abc
import base64

from cryptography.hazmat.primitives.serialization import BestAvailableEncryption, pkcs12

from harness.certificate_office import write_pem_files
from harness.cluster import CLOUD_PREFIX, Cluster
from harness.guest import Guest
from harness.pki import create_authority, issue_credential
from harness.strongswan import DAEMON_CONFIG

START_IN_BACKGROUND = "> /dev/console 2>&1 &"
ESN_PATTERNS = [r"flag .*\besn\b", r"replay_window 32,"]
NSS_DIRECTORY = "/var/lib/ipsec/nss"


class KernelDevice(abc.ABC):
    """Uses raw ESP with a 32-packet replay window."""

    expected_sa_patterns: list[str]  # Each matches the output of `ip xfrm state`.
    second_child_lifetime = "5s"  # At the gateway. The device's IKE rekey starts within it.

    def __init__(self, guest: Guest, cluster: Cluster, tunnel_name: str) -> None:
        self._guest = guest
        self._cluster = cluster
        self._tunnel_name = tunnel_name
        self._connection = tunnel_name.replace("/", "-")

    @abc.abstractmethod
    def connect_tunnel(self, psk: str) -> None:
        """Start the daemon, which initiates the tunnel."""

    @abc.abstractmethod
    def start_rekey(self, sa_kind: str) -> None:
        """Make the device rekey its "ike" or "child" SA soon."""

    def _get_device_config(self, device: str) -> str:
        return self._cluster.run_text(f"tunnel device-config {self._tunnel_name}", device=device)


class KernelStrongSwan(KernelDevice):
    expected_sa_patterns = [r"rfc4106\(gcm\(aes\)\)", *ESN_PATTERNS]

    def connect_tunnel(self, psk: str) -> None:
        self._guest.write_file("/etc/strongswan.conf", DAEMON_CONFIG.replace("kernel-libipsec", ""))
        self._guest.write_file("/etc/swanctl.conf", self._get_device_config("strongswan") + f"""
            connections {{ {self._connection} {{
              encap = no
              mobike = yes  # IKE then moves to port 4500, although ESP stays raw.
              children {{ {self._connection} {{
                esp_proposals = aes256gcm16-x25519-esn
                replay_window = 32
              }} }}
            }} }}""")
        self._guest.run_script(f"""
            /usr/lib/ipsec/charon {START_IN_BACKGROUND}
            until [ -S /run/charon.vici ]; do sleep 0.2; done
            swanctl --load-all --file /etc/swanctl.conf""")

    def start_rekey(self, sa_kind: str) -> None:
        self._guest.run_script(f"swanctl --rekey --{sa_kind} {self._connection}")


class Libreswan(KernelDevice):
    expected_sa_patterns = KernelStrongSwan.expected_sa_patterns
    # Libreswan 4.10 does not repeat an IKE rekey that has crossed the gateway's child rekey.
    second_child_lifetime = "20s"

    def connect_tunnel(self, psk: str) -> None:
        self.start_daemon()
        self.load_connection()

    def start_daemon(self) -> None:
        self._create_nss_database()
        self._guest.run_script(f"""
            mkdir /run/pluto
            /usr/libexec/ipsec/pluto --nofork --stderrlog --no-dnssec {START_IN_BACKGROUND}
            until ipsec whack --status | grep 'interface eth0'; do sleep 0.2; done""")

    def load_connection(self) -> None:
        """Give the running daemon the generated file, with the commands of its header."""
        self.load_config(self._get_device_config("libreswan"))

    def load_config(self, config: str) -> None:
        self._guest.write_file(f"/etc/ipsec.d/{self._connection}.conf",
                               config + "    replay-window=32\n    esn=yes")
        self._guest.run_script("\n".join(line.removeprefix("#   ") for line in config.splitlines()
                                         if line.startswith("#   ")))

    def start_rekey(self, sa_kind: str) -> None:
        option = "--rekey-ike" if sa_kind == "ike" else "--rekey-ipsec"
        self._guest.run_script(f"ipsec whack {option} --name {self._connection} --asynchronous")

    def _create_nss_database(self) -> None:
        self._guest.run_script(f"certutil -N --empty-password -d sql:{NSS_DIRECTORY}")


class CertifiedLibreswan(Libreswan):
    """Has an RSA certificate for "C=KE, O=Acme, CN=office" and for email_address."""

    email_address = "office@acme.example"
    expected_sa_patterns = [r"cbc\(aes\)", r"hmac\(sha256\)", *ESN_PATTERNS]

    def _create_nss_database(self) -> None:
        super()._create_nss_database()
        root = create_authority("root")
        credential = issue_credential("office", root, "rsa", email_addresses=[self.email_address])
        self._cluster.run_json("tenant update acme", **write_pem_files(
            self._cluster, {"ca_certificates": root.encode_certificate()}))
        archive = pkcs12.serialize_key_and_certificates(
            self._connection.encode(), credential.key, credential.certificate, [root.certificate],
            BestAvailableEncryption(b"password"))
        self._guest.write_file("/tmp/device.base64", base64.encodebytes(archive).decode())
        self._guest.write_file("/tmp/gateway.pem", self._cluster.run_text("tenant gateway-ca acme"))
        self._guest.run_script(f"""
            base64 -d /tmp/device.base64 > /tmp/device.p12
            pk12util -i /tmp/device.p12 -W password -d sql:{NSS_DIRECTORY}
            certutil -A -a -i /tmp/gateway.pem -n gateway -t CT,, -d sql:{NSS_DIRECTORY}""")


class OpenIked(KernelDevice):
    """Debian's build cannot install AES-GCM, ESN or HMAC-SHA-256."""

    expected_sa_patterns = [r"cbc\(aes\)", r"hmac\(sha512\)", r"replay-window 32\b"]
    lifetime_seconds = 15
    mode = "active"

    def connect_tunnel(self, psk: str) -> None:
        tunnel = self._cluster.run_json(f"tunnel show {self._tunnel_name}")
        self._guest.write_file("/etc/iked.conf", (
            f"ikev2 {self.mode} esp from {tunnel['remote_prefixes'][0]} to {CLOUD_PREFIX} "
            f"peer {tunnel['gateway_address']} "
            "childsa enc aes-256 auth hmac-sha2-512 group curve25519 noesn "
            f"srcid {tunnel['peer_id']} dstid \"{tunnel['gateway_id']}\" "
            f"ikelifetime {self.lifetime_seconds + 3} lifetime {self.lifetime_seconds} "
            f"psk \"{psk}\""))
        # OpenIKED does not start without a private key, although it uses none here.
        self._guest.write_file("/etc/iked/private/local.key", create_authority("-").encode_key())
        self._guest.run_script(f"iked -dv {START_IN_BACKGROUND}")

    def start_rekey(self, sa_kind: str) -> None:
        """OpenIKED has no such command, so its lifetimes are short."""
