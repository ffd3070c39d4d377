"""Tenants, networks and tunnels through the command line."""

import itertools
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from harness.cluster import Cluster, make_network_options, make_tunnel_options


@pytest.fixture(scope="module", autouse=True)
def create_acme_tunnel(cluster: Cluster) -> None:
    cluster.run_json("tenant create acme")
    cluster.run_json("network create acme/prod", **make_network_options())
    cluster.run_json("tunnel create acme/office", **make_tunnel_options())


def list_resource_names(cluster: Cluster) -> list[tuple[str, str | None, str]]:
    return [(kind, item.get("tenant"), item["name"]) for kind in ("tenant", "network", "tunnel")
            for item in cluster.run_json(f"{kind} list")[f"{kind}s"]]


def run_refused_command(cluster: Cluster, command: str, **options: object) -> str:
    """Require the command to fail and to change nothing, and return its error."""
    expected_names = list_resource_names(cluster)
    error = cluster.run_expecting_error(command, **options)
    assert list_resource_names(cluster) == expected_names
    return error


def test_resources_are_created_shown_listed_and_deleted(cluster: Cluster) -> None:
    initial_names = list_resource_names(cluster)
    cluster.run_json("tenant create Globex")
    cluster.run_json("network create globex/prod --prefix 10.3.0.0/16",
                     **make_network_options(vni=200))
    cluster.run_json("tunnel create globex/office", **make_tunnel_options(
        remote_prefix="10.1.0.0/24, 10.5.0.0/24", committed_packet_rate="5 kpps"))

    network = cluster.run_json("network show globex/prod")
    assert {route["prefix"] for route in network["routes"]} == {"10.2.0.0/24", "10.3.0.0/16"}
    [tunnel] = cluster.run_json("tunnel list globex")["tunnels"]
    assert tunnel["remote_prefixes"] == ["10.1.0.0/24", "10.5.0.0/24"]
    assert (tunnel["committed_rate"], tunnel["committed_packet_rate"]) == (20_000_000, 5000)
    assert tunnel["gateway_id"] != cluster.run_json("tunnel show acme/office")["gateway_id"]

    for command in ("tunnel delete globex/office", "network delete globex/prod",
                    "tenant delete globex"):
        cluster.run_json(command)
    assert list_resource_names(cluster) == initial_names


def test_text_output_has_headings_and_units(cluster: Cluster) -> None:
    heading, row = cluster.run_text("tunnel list acme").splitlines()
    assert row[heading.index("COMMITTED_RATE"):].startswith("20 Mbit/s")
    lines = cluster.run_text("tunnel show acme/office").splitlines()
    assert ["child_lifetime:", "1", "h"] in [line.split() for line in lines]


@pytest.mark.parametrize("rate", ["10M", "10 Mbps", "10mbit", "0.01 Gbit/s", "10000000"])
def test_rate_spellings_are_equivalent(cluster: Cluster, rate: str) -> None:
    tunnel = cluster.run_json("tunnel create acme/branch", **make_tunnel_options(
        remote_prefix="10.7.0.0/24", committed_rate=rate))
    cluster.run_json("tunnel delete acme/branch")
    assert tunnel["committed_rate"] == 10_000_000


@pytest.mark.parametrize("kind, option, value", [
    ("network", "vni", "16777216"), ("network", "vni", "100"), ("network", "prefix", "10.2.0.1/24"),
    ("network", "vtep", "198.51.100"), ("network", "router_mac", "02:00:00"),
    ("tunnel", "network", "absent"), ("tunnel", "peer_id", "a\n}"), ("tunnel", "peer_id", "\udcff"),
    ("tunnel", "remote_prefix", "10.1.0.0/33"), ("tunnel", "remote_prefix", "10.1.0.0/24"),
    ("tunnel", "committed_rate", "10MB"), ("tunnel", "committed_rate", "-5"),
    ("tunnel", "committed_rate", "0"), ("tunnel", "committed_rate", ""),
    ("tunnel", "committed_packet_rate", "fast"), ("tunnel", "child_lifetime", "1ms"),
    ("tunnel", "psk_file", "absent.psk")])
def test_invalid_option_is_named(cluster: Cluster, kind: str, option: str, value: str) -> None:
    options = (make_network_options(vni=300) if kind == "network"
               else make_tunnel_options(remote_prefix="10.8.0.0/24"))

    error = run_refused_command(cluster, f"{kind} create acme/new", **options | {option: value})

    assert f"(--{option.replace('_', '-')}): " in error


@pytest.mark.parametrize("content", [b"", b"first\nsecond\n", "key".encode("utf-16"), b"p\xe4ss"])
def test_psk_file_must_be_one_line_of_utf8(cluster: Cluster, tmp_path: Path,
                                           content: bytes) -> None:
    (tmp_path / "psk").write_bytes(content)
    options = make_tunnel_options(remote_prefix="10.8.0.0/24", psk_file=tmp_path / "psk")
    assert "--psk-file" in run_refused_command(cluster, "tunnel create acme/new", **options)


@pytest.mark.parametrize("command, expected_text", [
    ("tenant create ACME", "exists"), ("tenant create a/b", "name: "),
    ("tenant delete acme", "network"), ("network delete acme/prod", "tunnel"),
    ("tunnel show office", "TENANT/NAME"), ("tunnel show acme/absent", "absent"),
    ("tunnel delete acme/office?x", "office?x"), ("tunnel list absent", "absent"),
    ("tunnel create acme/new", "--network"), ("tunnel move acme/office --to node-99", "node-99"),
    ("tunnel device-config acme/office --device other", "strongswan"),
    ("node drain node-1 node-99", "node-99"), ("tunnel rename", "rename")])
def test_invalid_command_is_refused(cluster: Cluster, command: str, expected_text: str) -> None:
    assert expected_text in run_refused_command(cluster, command)
    assert set(cluster.get_node_states().values()) == {"active"}


def test_admission_reserves_capacity_for_loss_of_one_node(new_cluster: Cluster) -> None:
    new_cluster.run_json("cluster up", nodes=4, node_rate="90mbit", frontend_rate="10G",
                         frontend_packet_rate="1M")
    new_cluster.run_json("tenant create acme")
    new_cluster.run_json("network create acme/prod", **make_network_options())
    indices = itertools.count()

    def make_request() -> tuple[str, dict[str, object]]:
        index = next(indices)
        return f"tunnel create acme/site-{index}", make_tunnel_options(
            remote_prefix=f"10.1.{index}.0/24", committed_rate="10mbit")

    with ThreadPoolExecutor(max_workers=8) as executor:
        results = [executor.submit(new_cluster.run_json, command, **options)
                   for command, options in (make_request() for _ in range(40))]

    tunnels = new_cluster.run_json("tunnel list")["tunnels"]
    assert len(tunnels) == sum(result.exception() is None for result in results)
    assert 24 <= len(tunnels) <= 27, "three nodes can carry 27 tunnels"
    command, options = make_request()
    assert "--committed-rate" in run_refused_command(new_cluster, command, **options)
    new_cluster.run_json(f"tunnel delete acme/{tunnels[0]['name']}")
    new_cluster.run_json(command, **options)
