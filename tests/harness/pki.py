"""Certificate authorities, certificates and revocation lists, from Python's cryptography."""

import datetime
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path

from cryptography import x509
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.asymmetric import ec, rsa
from cryptography.hazmat.primitives.serialization import Encoding, NoEncryption, PrivateFormat

PrivateKey = rsa.RSAPrivateKey | ec.EllipticCurvePrivateKey
CURVES = {"p256": ec.SECP256R1(), "p384": ec.SECP384R1(), "p521": ec.SECP521R1()}


def generate_key(key_type: str) -> PrivateKey:
    """key_type is "rsa" or a key of CURVES."""
    if key_type == "rsa":
        return rsa.generate_private_key(public_exponent=65537, key_size=2048)
    return ec.generate_private_key(CURVES[key_type])


def get_time(days_from_now: int) -> datetime.datetime:
    return datetime.datetime.now(datetime.timezone.utc) + datetime.timedelta(days=days_from_now)


@dataclass
class Credential:
    certificate: x509.Certificate
    key: PrivateKey

    def encode_certificate(self) -> str:
        return self.certificate.public_bytes(Encoding.PEM).decode()

    def encode_key(self) -> str:
        return self.key.private_bytes(Encoding.PEM, PrivateFormat.TraditionalOpenSSL,
                                      NoEncryption()).decode()

    def encode_revocation_list(self, revoked: Sequence["Credential"], is_delta: bool = False,
                               is_indirect: bool = False, remaining_days: int = 1,
                               age_days: int = 2, number: int | None = None) -> str:
        entries = [x509.RevokedCertificateBuilder().serial_number(entry.certificate.serial_number)
                   .revocation_date(get_time(0)) for entry in revoked]
        if is_indirect:
            issuer = x509.CertificateIssuer([x509.DirectoryName(revoked[0].certificate.issuer)])
            entries[0] = entries[0].add_extension(issuer, critical=True)
        built_entries = [entry.build() for entry in entries]
        builder = (x509.CertificateRevocationListBuilder(revoked_certificates=built_entries)
                   .issuer_name(self.certificate.subject)
                   .last_update(get_time(-age_days)).next_update(get_time(remaining_days)))
        if number is not None:
            builder = builder.add_extension(x509.CRLNumber(number), critical=False)
        if is_delta:
            builder = builder.add_extension(x509.DeltaCRLIndicator(1), critical=True)
        return builder.sign(self.key, hashes.SHA256()).public_bytes(Encoding.PEM).decode()


def issue_credential(common_name: str, issuer: Credential | None, key_type: str = "p256",
                     dns_names: Sequence[str] = (), is_authority: bool = False,
                     remaining_days: int = 30, email_addresses: Sequence[str] = ()) -> Credential:
    """The subject is "C=KE, O=Acme, CN=common_name". It is self-signed if issuer is None."""
    key = generate_key(key_type)
    subject = x509.Name([x509.NameAttribute(x509.NameOID.COUNTRY_NAME, "KE"),
                         x509.NameAttribute(x509.NameOID.ORGANIZATION_NAME, "Acme"),
                         x509.NameAttribute(x509.NameOID.COMMON_NAME, common_name)])
    builder = (x509.CertificateBuilder().subject_name(subject)
               .issuer_name(issuer.certificate.subject if issuer else subject)
               .public_key(key.public_key()).serial_number(x509.random_serial_number())
               .not_valid_before(get_time(-30)).not_valid_after(get_time(remaining_days))
               .add_extension(x509.BasicConstraints(is_authority, None), critical=True))
    if dns_names or email_addresses:
        builder = builder.add_extension(x509.SubjectAlternativeName(
            [*map(x509.DNSName, dns_names), *map(x509.RFC822Name, email_addresses)]), False)
    return Credential(builder.sign(issuer.key if issuer else key, hashes.SHA256()), key)


def create_authority(common_name: str, issuer: Credential | None = None) -> Credential:
    return issue_credential(common_name, issuer, is_authority=True)


def write_file(path: Path, text: str) -> Path:
    """Create the missing parent directories too, and return path."""
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_text(text)
    return path
