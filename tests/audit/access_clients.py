"""Clients that grant access to laptops, prefixes and tokens, revoke it, and keep using it."""

import collections
import contextlib
import itertools
import threading
import time

from audit.api_clients import ApiClient
from audit.devices import Device, Laptop
from audit.record import (INBOUND, LABEL, OUTBOUND, Grant, Record, SaRecord, TokenUse,
                          TunnelRecord)
from audit.sites import Site
from audit.traffic import build_packet, build_vxlan_header
from harness.cluster import CLOUD_HOST, CLOUD_PREFIX, PEER_ID, Resource
from harness.ike_initiator import ChildSa, InitiatorConfig
from harness.pki import Credential, create_authority, issue_credential

ACCESS_TENANT = "access"
ACCESS_PATH = f"/v1/tenants/{ACCESS_TENANT}"
ADDRESS_POOL = "10.9.0.0/29"  # So small that addresses are leased again within seconds.
PROBE_INTERVAL_SECONDS = 0.2
PROBED_DEVICE_COUNT = 8

_unique_values = itertools.count()


class AccessTenant:
    """The tenant that all AccessClient instances share. Thread-safe."""

    def __init__(self, client: ApiClient, site: Site, network: Resource) -> None:
        self.site, self.network = site, network
        self.record_lock = threading.Lock()
        self.authority = create_authority("root")
        client.send_request("PATCH", ACCESS_PATH,
                            {"ca_certificates": self.authority.encode_certificate()})
        self.endpoint = client.create_resource(
            f"{ACCESS_PATH}/endpoints", name=network["name"], address_pools=[ADDRESS_POOL],
            committed_rate="200kbit")

    def send_probes(self, tunnel_index: int, device: Device) -> None:
        inbound_label, outbound_label = (LABEL.pack(tunnel_index, direction, next(_unique_values))
                                         for direction in (INBOUND, OUTBOUND))
        device.send_packet(build_packet(device.host, CLOUD_HOST, inbound_label))
        packet = build_packet(CLOUD_HOST, device.host, outbound_label)
        self.site.send_vxlan(build_vxlan_header(self.network) + packet)


