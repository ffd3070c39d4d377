"""Tenants at every documented limit change their configuration, and the others do not notice."""

import contextlib
import ipaddress
import itertools
import json
import subprocess
import threading
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import pytest
from cryptography import x509
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.serialization import Encoding

from bench.api_calls import ApiConnection
from harness.cluster import CLOUD_PREFIX, ROUTER_MAC, Cluster, Resource
from harness.pki import Credential, create_authority, get_time
from harness.process import BINARY_DIRECTORY, IN_NEW_SESSION

pytestmark = pytest.mark.acceptance

TUNNEL_COUNT = 1000
PREFIXES_PER_TUNNEL = 64
ROUTE_COUNT = 10_000
SELECTOR_COUNT = 255
USER_COUNT = 10_000
TOKEN_COUNT = 100
AUTHORITY_COUNT = 16
IDENTITY_COUNT = 1000
REVOKED_COUNT = 12_400  # Fills the 256 KiB of revocation_lists.
POOL_COUNT = 16
CONCURRENT_REQUEST_COUNT = 16  # On each controller.
TENANT_PATH = "/v1/tenants/large"
DURATION_SECONDS = 15

# The first group is a second large tenant, whose devices are connected.
SCENARIO = f"""
duration: {DURATION_SECONDS}s
groups:
  - {{name: connected, count: {TUNNEL_COUNT}, tenants: 1, committed_rate: 10 kbit/s}}
  - {{name: others, count: 100, committed_rate: 1 Mbit/s, committed_packet_rate: 100,
     traffic: {{packet_rate: 10 kpps}}}}
"""
NODE_DEATH = "events: [{at: 6s, action: kill, select: busiest, probed_tunnels: 50}]"

Update = tuple[str, Resource]  # The path and the body of a PATCH request.


def connect_to_controllers(cluster: Cluster, token: str = "") -> list[ApiConnection]:
    return [ApiConnection(endpoint, cluster.credentials_directory, token)
            for endpoint in cluster.run_json("cluster status")["api_endpoints"]]


def call_api(connection: ApiConnection, method: str, path: str, body: object = None) -> Any:
    response = connection.send_request(method, path, body)
    assert response.status < 300, f"{method} {path} failed: {response.body}"
    return response.body


def make_routes(count: int, variant: int) -> list[Resource]:
    return [{"prefix": f"fd00:{variant}:{index:x}::/48", "vtep": f"127.0.0.{2 + index % 3}",
             "router_mac": ROUTER_MAC} for index in range(count)]


def make_remote_prefixes(tunnel_index: int, variant: int) -> list[str]:
    return [f"fd01:{variant}:{tunnel_index:x}:{index:x}::/64"
            for index in range(PREFIXES_PER_TUNNEL)]


def make_pools(variant: int) -> list[str]:
    return [f"fd02:{variant}:{index}::/64" for index in range(POOL_COUNT)]


def encode_full_revocation_list(issuer: Credential) -> str:
    entries = [x509.RevokedCertificateBuilder(serial_number, get_time(0)).build()
               for serial_number in range(256, 256 + REVOKED_COUNT)]
    builder = x509.CertificateRevocationListBuilder(
        issuer.certificate.subject, get_time(-1), get_time(1), revoked_certificates=entries)
    return builder.sign(issuer.key, hashes.SHA256()).public_bytes(Encoding.PEM).decode()


def make_trust_settings() -> Resource:
    authorities = [create_authority(f"authority-{index}") for index in range(AUTHORITY_COUNT)]
    return {"ca_certificates": "".join(issuer.encode_certificate() for issuer in authorities),
            "revocation_lists": encode_full_revocation_list(authorities[0])}


def create_large_tenant(operator: ApiConnection, trust_settings: Resource) -> str:
    """Return one of the tenant's tokens."""
    identities = [f"office-{index}.example" for index in range(IDENTITY_COUNT)]
    call_api(operator, "POST", "/v1/tenants",
             {"name": "large", "verified_identities": identities, **trust_settings})
    call_api(operator, "POST", f"{TENANT_PATH}/networks",
             {"name": "prod", "vni": 100, "routes": make_routes(ROUTE_COUNT, 0)})
    call_api(operator, "POST", f"{TENANT_PATH}/endpoints",
             {"name": "prod", "address_pools": make_pools(0), "committed_rate": 1000})
    declarations: dict[str, list[Resource]] = {
        "tunnels": [{"tenant": "large", "name": f"office-{index}", "network": "prod",
                     "peer_id": f"office-{index}.example", "committed_rate": 1000,
                     "authentication": "certificate",
                     "remote_prefixes": make_remote_prefixes(index, 0)}
                    for index in range(TUNNEL_COUNT)],
        "users": [{"tenant": "large", "name": f"user-{index}", "networks": ["prod"],
                   "certificate_id": f"user-{index}@large.example"} for index in range(USER_COUNT)]}
    for collection, items in declarations.items():
        for start in range(0, len(items), 500):
            call_api(operator, "POST", "/v1/apply", {collection: items[start:start + 500]})
        call_api(operator, "GET", f"{TENANT_PATH}/{collection}/{items[-1]['name']}")
    tokens = [call_api(operator, "POST", f"{TENANT_PATH}/tokens", {"name": f"token-{index}"})
              for index in range(TOKEN_COUNT)]
    return str(tokens[0]["token"])


