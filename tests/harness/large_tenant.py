"""A tenant at every documented limit, with connected offices and laptops."""

import contextlib
import ipaddress
import itertools
import os
import socket
import threading
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from cryptography import x509
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.serialization import Encoding

from audit.devices import CertificateDevice, Device, Laptop
from bench.api_calls import ApiConnection
from harness import ike_initiator as ike
from harness.cluster import ROUTER_MAC, Resource
from harness.ike_initiator import PayloadType
from harness.pki import Credential, create_authority, get_time, issue_credential
from harness.scapy_endpoints import build_udp_packet, open_loopback_socket

TUNNEL_COUNT = 1000
# These have the most IKE SAs, child SAs and selectors. The gateway paces their writes, so that each
# takes about 10 s to connect.
FULL_TUNNEL_COUNT = 8
IKE_SAS_PER_TUNNEL = 3
CHILDREN_PER_IKE_SA = 100
SELECTORS_PER_IKE_SA = 1024
PREFIXES_PER_TUNNEL = 64
ROUTE_COUNT = 10_000
SELECTOR_COUNT = 255
USER_COUNT = 10_000
NETWORKS_PER_USER = 64
SESSIONS_PER_USER = 32
LAPTOP_COUNT = 1024
TOKEN_COUNT = 100
AUTHORITY_COUNT = 16
REVOKED_COUNT = 12_400  # Fills the 256 KiB of revocation_lists.
POOL_COUNT = 16
SOCKET_COUNT = 16
TENANT_PATH = "/v1/tenants/large"
CLOUD_HOST = "10.2.0.1"
ANY_PREFIX = "0.0.0.0/0"
CREATE_CHILD_SA = 36

Update = tuple[str, Resource]  # The path and the body of a PATCH request.


def call_api(connection: ApiConnection, method: str, path: str, body: object = None) -> Any:
    response = connection.send_request(method, path, body)
    assert response.status < 300, f"{method} {path} failed: {response.body}"
    return response.body


def get_office_host(tunnel_index: int, prefix_index: int = 0) -> str:
    offset = 8 * (tunnel_index * PREFIXES_PER_TUNNEL + prefix_index)
    return str(ipaddress.ip_address("172.16.0.0") + offset)


def make_remote_prefixes(tunnel_index: int, variant: int) -> list[str]:
    return [f"{get_office_host(tunnel_index, index)}/{30 + variant % 2}"
            for index in range(PREFIXES_PER_TUNNEL)]


def make_pools(variant: int) -> list[str]:
    return ["10.9.0.0/16", *(f"fd02:{variant}:{index}::/64" for index in range(POOL_COUNT - 1))]


def encode_full_revocation_list(issuer: Credential) -> str:
    entries = [x509.RevokedCertificateBuilder(serial_number, get_time(0)).build()
               for serial_number in range(256, 256 + REVOKED_COUNT)]
    builder = x509.CertificateRevocationListBuilder(
        issuer.certificate.subject, get_time(-1), get_time(1), revoked_certificates=entries)
    return builder.sign(issuer.key, hashes.SHA256()).public_bytes(Encoding.PEM).decode()


class Office(CertificateDevice):
    def fill_ike_sa(self) -> None:
        """Add child SAs to the first one, which has every prefix of both sides."""
        prefix_pairs = [(ANY_PREFIX, ANY_PREFIX), (ANY_PREFIX, "10.2.0.0/17")]
        prefix_pairs += [(self.host, f"10.2.{index}.0/25")
                         for index in range(CHILDREN_PER_IKE_SA - 3)]
        selector_count = sum(self._create_child_sa(*pair) for pair in prefix_pairs)
        assert PREFIXES_PER_TUNNEL + SELECTOR_COUNT + selector_count == SELECTORS_PER_IKE_SA

    def _create_child_sa(self, local_prefix: str, remote_prefix: str) -> int:
        """Return its number of selectors."""
        response = self._exchange_encrypted(CREATE_CHILD_SA, [
            (PayloadType.SA, ike.encode_proposal(ike.PROTOCOL_ESP, b"\xc0" + os.urandom(3), 256,
                                                 {ike.TRANSFORM_ESN: 0})),
            (PayloadType.NONCE, os.urandom(32)),
            (PayloadType.TSI, ike.encode_traffic_selector(local_prefix)),
            (PayloadType.TSR, ike.encode_traffic_selector(remote_prefix))])
        return response[PayloadType.TSI][0] + response[PayloadType.TSR][0]