class AccessClient(ApiClient):
    def __init__(self, record: Record, seed: float, tenant: AccessTenant) -> None:
        super().__init__(tenant.site.api, record, seed)
        self._site = tenant.site
        self._tenant = tenant
        self._revoked_credentials: list[Credential] = []
        self._devices: collections.deque[tuple[int, Device]] = collections.deque()

    def revoke_users_until(self, stop_event: threading.Event) -> None:
        while not stop_event.is_set():
            self._cycle_user(self._random.choice(("user revocation", "user deletion")))

    def revoke_certificates_until(self, stop_event: threading.Event) -> None:
        """Only one client may run this, because an upload replaces the tenant's list."""
        while not stop_event.is_set():
            self._cycle_user("certificate revocation")

    def remove_prefixes_until(self, stop_event: threading.Event) -> None:
        paths: collections.deque[str] = collections.deque()
        for number in itertools.takewhile(lambda _: not stop_event.is_set(), itertools.count()):
            subnet, psk = f"10.8.{number % 256}", self._random.randbytes(16).hex()
            tunnel = self.send_request("POST", f"{ACCESS_PATH}/tunnels", {
                "name": f"office-{number}", "network": "prod", "peer_id": PEER_ID, "psk": psk,
                "remote_prefixes": [f"{subnet}.0/24"], "committed_rate": "100kbit"})
            if tunnel.status != 201:  # Failed and drained nodes leave no capacity.
                self._probe_devices()
                continue
            paths.append(f"{ACCESS_PATH}/tunnels/office-{number}")
            config = InitiatorConfig(PEER_ID, tunnel.body["gateway_id"], psk, f"{subnet}.0/24",
                                     CLOUD_PREFIX)
            device = Device(config, self._site.open_device_socket(), f"{subnet}.1")
            if grant := self._connect_device(device, "prefix removal"):
                self._revoke_grant(grant, "PATCH", paths[-1],
                                   {"remote_prefixes": [f"{subnet}.128/25"]})
            if len(paths) > PROBED_DEVICE_COUNT:
                self.send_request("DELETE", paths.popleft())

    def revoke_tokens_until(self, stop_event: threading.Event) -> None:
        while not stop_event.wait(self._random.uniform(0, 0.5)):
            tenant, other = (f"tenant-{index}" for index in self._random.sample(range(2, 8), 2))
            name, path = f"token-{next(_unique_values)}", f"/v1/tenants/{tenant}/tokens"
            token = self.create_resource(path, name=name)["token"]
            list_path = self._random.choice(("/v1/tenants", "/v1/tunnels", "/v1/tokens",
                                             "/v1/users", "/v1/sessions", "/v1/audit?limit=9"))
            self._use_token(tenant, token, False, "GET", list_path)
            self._use_token(tenant, token, False, self._random.choice(("GET", "DELETE")),
                            f"/v1/tenants/{other}/tunnels/office-0")
            assert self.send_request("DELETE", f"{path}/{name}").status == 204
            self._use_token(tenant, token, True, "GET", list_path)
            self._use_token(tenant, token, True, "DELETE", f"/v1/tenants/{tenant}/tunnels/office-0")

    def _use_token(self, tenant: str, token: str, is_revoked: bool, method: str, path: str) -> None:
        response = self.send_request(method, path, token=token)
        tenants = {item.get("tenant") or item["name"] for item in response.body.get("items", [])}
        self._record.token_uses.append(TokenUse(tenant, is_revoked, method, path, response.status,
                                                tenants, time.time()))

    def _cycle_user(self, kind: str) -> None:
        name = f"user-{next(_unique_values)}"
        identity, path = f"{name}.example", f"{ACCESS_PATH}/users/{name}"
        credential = issue_credential(name, self._tenant.authority, dns_names=[identity])
        self.create_resource(f"{ACCESS_PATH}/users", name=name, networks=["prod"],
                             certificate_id=identity)
        config = InitiatorConfig(identity, self._tenant.endpoint["gateway_id"], "", "0.0.0.0/0",
                                 CLOUD_PREFIX)
        grant = self._connect_device(Laptop(config, self._site.open_device_socket(), credential),
                                     kind)
        if not grant:
            self.send_request("DELETE", path)
            return
        if kind == "user deletion":
            self._revoke_grant(grant, "DELETE", path, None)
        elif kind == "user revocation":
            self._revoke_grant(grant, "PATCH", path, {"is_revoked": True})
        else:
            self._revoked_credentials.append(credential)
            text = self._tenant.authority.encode_revocation_list(self._revoked_credentials)
            self._revoke_grant(grant, "PATCH", ACCESS_PATH, {"revocation_lists": text})
        with (self._site.open_device_socket() as udp_socket,
              contextlib.suppress(PermissionError, TimeoutError)):
            Laptop(config, udp_socket, credential).establish_child_sa()
            grant.has_reconnected = True

    def _connect_device(self, device: Device, kind: str) -> Grant | None:
        """Send traffic for about a second. Return None if the handshake failed."""
        grant = None
        try:
            sa = device.establish_child_sa()
        except (PermissionError, TimeoutError) as error:
            if isinstance(error, TimeoutError) and device.offered_sa:
                self._record.timed_out_handshakes.append(self._make_tunnel_record(
                    device, device.offered_sa, device.host or ADDRESS_POOL))
            device.socket.close()
        else:
            grant = Grant(kind, self._make_tunnel_record(device, sa, device.host))
            with self._tenant.record_lock:
                self._devices.append((len(self._record.list_all_tunnels()), device))
                self._record.grants.append(grant)
            if len(self._devices) > PROBED_DEVICE_COUNT:
                self._devices.popleft()[1].socket.close()
        for _ in range(self._random.randint(1, 10)):
            self._probe_devices()
        return grant

    def _make_tunnel_record(self, device: Device, sa: ChildSa, prefix: str) -> TunnelRecord:
        return TunnelRecord(f"{ACCESS_TENANT}/{prefix}", self._tenant.network["vni"],
                            device.socket.getsockname()[1], False, float("inf"),
                            [SaRecord(sa, time.time())], shared_prefix=prefix)

    def _revoke_grant(self, grant: Grant, method: str, path: str, body: Resource | None) -> None:
        grant.revocation_start_time = time.time()
        response = self.send_request(method, path, body)
        assert response.status < 300, response
        grant.revocation_end_time = time.time()

    def _probe_devices(self) -> None:
        for tunnel_index, device in self._devices:
            self._tenant.send_probes(tunnel_index, device)
        time.sleep(PROBE_INTERVAL_SECONDS)
