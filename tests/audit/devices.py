"""Short-lived devices that ignore the gateway's requests, and keep sending after a revocation."""

import contextlib
import itertools
import socket
import struct
import time
from collections.abc import Generator

from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.asymmetric.utils import decode_dss_signature
from cryptography.hazmat.primitives.serialization import Encoding

from audit.esp import EspCipher
from audit.ike_sa import RETRANSMISSION_SECONDS
from harness import ike_initiator as ike
from harness.ike_initiator import PayloadType
from harness.pki import Credential
from harness.traffic_history import IKE_RESPONSE_FLAG, NON_ESP_MARKER

X509_ENCODING, AUTH_ECDSA_P256, CFG_REQUEST, INTERNAL_IP4_ADDRESS = 4, 9, 1, 1


class Device(ike.IkeInitiator):
    def __init__(self, config: ike.InitiatorConfig, udp_socket: socket.socket, host: str) -> None:
        super().__init__(config, self._exchange_message)
        self.socket = udp_socket
        self.host = host
        self.timeout_seconds = 3  # For each request.
        self.offered_sa: ike.ChildSa | None = None  # Without the gateway's SPI.
        self._sequence_numbers = itertools.count(1)

    def establish_child_sa(self) -> ike.ChildSa:
        sa = super().establish_child_sa()
        self._cipher = EspCipher(sa.outbound_spi, sa.outbound_key, uses_esn=False)
        return sa

    def send_packet(self, packet: bytes) -> None:
        number = next(self._sequence_numbers)
        self.socket.send(self._cipher.encrypt_packet(packet, number, iv=number))

    def _list_auth_payloads(self, inbound_spi: bytes) -> ike.Payloads:
        self.offered_sa = self._derive_first_child(bytes(4), inbound_spi)
        return super()._list_auth_payloads(inbound_spi)

    def _exchange_message(self, request: bytes) -> bytes:
        self.socket.settimeout(RETRANSMISSION_SECONDS)
        deadline = time.time() + self.timeout_seconds
        while time.time() < deadline:
            self.socket.send(NON_ESP_MARKER + request)
            # ESP packets can fill the socket's buffer, and keep recv() from timing out.
            retransmission_time = time.time() + RETRANSMISSION_SECONDS
            with contextlib.suppress(TimeoutError):
                while time.time() < retransmission_time:
                    response = self.socket.recv(65535).removeprefix(NON_ESP_MARKER)
                    if (response[:8] == request[:8] and response[20:24] == request[20:24]
                            and response[19] & IKE_RESPONSE_FLAG
                            and response[ike.FIRST_PAYLOAD_OFFSET] != PayloadType.NOTIFY):
                        return response
        raise TimeoutError(f"no response within {self.timeout_seconds} s")


class CertificateDevice(Device):
    """Authenticates with a P-256 certificate."""

    def __init__(self, config: ike.InitiatorConfig, udp_socket: socket.socket,
                 credential: Credential, host: str = "") -> None:
        super().__init__(config, udp_socket, host)
        self._credential = credential

    def _list_auth_payloads(self, inbound_spi: bytes) -> ike.Payloads:
        certificate = self._credential.certificate.public_bytes(Encoding.DER)
        return [*super()._list_auth_payloads(inbound_spi),
                (PayloadType.CERT, bytes([X509_ENCODING]) + certificate)]

    def _exchange_auth(self, inbound_spi: bytes) -> Generator[bytes, bytes, dict[int, bytes]]:
        message = yield self._encrypt_message(ike.IKE_AUTH, self._list_auth_payloads(inbound_spi))
        response = self._decrypt_message(message)
        if PayloadType.SA not in response:
            raise PermissionError(f"IKE_AUTH failed with {response[PayloadType.NOTIFY].hex()}")
        return response

    def _encode_auth(self, signed_octets: bytes) -> bytes:
        key = self._credential.key
        assert isinstance(key, ec.EllipticCurvePrivateKey)
        signature = decode_dss_signature(key.sign(signed_octets, ec.ECDSA(hashes.SHA256())))
        return struct.pack("!B3x32s32s", AUTH_ECDSA_P256,
                           *(value.to_bytes(32, "big") for value in signature))


class Laptop(CertificateDevice):
    """After its sign-in, host is its leased address."""

    def _list_auth_payloads(self, inbound_spi: bytes) -> ike.Payloads:
        return [*super()._list_auth_payloads(inbound_spi),
                (PayloadType.CP, struct.pack("!B3xH2x", CFG_REQUEST, INTERNAL_IP4_ADDRESS))]

    def _exchange_auth(self, inbound_spi: bytes) -> Generator[bytes, bytes, dict[int, bytes]]:
        response = yield from super()._exchange_auth(inbound_spi)
        self.host = socket.inet_ntoa(response[PayloadType.CP][8:12])
        return response
