"""A device that rekeys its SAs, answers the gateway's requests, and reconnects on command."""

import dataclasses
import ipaddress
import itertools
import os
import socket
import struct
import threading
import time

from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey
from cryptography.hazmat.primitives.serialization import Encoding, PublicFormat

from audit.devices import Device, Laptop
from audit.esp import EspCipher
from audit.ike_sa import IkeSa
from audit.record import SaRecord, TunnelRecord
from harness import ike_initiator as ike
from harness.ike_initiator import Payloads, PayloadType
from harness.pki import Credential
from harness.traffic_history import Exchange

REKEY_SA, TEMPORARY_FAILURE = 16393, 43
KEY_BITS = 256
REQUEST_TIMEOUT_SECONDS = 30
REFUSAL: Payloads = [(PayloadType.NOTIFY, struct.pack("!2xH", TEMPORARY_FAILURE))]


def encode_delete(spis: list[int]) -> Payloads:
    return [(PayloadType.DELETE, struct.pack(f"!BBH{len(spis)}I", ike.PROTOCOL_ESP, 4, len(spis),
                                             *spis))] if spis else []


def encode_key_exchange(key: X25519PrivateKey) -> tuple[PayloadType, bytes]:
    public_value = key.public_key().public_bytes(Encoding.Raw, PublicFormat.Raw)
    return PayloadType.KE, struct.pack("!H2x", ike.DH_CURVE25519) + public_value


def compute_secret(key: X25519PrivateKey, payloads: dict[int, bytes]) -> bytes:
    return key.exchange(X25519PublicKey.from_public_bytes(payloads[PayloadType.KE][4:]))


def encode_ike_rekey(spi: bytes, nonce: bytes, key: X25519PrivateKey) -> Payloads:
    transforms = {ike.TRANSFORM_PRF: ike.PRF_HMAC_SHA2_256, ike.TRANSFORM_DH: ike.DH_CURVE25519}
    return [(PayloadType.SA, ike.encode_proposal(ike.PROTOCOL_IKE, spi, KEY_BITS, transforms)),
            (PayloadType.NONCE, nonce), encode_key_exchange(key)]