class LargeTenant:
    """Its devices ignore the gateway's requests. resources closes their sockets."""

    def __init__(self, operator: ApiConnection, resources: contextlib.ExitStack) -> None:
        self._resources = resources
        self._vtep = "%s:%d" % resources.enter_context(open_loopback_socket()).getsockname()
        authorities = [create_authority(f"authority-{index}") for index in range(AUTHORITY_COUNT)]
        self._authority = authorities[0]
        self._trust_settings = {
            "ca_certificates": "".join(issuer.encode_certificate() for issuer in authorities),
            "revocation_lists": encode_full_revocation_list(self._authority)}
        self._create_resources(operator)
        self._tunnels = call_api(operator, "GET", f"{TENANT_PATH}/tunnels?limit=1000")["items"]
        self._endpoint = call_api(operator, "GET", f"{TENANT_PATH}/endpoints/prod")
        self.tokens = [
            call_api(operator, "POST", f"{TENANT_PATH}/tokens", {"name": f"token-{index}"})["token"]
            for index in range(TOKEN_COUNT)]
        with ThreadPoolExecutor(SOCKET_COUNT) as executor:
            self._devices = [*itertools.chain(*executor.map(self._connect_devices,
                                                            range(SOCKET_COUNT)))]
        self._packets = [build_udp_packet(device.host, CLOUD_HOST, b"") for device in self._devices]

    def list_updates(self) -> list[Update]:
        """The network alternates between the most routes and the most selectors."""
        return [update for variant in range(1, 4) for update in self._make_updates(variant)]

    def _make_updates(self, variant: int) -> list[Update]:
        return [
            (f"{TENANT_PATH}/networks/prod", {"routes": self._make_routes(ROUTE_COUNT, variant)}),
            (TENANT_PATH, self._trust_settings),
            (f"{TENANT_PATH}/endpoints/prod", {"address_pools": make_pools(variant)}),
            (f"{TENANT_PATH}/networks/prod",
             {"routes": self._make_routes(SELECTOR_COUNT, variant)}),
            (f"{TENANT_PATH}/tunnels/office-0",
             {"remote_prefixes": make_remote_prefixes(0, variant)}),
            (f"{TENANT_PATH}/users/user-{USER_COUNT - 1}",
             {"certificate_id": f"variant-{variant}.example"})]

    def send_traffic(self, stop_event: threading.Event) -> None:
        for device, packet in itertools.cycle(zip(self._devices, self._packets)):
            device.send_packet(packet)
            if stop_event.wait(0.001):
                break

    def check_connections(self, operator: ApiConnection) -> None:
        """Require that the tenant still has every SA, and has had traffic."""
        tunnels = call_api(operator, "GET", f"{TENANT_PATH}/tunnels?limit=1000")["items"]
        assert sorted(tunnel["child_sa_count"] for tunnel in tunnels) == (
            [1] * (TUNNEL_COUNT - FULL_TUNNEL_COUNT)
            + [IKE_SAS_PER_TUNNEL * CHILDREN_PER_IKE_SA] * FULL_TUNNEL_COUNT)
        assert sum(tunnel["inbound_packets"] for tunnel in tunnels) >= TUNNEL_COUNT
        sessions = call_api(operator, "GET", f"{TENANT_PATH}/sessions?count=true")
        assert sessions["total_count"] == LAPTOP_COUNT

    def _make_routes(self, count: int, variant: int) -> list[Resource]:
        return [{"prefix": (f"10.2.{index}.0/{25 + variant % 2}" if index < SELECTOR_COUNT
                            else f"fd00:{variant}:{index:x}::/48"),
                 "vtep": self._vtep, "router_mac": ROUTER_MAC} for index in range(count)]

    def _create_resources(self, operator: ApiConnection) -> None:
        networks = ["prod", *(f"network-{index}" for index in range(1, NETWORKS_PER_USER))]
        call_api(operator, "POST", "/v1/tenants", {
            "name": "large", "max_tunnels": TUNNEL_COUNT + LAPTOP_COUNT, **self._trust_settings,
            "verified_identities": [f"office-{index}.example" for index in range(TUNNEL_COUNT)]})
        policy = {"committed_rate": 1000, "dpd_timeout": "1h"}
        declarations: dict[str, list[Resource]] = {
            "networks": [{"name": name, "vni": 100 + index,
                          "routes": self._make_routes(SELECTOR_COUNT, 0)}
                         for index, name in enumerate(networks)],
            "endpoints": [{"name": "prod", "address_pools": make_pools(0), **policy}],
            "tunnels": [{"name": f"office-{index}", "network": "prod", **policy,
                         "peer_id": f"office-{index}.example", "authentication": "certificate",
                         "remote_prefixes": make_remote_prefixes(index, 0)}
                        for index in range(TUNNEL_COUNT)],
            "users": [{"name": f"user-{index}", "certificate_id": f"user-{index}.example",
                       "networks": networks, "max_sessions": SESSIONS_PER_USER}
                      for index in range(USER_COUNT)]}
        for collection, items in declarations.items():
            for start in range(0, len(items), 500):
                batch = [{"tenant": "large", **item} for item in items[start:start + 500]]
                response = call_api(operator, "POST", "/v1/apply", {collection: batch})
                assert response["results"] == [{"action": "create"}] * len(batch)

    def _connect_devices(self, socket_index: int) -> list[Device]:
        udp_socket = self._resources.enter_context(socket.socket(type=socket.SOCK_DGRAM))
        udp_socket.bind((f"127.0.1.{1 + socket_index}", 0))
        udp_socket.connect((self._tunnels[0]["gateway_address"], self._tunnels[0]["nat_t_port"]))

        def make_identity(name: str, resource: Resource) -> tuple[ike.InitiatorConfig, Credential]:
            identity = f"{name}.example"
            gateway_id = resource["gateway_id"]
            return (ike.InitiatorConfig(identity, gateway_id, "", ANY_PREFIX, ANY_PREFIX),
                    issue_credential(name, self._authority, dns_names=[identity]))

        devices: list[Device] = []
        for tunnel in self._tunnels[socket_index::SOCKET_COUNT]:
            index = int(tunnel["name"].removeprefix("office-"))
            config, credential = make_identity(tunnel["name"], tunnel)
            for _ in range(IKE_SAS_PER_TUNNEL if index < FULL_TUNNEL_COUNT else 1):
                office = Office(config, udp_socket, credential, get_office_host(index))
                office.establish_child_sa()
                if index < FULL_TUNNEL_COUNT:
                    office.fill_ike_sa()
                devices.append(office)
        for index in range(socket_index, LAPTOP_COUNT, SOCKET_COUNT):
            config, credential = make_identity(f"user-{index // SESSIONS_PER_USER}", self._endpoint)
            devices.append(Laptop(config, udp_socket, credential))
            devices[-1].establish_child_sa()
        return devices