def list_large_tenant_updates(trust_settings: Resource) -> list[Update]:
    return [update for variant in range(1, 4) for update in (
        (f"{TENANT_PATH}/networks/prod", {"routes": make_routes(ROUTE_COUNT, variant)}),
        (TENANT_PATH, trust_settings),
        (f"{TENANT_PATH}/endpoints/prod", {"address_pools": make_pools(variant)}),
        (f"{TENANT_PATH}/tunnels/office-0", {"remote_prefixes": make_remote_prefixes(0, variant)}),
        (f"{TENANT_PATH}/users/user-0", {"certificate_id": f"variant-{variant}@large.example"}))]


def list_connected_tenant_updates(operator: ApiConnection) -> list[Update]:
    """Each network alternates between the most selectors and the most routes.

    The /31 routes divide the devices' remote subnet, so every child SA gets them as selectors.
    """
    networks = call_api(operator, "GET", "/v1/networks?limit=1000")["items"]
    subnets = list(map(str, ipaddress.ip_network(CLOUD_PREFIX).subnets(new_prefix=31)))
    route_lists = [make_routes(count - len(subnets), 0) for count in (SELECTOR_COUNT, ROUTE_COUNT)]
    return [(f"/v1/tenants/{network['tenant']}/networks/{network['name']}",
             {"routes": [{**network["routes"][0], "prefix": text} for text in subnets] + routes})
            for routes in route_lists for network in networks if network["tenant"].endswith("-0")]


def send_updates(connection: ApiConnection, updates: Sequence[Update], first_index: int,
                 stop_event: threading.Event) -> int:
    """Repeat updates as fast as the API admits them, and return the number that it applied."""
    applied_count = 0
    for path, body in itertools.islice(itertools.cycle(updates), first_index, None):
        response = connection.send_request("PATCH", path, body)
        if response.status == 200:
            applied_count += 1
        else:
            assert response.body["code"] in ("rate_limited", "aborted"), response.body
        if stop_event.wait(float(response.headers.get("Retry-After", 0))):
            break
    return applied_count


@contextlib.contextmanager
def run_scenario(cluster: Cluster, scenario: str, report_path: Path) -> Iterator[None]:
    """Yield when the tunnels are up. On exit, require that the run passes."""
    scenario_path = report_path.with_suffix(".yaml")
    scenario_path.write_text(scenario)
    command = [*IN_NEW_SESSION, str(BINARY_DIRECTORY / "ipsecgw-load"), "run", str(scenario_path),
               "--state-dir", str(cluster.state_directory), "--report", str(report_path)]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as process:
        assert process.stderr and any("tunnels are up" in line for line in process.stderr)
        yield
        print(process.stderr.read())
    assert process.returncode == 0


def measure_during_updates(cluster: Cluster, token: str, updates: Sequence[Update], scenario: str,
                           report_path: Path) -> Resource:
    operator = connect_to_controllers(cluster)[0]
    connections = [connection for _ in range(CONCURRENT_REQUEST_COUNT)
                   for connection in connect_to_controllers(cluster, token)]
    stop_event = threading.Event()
    with (run_scenario(cluster, scenario, report_path),
          ThreadPoolExecutor(len(connections) + 1) as executor):
        operator_result = executor.submit(send_updates, operator,
                                          list_connected_tenant_updates(operator), 0, stop_event)
        results = [executor.submit(send_updates, connection, updates, index, stop_event)
                   for index, connection in enumerate(connections)]
        threading.Timer(DURATION_SECONDS - 1, stop_event.set).start()
    applied_counts = (sum(result.result() for result in results), operator_result.result())
    print(f"applied updates of the two tenants: {applied_counts}")
    assert min(applied_counts) >= len(updates)
    report: Resource = json.loads(report_path.read_text())
    assert report["refused_tunnel_count"] == 0
    return report


def test_other_tenants_do_not_notice(new_cluster: Cluster, tmp_path: Path) -> None:
    new_cluster.run_json("cluster up", nodes=5)
    trust_settings = make_trust_settings()
    token = create_large_tenant(connect_to_controllers(new_cluster)[0], trust_settings)
    updates = list_large_tenant_updates(trust_settings)

    report = measure_during_updates(new_cluster, token, updates, SCENARIO, tmp_path / "steady.json")
    assert report["loss_ratio"] == 0
    assert report["p99_delay_us"] < 20_000
    assert report["false_eviction_count"] == 0

    report = measure_during_updates(new_cluster, token, updates, SCENARIO + NODE_DEATH,
                                    tmp_path / "node_death.json")
    assert report["failed_over_tunnel_count"] > 0
    assert report["max_outage_ms"] < 1000
    assert report["false_eviction_count"] == 0
