"""The two initial IKEv2 exchanges (RFC 7296), sharing no code with the gateway.

The IKE SA uses X25519, HMAC-SHA-256, AES-256-GCM (RFC 5282) and a pre-shared key.
"""

import enum
import hmac
import ipaddress
import itertools
import os
import struct
from collections.abc import Callable, Generator
from dataclasses import dataclass

from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey
from cryptography.hazmat.primitives.ciphers.aead import AESGCM
from cryptography.hazmat.primitives.serialization import Encoding, PublicFormat

from harness.sa_init_flood import add_cookie

HEADER = struct.Struct("!8s8sBBBBII")
PAYLOAD_HEADER = struct.Struct("!BxH")
FIRST_PAYLOAD_OFFSET = 16
IKE_VERSION, INITIATOR_FLAG, RESPONSE_FLAG = 0x20, 0x08, 0x20
IKE_SA_INIT, IKE_AUTH, INFORMATIONAL = 34, 35, 37
PROTOCOL_IKE, PROTOCOL_ESP = 1, 3
TRANSFORM_ENCR, TRANSFORM_PRF, TRANSFORM_DH, TRANSFORM_ESN = 1, 2, 4, 5
ENCR_AES_GCM_16, PRF_HMAC_SHA2_256, DH_CURVE25519 = 20, 5, 31
NAT_DETECTION_NOTIFY_TYPES = (16388, 16389)
COOKIE_NOTIFY_TYPE = struct.pack("!H", 16390)
MIN_STATUS_NOTIFY_TYPE = 16384
KEY_LENGTH_ATTRIBUTE = 0x800E
ID_FQDN, AUTH_SHARED_KEY = 2, 2
IV_SIZE, ICV_SIZE, SALT_SIZE = 8, 16, 4


class PayloadType(enum.IntEnum):
    SA = 33
    KE = 34
    IDI = 35
    IDR = 36
    CERT = 37
    AUTH = 39
    NONCE = 40
    NOTIFY = 41
    DELETE = 42
    TSI = 44
    TSR = 45
    SK = 46
    CP = 47


Payloads = list[tuple[PayloadType, bytes]]


@dataclass(frozen=True)
class InitiatorConfig:
    local_id: str
    remote_id: str
    psk: str
    local_prefix: str
    remote_prefix: str
    esp_key_bits: int = 256
    uses_esn: bool = False
    has_nat_traversal: bool = True


@dataclass(frozen=True)
class ChildSa:
    """Directions are those of the peer. Each key ends with its salt."""

    outbound_spi: int
    outbound_key: bytes
    inbound_spi: int
    inbound_key: bytes


def compute_prf(key: bytes, data: bytes) -> bytes:
    return hmac.digest(key, data, "sha256")