class Peer:
    """Connects through udp_socket on construction. Later messages go to handle_message().

    The default host is the first address of config.local_prefix. With a credential, it is a laptop,
    and host is its leased address.
    """

    _rekeyed_spis: frozenset[bytes] = frozenset()  # Outbound, of the children that it has replaced.

    def __init__(self, config: ike.InitiatorConfig, udp_socket: socket.socket,
                 tunnel: TunnelRecord, child_lifetime: float, ike_lifetime: float,
                 host: str = "", credential: Credential | None = None) -> None:
        self.socket = udp_socket
        self.host = host or str(next(iter(ipaddress.ip_network(config.local_prefix).hosts())))
        self._config = self._handshake_config = config
        self._credential = credential
        self._tunnel = tunnel
        self._child_lifetime, self._ike_lifetime = child_lifetime, ike_lifetime
        self._children: list[SaRecord] = []  # Traffic uses the first.
        self._senders: dict[int, tuple[EspCipher, itertools.count[int]]] = {}
        self._closing_sa: IkeSa | None = None  # Until the gateway confirms its deletion.
        if credential:
            self.reconnect(threading.Lock())
        else:
            ike_sa = IkeSa(config, udp_socket)
            self._replace_all_sas(ike_sa, ike_sa.establish_child_sa())

    def reconnect(self, lock: threading.Lock) -> None:
        """Repeat the handshake, as after dead peer detection. Other methods' callers hold lock."""
        device = (Laptop(self._handshake_config, self.socket, self._credential) if self._credential
                  else Device(self._handshake_config, self.socket, self.host))
        device.timeout_seconds = REQUEST_TIMEOUT_SECONDS
        sa = device.establish_child_sa()
        with lock:
            self.host = device.host
            if self._credential:
                self._config = dataclasses.replace(self._config, local_prefix=f"{self.host}/32")
            ike_sa = IkeSa(self._config, self.socket)
            ike_sa.continue_handshake(device)
            self._replace_all_sas(ike_sa, sa)

    def encrypt_packet(self, packet: bytes) -> bytes:
        child = self._children[0] if self._children else self._tunnel.sas[-1]
        cipher, sequence_numbers = self._senders[child.sa.inbound_spi]
        number = next(sequence_numbers)
        return cipher.encrypt_packet(packet, number, iv=number)

    def decrypt_packet(self, esp_packet: bytes) -> bytes | None:
        spi = int.from_bytes(esp_packet[:4], "big")
        for sa in (child.sa for child in self._tunnel.sas if child.sa.inbound_spi == spi):
            return EspCipher(spi, sa.inbound_key, self._config.uses_esn).decrypt_packet(esp_packet)
        return None

    def send_due_request(self) -> None:
        """Retransmit, rekey, or else check liveness, which the gateway does not store."""
        ike_sa = self._closing_sa or self._ike_sa
        if not ike_sa.is_transmission_due:
            return
        if ike_sa.requests:
            if time.time() > ike_sa.requests[0].creation_time + REQUEST_TIMEOUT_SECONDS:
                self._record_failure(f"a request has no response after {REQUEST_TIMEOUT_SECONDS} s")
        elif (len(self._children) == 1
              and time.time() > self._children[0].creation_time + self._child_lifetime):
            self._start_child_rekey(self._children[0])
        elif time.time() > ike_sa.creation_time + self._ike_lifetime:
            self._start_ike_rekey()
        else:
            ike_sa.queue_request(Exchange.INFORMATIONAL, [])
        ike_sa.send_first_request()

    def handle_message(self, message: bytes) -> None:
        _, _, first_payload, _, exchange, *_ = ike.HEADER.unpack_from(message)
        # A request on a new IKE SA may overtake the response that creates that SA.
        ike_sa = self._ike_sas.get(message[:16])
        if not ike_sa or exchange in (Exchange.IKE_SA_INIT, Exchange.IKE_AUTH):
            return
        if first_payload == PayloadType.SK:
            ike_sa.handle_message(message, self._answer_request)
        elif ike_sa is self._closing_sa:
            self._closing_sa = None
        elif ike_sa is self._ike_sa and ike_sa.is_known_to_gateway:
            self._record_failure("an unprotected notification")

    def _replace_all_sas(self, ike_sa: IkeSa, sa: ike.ChildSa) -> None:
        self._ike_sa = ike_sa
        self._ike_sas = {ike_sa.spis: ike_sa}  # With those that rekeys have replaced.
        self._closing_sa = None
        self._children.clear()
        self._add_child(sa, is_from_gateway=False)

    def _check_rekey_response(self, response: dict[int, bytes]) -> bool:
        """Return whether the gateway accepted the rekey."""
        if PayloadType.SA in response:
            return True
        notify_type = int.from_bytes(response[PayloadType.NOTIFY][2:4], "big")
        if notify_type != TEMPORARY_FAILURE:
            self._record_failure(f"a rekey failed with notify_type={notify_type}")
        return False

    def _start_ike_rekey(self) -> None:
        spi, nonce, key = os.urandom(8), os.urandom(32), X25519PrivateKey.generate()

        def finish_deletion(_: dict[int, bytes]) -> None:
            self._closing_sa = None

        def handle_response(response: dict[int, bytes]) -> None:
            if not self._check_rekey_response(response):
                return
            self._closing_sa = self._ike_sa
            self._closing_sa.queue_request(
                Exchange.INFORMATIONAL,
                [(PayloadType.DELETE, struct.pack("!B3x", ike.PROTOCOL_IKE))], finish_deletion)
            self._replace_ike_sa(compute_secret(key, response), nonce + response[PayloadType.NONCE],
                                 spi + response[PayloadType.SA][8:16], is_from_gateway=False)

        self._ike_sa.queue_request(Exchange.CREATE_CHILD_SA, encode_ike_rekey(spi, nonce, key),
                                   handle_response)

    def _answer_ike_rekey(self, request: dict[int, bytes]) -> Payloads:
        if any(pending.payloads for pending in self._ike_sa.requests):
            return REFUSAL
        spi, nonce, key = os.urandom(8), os.urandom(32), X25519PrivateKey.generate()
        self._replace_ike_sa(compute_secret(key, request), request[PayloadType.NONCE] + nonce,
                             request[PayloadType.SA][8:16] + spi, is_from_gateway=True)
        return encode_ike_rekey(spi, nonce, key)

    def _replace_ike_sa(self, secret: bytes, nonces: bytes, spis: bytes,
                        is_from_gateway: bool) -> None:
        self._ike_sa = self._ike_sa.derive_successor(secret, nonces, spis, not is_from_gateway)
        self._ike_sas[spis] = self._ike_sa
        self._tunnel.ike_rekey_counts["gateway" if is_from_gateway else "peer"] += 1

    def _start_child_rekey(self, old_child: SaRecord) -> None:
        spi, nonce = b"\xc1" + os.urandom(3), os.urandom(32)

        def record_deletion(_: dict[int, bytes]) -> None:
            old_child.deletion_time = time.time()

        def handle_response(response: dict[int, bytes]) -> None:
            if not self._check_rekey_response(response):
                return
            self._derive_child(nonce + response[PayloadType.NONCE], spi, response, False)
            self._children = [child for child in self._children if child is not old_child]
            self._rekeyed_spis |= {old_child.sa.outbound_spi.to_bytes(4, "big")}
            self._ike_sa.queue_request(Exchange.INFORMATIONAL, encode_delete([old_spi]),
                                       record_deletion)

        old_spi = old_child.sa.inbound_spi
        notification = struct.pack("!BBHI", ike.PROTOCOL_ESP, 4, REKEY_SA, old_spi)
        self._ike_sa.queue_request(Exchange.CREATE_CHILD_SA, [
            (PayloadType.NOTIFY, notification),
            (PayloadType.SA, self._encode_proposal(spi, {})),
            (PayloadType.NONCE, nonce),
            (PayloadType.TSI, ike.encode_traffic_selector(self._config.local_prefix)),
            (PayloadType.TSR, ike.encode_traffic_selector(self._config.remote_prefix))
        ], handle_response)

    def _answer_request(self, ike_sa: IkeSa, exchange: int, request: dict[int, bytes]) -> Payloads:
        if exchange != Exchange.CREATE_CHILD_SA:
            return self._answer_informational(ike_sa, request)
        if ike_sa is not self._ike_sa or any(pending.exchange == Exchange.CREATE_CHILD_SA
                                             for pending in ike_sa.requests):
            return REFUSAL
        if request[PayloadType.SA][5] == ike.PROTOCOL_IKE:
            return self._answer_ike_rekey(request)
        # In a collision, the gateway's response may overtake its request (RFC 7296, section 2.8.1).
        if request.get(REKEY_SA, b"")[4:] in self._rekeyed_spis:
            return REFUSAL
        return self._answer_child_rekey(request)

    def _answer_child_rekey(self, request: dict[int, bytes]) -> Payloads:
        spi, nonce, secret = b"\xc2" + os.urandom(3), os.urandom(32), b""
        transforms, key_exchange = {}, []
        if PayloadType.KE in request:
            key = X25519PrivateKey.generate()
            secret = compute_secret(key, request)
            transforms[ike.TRANSFORM_DH] = ike.DH_CURVE25519
            key_exchange.append(encode_key_exchange(key))
        self._derive_child(secret + request[PayloadType.NONCE] + nonce, spi, request, True)
        return [(PayloadType.SA, self._encode_proposal(spi, transforms)),
                (PayloadType.NONCE, nonce),
                *key_exchange,
                (PayloadType.TSI, request[PayloadType.TSI]),
                (PayloadType.TSR, request[PayloadType.TSR])]

    def _answer_informational(self, ike_sa: IkeSa, request: dict[int, bytes]) -> Payloads:
        if (deletion := request.get(PayloadType.DELETE)) is None:
            return []
        if deletion[0] == ike.PROTOCOL_IKE and ike_sa is self._ike_sa:
            self._record_failure("the IKE SA was deleted")
        spis = {spi for spi, in struct.iter_unpack("!I", deletion[4:])}
        deleted_children = [child for child in self._children if child.sa.outbound_spi in spis]
        for child in deleted_children:
            child.deletion_time = time.time()
            self._children.remove(child)
        if not self._children:
            self._record_failure("the last child SA was deleted")
        return encode_delete([child.sa.inbound_spi for child in deleted_children])

    def _encode_proposal(self, spi: bytes, transforms: dict[int, int]) -> bytes:
        return ike.encode_proposal(ike.PROTOCOL_ESP, spi, KEY_BITS,
                                   {**transforms, ike.TRANSFORM_ESN: self._config.uses_esn})

    def _derive_child(self, seed: bytes, inbound_spi: bytes, payloads: dict[int, bytes],
                      is_from_gateway: bool) -> None:
        keys = self._ike_sa.derive_child_keys(seed, KEY_BITS // 8 + ike.SALT_SIZE)
        outbound_spi = int.from_bytes(payloads[PayloadType.SA][8:12], "big")
        self._add_child(ike.ChildSa(outbound_spi, keys[is_from_gateway],
                                    int.from_bytes(inbound_spi, "big"), keys[not is_from_gateway]),
                        is_from_gateway)

    def _add_child(self, sa: ike.ChildSa, is_from_gateway: bool) -> None:
        self._tunnel.sas.append(SaRecord(sa, time.time(), is_from_gateway))
        self._children.append(self._tunnel.sas[-1])
        cipher = EspCipher(sa.outbound_spi, sa.outbound_key, self._config.uses_esn)
        self._senders[sa.inbound_spi] = (cipher, itertools.count(1))

    def _record_failure(self, description: str) -> None:
        self._tunnel.ike_failures.append((time.time(), description))
