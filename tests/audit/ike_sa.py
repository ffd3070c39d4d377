"""One IKE SA of a peer: its request window, its retransmissions, and the keys of its successor."""

import collections
import socket
import time
from collections.abc import Callable
from typing import NamedTuple

from harness import ike_initiator as ike
from harness.ike_initiator import Payloads, PayloadType
from harness.traffic_history import IKE_RESPONSE_FLAG, NON_ESP_MARKER

RETRANSMISSION_SECONDS = 0.5
FLAGS_OFFSET = 19

ResponseHandler = Callable[[dict[int, bytes]], None]
RequestHandler = Callable[["IkeSa", int, dict[int, bytes]], Payloads]


class Request(NamedTuple):
    exchange: int
    payloads: Payloads
    message: bytes
    handler: ResponseHandler
    creation_time: float


class IkeSa(ike.IkeInitiator):
    def __init__(self, config: ike.InitiatorConfig, udp_socket: socket.socket,
                 is_initiator: bool = True) -> None:
        super().__init__(config, self._exchange_message)
        self.creation_time = time.time()
        self.is_known_to_gateway = is_initiator
        self.requests: collections.deque[Request] = collections.deque()
        self._socket = udp_socket
        self._is_initiator = is_initiator
        self._send_time = 0.0
        self._responses: dict[int, bytes] = {}

    @property
    def spis(self) -> bytes:
        return self._spi_i + self._spi_r

    @property
    def is_transmission_due(self) -> bool:
        return time.time() >= self._send_time + RETRANSMISSION_SECONDS

    def continue_handshake(self, initiator: ike.IkeInitiator) -> None:
        """Take over the IKE SA that initiator has established."""
        for name in ("_spi_i", "_spi_r", "_sk_d", "_sk_ei", "_sk_er", "_message_ids"):
            setattr(self, name, getattr(initiator, name))

    def derive_child_keys(self, seed: bytes, key_size: int) -> tuple[bytes, ...]:
        return ike.derive_keys(self._sk_d, seed, [key_size] * 2)

    def derive_successor(self, secret: bytes, nonces: bytes, spis: bytes,
                         is_initiator: bool) -> "IkeSa":
        """RFC 7296, section 2.18. nonces and spis start with those of the rekey's initiator."""
        successor = IkeSa(self._config, self._socket, is_initiator)
        successor._spi_i, successor._spi_r = spis[:8], spis[8:]
        successor._sk_d, *keys = ike.derive_keys(ike.compute_prf(self._sk_d, secret + nonces),
                                                 nonces + spis, [32, 36, 36])
        # The base class always encrypts with _sk_ei.
        successor._sk_ei, successor._sk_er = keys if is_initiator else keys[::-1]
        return successor

    def queue_request(self, exchange: int, payloads: Payloads,
                      handler: ResponseHandler = lambda _: None) -> None:
        message = self._encrypt_message(exchange, payloads)
        self.requests.append(Request(exchange, payloads, message, handler, time.time()))
        self._send_time = 0.0

    def send_first_request(self) -> None:
        self._send_time = time.time()
        self._socket.send(NON_ESP_MARKER + self.requests[0].message)

    def handle_message(self, message: bytes, answer_request: RequestHandler) -> None:
        _, _, _, _, exchange, flags, message_id, _ = ike.HEADER.unpack_from(message)
        payloads = self._decrypt_message(message)
        self.is_known_to_gateway = True
        if not flags & IKE_RESPONSE_FLAG:
            if message_id not in self._responses:
                self._responses[message_id] = self._encrypt_message(
                    exchange, answer_request(self, exchange, payloads), response_id=message_id)
            self._socket.send(NON_ESP_MARKER + self._responses[message_id])
        elif self.requests and message[20:24] == self.requests[0].message[20:24]:
            self.requests.popleft().handler(payloads)

    def _encode_header(self, exchange: int, first_payload: PayloadType, body_size: int,
                       response_id: int | None = None) -> bytes:
        header = bytearray(super()._encode_header(exchange, first_payload, body_size, response_id))
        if not self._is_initiator:
            header[FLAGS_OFFSET] &= ~ike.INITIATOR_FLAG
        return bytes(header)

    def _exchange_message(self, request: bytes) -> bytes:
        self._socket.send(NON_ESP_MARKER + request)
        while True:
            response = self._socket.recv(65535).removeprefix(NON_ESP_MARKER)
            if response[20:24] == request[20:24]:
                return response