def derive_keys(key: bytes, seed: bytes, sizes: list[int]) -> tuple[bytes, ...]:
    """Split the output of prf+ into keys of the given sizes."""
    output = block = b""
    for counter in range(1, sum(sizes) // 32 + 2):
        block = compute_prf(key, block + seed + bytes([counter]))
        output += block
    return struct.unpack_from("".join(f"{size}s" for size in sizes), output)


def encode_payloads(payloads: Payloads) -> bytes:
    next_types = [int(payload_type) for payload_type, _ in payloads[1:]] + [0]
    return b"".join(PAYLOAD_HEADER.pack(next_type, PAYLOAD_HEADER.size + len(body)) + body
                    for next_type, (_, body) in zip(next_types, payloads))


def decode_payloads(payload_type: int, data: bytes) -> dict[int, bytes]:
    """Return the body of the last payload of each type, and of each status notification type."""
    bodies = {}
    while payload_type != 0:
        next_type, length = PAYLOAD_HEADER.unpack_from(data)
        body = bodies[payload_type] = data[PAYLOAD_HEADER.size:length]
        notify_type = int.from_bytes(body[2:4], "big")
        if payload_type == PayloadType.NOTIFY and notify_type >= MIN_STATUS_NOTIFY_TYPE:
            bodies[notify_type] = body
        payload_type, data = next_type, data[length:]
    return bodies


def encode_proposal(protocol: int, spi: bytes, key_bits: int, transforms: dict[int, int]) -> bytes:
    """Encode one proposal with transforms (type: ID), followed by AES-GCM."""
    body = spi + b"".join(struct.pack("!BxHBxH", 3, 8, *item) for item in transforms.items())
    body += struct.pack("!2xHBxHHH", 12, TRANSFORM_ENCR, ENCR_AES_GCM_16, KEY_LENGTH_ATTRIBUTE,
                        key_bits)
    return struct.pack("!2xHBBBB", 8 + len(body), 1, protocol, len(spi), len(transforms) + 1) + body


def encode_traffic_selector(prefix: str) -> bytes:
    network = ipaddress.ip_network(prefix)
    addresses = network[0].packed + network[-1].packed
    selector_type = 7 if network.version == 4 else 8
    return struct.pack("!B3xBxHHH", 1, selector_type, 8 + len(addresses), 0, 65535) + addresses


def encode_identity(domain_name: str) -> bytes:
    return struct.pack("!B3x", ID_FQDN) + domain_name.encode()


class IkeInitiator:
    """send_request takes an IKE message and returns the response."""

    def __init__(self, config: InitiatorConfig, send_request: Callable[[bytes], bytes]) -> None:
        self._config = config
        self._send_request = send_request
        self._spi_i, self._spi_r = os.urandom(8), bytes(8)
        self._nonce_i = os.urandom(32)
        self._message_ids = itertools.count()

    def establish_child_sa(self) -> ChildSa:
        """Raise PermissionError if the gateway does not authenticate the initiator."""
        handshake = self.iterate_handshake()
        request = next(handshake)
        try:
            while True:
                request = handshake.send(self._send_request(request))
        except StopIteration as end:
            child_sa: ChildSa = end.value
            return child_sa

    def iterate_handshake(self) -> Generator[bytes, bytes, ChildSa]:
        """As establish_child_sa(), but yield each request and take its response from send()."""
        yield from self._exchange_sa_init()
        inbound_spi = b"\xc0" + os.urandom(3)
        outbound_spi = (yield from self._exchange_auth(inbound_spi))[PayloadType.SA][8:12]
        return self._derive_first_child(outbound_spi, inbound_spi)

    def _derive_first_child(self, outbound_spi: bytes, inbound_spi: bytes) -> ChildSa:
        key_size = self._config.esp_key_bits // 8 + SALT_SIZE
        keys = derive_keys(self._sk_d, self._nonce_i + self._nonce_r, [key_size, key_size])
        return ChildSa(int.from_bytes(outbound_spi, "big"), keys[0],
                       int.from_bytes(inbound_spi, "big"), keys[1])

    def answer_liveness_check(self, message: bytes) -> bytes | None:
        """Return None unless message is an empty INFORMATIONAL request on this SA."""
        if len(message) < HEADER.size or not hasattr(self, "_sk_er"):
            return None
        spi_i, _, _, _, exchange, flags, message_id, _ = HEADER.unpack_from(message)
        if (spi_i != self._spi_i or exchange != INFORMATIONAL or flags & RESPONSE_FLAG
                or self._decrypt_message(message)):
            return None
        return self._encrypt_message(INFORMATIONAL, [], response_id=message_id)

    def check_liveness(self) -> None:
        """Raise ConnectionResetError if the answer is an unprotected notification."""
        assert self._exchange_encrypted(INFORMATIONAL, []) == {}

    def delete_ike_sa(self) -> None:
        deletion = struct.pack("!BBH", PROTOCOL_IKE, 0, 0)
        assert self._exchange_encrypted(INFORMATIONAL, [(PayloadType.DELETE, deletion)]) == {}

    def _encode_header(self, exchange: int, first_payload: PayloadType, body_size: int,
                       response_id: int | None = None) -> bytes:
        message_id = next(self._message_ids) if response_id is None else response_id
        flags = INITIATOR_FLAG | (0 if response_id is None else RESPONSE_FLAG)
        return HEADER.pack(self._spi_i, self._spi_r, first_payload, IKE_VERSION, exchange,
                           flags, message_id, HEADER.size + body_size)

    def _exchange_sa_init(self) -> Generator[bytes, bytes, None]:
        private_key = X25519PrivateKey.generate()
        public_value = private_key.public_key().public_bytes(Encoding.Raw, PublicFormat.Raw)
        transforms = {TRANSFORM_PRF: PRF_HMAC_SHA2_256, TRANSFORM_DH: DH_CURVE25519}
        body = encode_payloads([
            (PayloadType.SA, encode_proposal(PROTOCOL_IKE, b"", 256, transforms)),
            (PayloadType.KE, struct.pack("!H2x", DH_CURVE25519) + public_value),
            (PayloadType.NONCE, self._nonce_i),
            # Hashes that do not match announce a NAT, and so select UDP encapsulation.
            *((PayloadType.NOTIFY, struct.pack("!2xH20x", notify_type))
              for notify_type in NAT_DETECTION_NOTIFY_TYPES if self._config.has_nat_traversal)])
        self._init_request = self._encode_header(IKE_SA_INIT, PayloadType.SA, len(body)) + body
        self._init_response = yield self._init_request
        first_request = self._init_request
        # A responder asks again if its cookie has expired meanwhile (RFC 7296, section 2.6).
        while self._init_response[HEADER.size + 6:HEADER.size + 8] == COOKIE_NOTIFY_TYPE:
            self._init_request = add_cookie(first_request, self._init_response)
            self._init_response = yield self._init_request

        _, self._spi_r, first_payload, *_ = HEADER.unpack_from(self._init_response)
        payloads = decode_payloads(first_payload, self._init_response[HEADER.size:])
        self._nonce_r: bytes = payloads[PayloadType.NONCE]
        remote_key = X25519PublicKey.from_public_bytes(payloads[PayloadType.KE][4:])
        nonces = self._nonce_i + self._nonce_r
        seed_key = compute_prf(nonces, private_key.exchange(remote_key))
        self._sk_d: bytes
        self._sk_d, self._sk_ei, self._sk_er, self._sk_pi, self._sk_pr = derive_keys(
            seed_key, nonces + self._spi_i + self._spi_r, [32, 36, 36, 32, 32])

    def _list_auth_payloads(self, inbound_spi: bytes) -> Payloads:
        config = self._config
        identity = encode_identity(config.local_id)
        return [
            (PayloadType.IDI, identity),
            (PayloadType.IDR, encode_identity(config.remote_id)),
            (PayloadType.AUTH, self._encode_auth(
                self._init_request + self._nonce_r + compute_prf(self._sk_pi, identity))),
            (PayloadType.SA, encode_proposal(PROTOCOL_ESP, inbound_spi, config.esp_key_bits,
                                             {TRANSFORM_ESN: config.uses_esn})),
            (PayloadType.TSI, encode_traffic_selector(config.local_prefix)),
            (PayloadType.TSR, encode_traffic_selector(config.remote_prefix))]

    def _exchange_auth(self, inbound_spi: bytes) -> Generator[bytes, bytes, dict[int, bytes]]:
        config = self._config
        message = yield self._encrypt_message(IKE_AUTH, self._list_auth_payloads(inbound_spi))
        response = self._decrypt_message(message)
        if PayloadType.AUTH not in response:
            notify_type = int.from_bytes(response[PayloadType.NOTIFY][2:4], "big")
            raise PermissionError(f"IKE_AUTH failed with notify_type={notify_type}")
        identity_mac = compute_prf(self._sk_pr, encode_identity(config.remote_id))
        expected_auth = self._encode_auth(self._init_response + self._nonce_i + identity_mac)
        assert response[PayloadType.AUTH] == expected_auth, "the gateway's AUTH payload is wrong"
        return response

    def _encode_auth(self, signed_octets: bytes) -> bytes:
        key = compute_prf(self._config.psk.encode(), b"Key Pad for IKEv2")
        return struct.pack("!B3x", AUTH_SHARED_KEY) + compute_prf(key, signed_octets)

    def _exchange_encrypted(self, exchange: int, payloads: Payloads) -> dict[int, bytes]:
        response = self._send_request(self._encrypt_message(exchange, payloads))
        if response[FIRST_PAYLOAD_OFFSET] == PayloadType.NOTIFY:
            raise ConnectionResetError(f"notify_type={int.from_bytes(response[-2:], 'big')}")
        return self._decrypt_message(response)

    def _encrypt_message(self, exchange: int, payloads: Payloads,
                         response_id: int | None = None) -> bytes:
        """Return the next request, or the response to the gateway's request response_id."""
        plaintext = encode_payloads(payloads) + b"\0"  # The pad length.
        size = PAYLOAD_HEADER.size + IV_SIZE + len(plaintext) + ICV_SIZE
        headers = (self._encode_header(exchange, PayloadType.SK, size, response_id)
                   + PAYLOAD_HEADER.pack(payloads[0][0] if payloads else 0, size))
        iv = os.urandom(IV_SIZE)
        key, salt = self._sk_ei[:-SALT_SIZE], self._sk_ei[-SALT_SIZE:]
        return headers + iv + AESGCM(key).encrypt(salt + iv, plaintext, headers)

    def _decrypt_message(self, message: bytes) -> dict[int, bytes]:
        body_offset = HEADER.size + PAYLOAD_HEADER.size
        headers, body = message[:body_offset], message[body_offset:]
        key, salt = self._sk_er[:-SALT_SIZE], self._sk_er[-SALT_SIZE:]
        plaintext = AESGCM(key).decrypt(salt + body[:IV_SIZE], body[IV_SIZE:], headers)
        return decode_payloads(headers[HEADER.size], plaintext)
