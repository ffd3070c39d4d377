"""P6 on the wire after the store has lost the writes that gave a VNI to a tenant."""

import contextlib
import os
import select
import shutil
import signal
import socket
import socketserver
import threading
from collections.abc import Iterator
from pathlib import Path

import pytest
import yaml

from harness.cluster import (CLOUD_HOST, CLOUD_PREFIX, IPSECGW, OFFICE_HOST, OFFICE_PREFIX, PEER_ID,
                             Cluster, Resource, make_network_options, make_tunnel_options)
from harness.ike_initiator import InitiatorConfig
from harness.loopback_site import LoopbackSite
from harness.process import run_command, TIMEOUT_SECONDS, run_in_background, wait_until
from harness.routed_site import VTEP_SUBNET, RoutedSite
from harness.scapy_endpoints import (MAX_DATAGRAM_SIZE, ScapyPeer, ScapyVtep, build_udp_packet,
                                     open_loopback_socket)
from harness.store import (STORE_MEMBERS, kill_processes, read_log, serve_members,
                           wait_for_new_generation, wait_for_voters)

VNI, PSK = 400, "an office's key of a sufficient length"
LATE_NODES = ("late-1", "late-2", "late-3")


def copy_store_disks(cluster: Cluster, directory: Path) -> None:
    wait_for_voters(cluster)
    processes = cluster.list_processes()
    for name in STORE_MEMBERS:
        os.kill(processes[name]["pid"], signal.SIGSTOP)
        try:
            shutil.copytree(cluster.state_directory / "data" / name, directory / name)
        finally:
            os.kill(processes[name]["pid"], signal.SIGCONT)


def put_back_store_disks(cluster: Cluster, directory: Path) -> None:
    """The members must have stopped."""
    for name in STORE_MEMBERS:
        shutil.rmtree(cluster.state_directory / "data" / name)
        shutil.move(directory / name, cluster.state_directory / "data" / name)


@contextlib.contextmanager
def serve_tcp_proxy(endpoint: str) -> Iterator[str]:
    """Yield an endpoint that forwards to endpoint. On exit, its connections end too."""
    host, port = endpoint.split(":")
    connections: list[socket.socket] = []

    def copy_stream(source: socket.socket, destination: socket.socket) -> None:
        with contextlib.suppress(OSError):
            while data := source.recv(MAX_DATAGRAM_SIZE):
                destination.sendall(data)

    class Handler(socketserver.BaseRequestHandler):
        def handle(self) -> None:
            with socket.create_connection((host, int(port))) as upstream:
                connections.extend((upstream, self.request))
                threading.Thread(target=copy_stream, args=(upstream, self.request)).start()
                copy_stream(self.request, upstream)

    with socketserver.ThreadingTCPServer((host, 0), Handler) as server:
        server.daemon_threads = True
        threading.Thread(target=server.serve_forever).start()
        try:
            yield f"{host}:{server.server_address[1]}"
        finally:
            server.shutdown()
            for connection in connections:
                with contextlib.suppress(OSError):
                    connection.shutdown(socket.SHUT_RDWR)


def serve_process(cluster: Cluster, role: str,
                  config: Resource) -> contextlib.AbstractContextManager[object]:
    path = cluster.state_directory / "config" / f"served-{config['name']}.yaml"
    path.write_text(yaml.safe_dump(config))
    return run_in_background([IPSECGW, "serve", role, "--config", path],
                             cluster.state_directory / "logs" / f"{config['name']}.log")


def start_late_members(cluster: Cluster, processes: contextlib.ExitStack, controller: str) -> None:
    """Start LATE_NODES, and the front end late-edge in the group late."""
    def start_member(role: str, name: str, **fields: object) -> None:
        config = (cluster.make_extra_frontend_config() if role == "frontend"
                  else cluster.read_role_config(role))
        config |= fields | {"name": name, "failure_domain": name, "controllers": [controller]}
        del config["metrics_endpoint"]
        processes.enter_context(serve_process(cluster, role, config))

    frontend = cluster.read_role_config("frontend")
    endpoints = {}
    for name in ("ike_endpoint", "nat_t_endpoint", "vxlan_endpoint"):
        host, port = frontend[name].split(":")
        endpoints[name] = f"{host}:{int(port) + 10}"
    start_member("frontend", "late-edge", group="late", **endpoints)
    for name in LATE_NODES:
        start_member("node", name)
    wait_until(lambda: all(cluster.get_node_states().get(name) == "active" for name in LATE_NODES),
               "the nodes have joined")
    wait_until(lambda: "late-edge" in str(cluster.run_json("cluster show")["frontends"]),
               "the front end has joined")
    wait_until(lambda: "accepting IKE" in read_log(cluster, "late-edge"), "the front end listens")


@pytest.mark.parametrize("restarted_names, has_journal", [
    ((), True), (("controller-1",), True), (("controller-1", "frontend-1"), True),
    (("controller-1", "frontend-1"), False)], ids=["none", "some", "all", "all-without-journal"])
def test_lost_network_of_lost_members_reserves_its_vni(
        new_cluster: Cluster, tmp_path: Path, resources: contextlib.ExitStack,
        restarted_names: tuple[str, ...], has_journal: bool) -> None:
    """The old disks know neither the network nor any member that forwards it."""
    def wait_for_refusal(expected_text: str) -> None:
        def is_refused() -> bool:
            assert not cluster.try_command("network create new/prod", **options), (
                f"tenant new has VNI {VNI}, into which tenant old still sends")
            error = cluster.run_expecting_error("network create new/prod", **options)
            return expected_text in error

        wait_until(is_refused, f"the refusal has {expected_text}")

    cluster, vtep_socket = new_cluster, resources.enter_context(open_loopback_socket())
    options = make_network_options(vni=VNI, vtep="%s:%d" % vtep_socket.getsockname())
    cluster.run_json("cluster up", nodes=1, controllers=1, frontends=1)
    cluster.run_json("tenant create new")
    copy_store_disks(cluster, tmp_path)
    kill_processes(cluster, "node-1")
    wait_until(lambda: cluster.get_node_states().get("node-1") != "active", "the node is evicted")

    late_members = resources.enter_context(contextlib.ExitStack())
    with serve_tcp_proxy(cluster.read_role_config("node")["controllers"][0]) as proxy_endpoint:
        start_late_members(cluster, late_members, proxy_endpoint)
        cluster.run_json("tenant create old")
        vtep = ScapyVtep(vtep_socket, cluster.run_json("network create old/prod", **options,
                                                       frontend_group="late"))
        (tmp_path / "psk").write_text(PSK)
        tunnel = cluster.run_json("tunnel create old/office",
                                  **make_tunnel_options(psk_file=tmp_path / "psk"))
        peer = ScapyPeer(resources.enter_context(open_loopback_socket()), tunnel, InitiatorConfig(
            PEER_ID, tunnel["gateway_id"], PSK, OFFICE_PREFIX, CLOUD_PREFIX))
        peer.check_round_trip(vtep, payload_size=32)
        kill_processes(cluster, *STORE_MEMBERS, *restarted_names)

    put_back_store_disks(cluster, tmp_path)
    resources.enter_context(serve_members(cluster, *STORE_MEMBERS))
    for name in (*restarted_names, "node-1"):
        config = cluster.read_role_config(name.removesuffix("-1"))
        if not has_journal:
            config.pop("frontend_journal_directory", None)
        resources.enter_context(serve_process(cluster, name.removesuffix("-1"), config))
    wait_until(lambda: cluster.try_command("tenant create later"), "the scheduler runs")

    peer.check_round_trip(vtep, payload_size=32)
    wait_for_refusal("front end 'late-edge'" if has_journal else "cluster confirm-frontends")

    late_members.close()
    if has_journal:
        cluster.run_json("cluster forget late-edge")
    else:
        assert cluster.run_json("cluster confirm-frontends")["was_needed"]
    wait_until(lambda: cluster.try_command("network create new/prod", **options), "the VNI is free")
    assert not cluster.run_json("cluster confirm-frontends")["was_needed"]


def test_restarted_store_creates_networks_once_its_members_are_back(new_cluster: Cluster) -> None:
    new_cluster.run_json("cluster up", nodes=1, controllers=1, frontends=1)
    new_cluster.run_json("tenant create acme")
    new_cluster.run_json("cluster down")
    new_cluster.run_json("cluster up")

    assert new_cluster.run_json("network create acme/prod", **make_network_options())["vni"] == 100


def test_revived_network_is_suspended_if_its_vni_has_passed_to_another_tenant(
        tmp_path: Path, resources: contextlib.ExitStack, data_path: str) -> None:
    def is_suspended() -> bool:
        return cluster.try_command("network show acme/prod") and bool(
            cluster.run_json("network show acme/prod")["is_suspended"])

    def count_drops() -> int:
        return site.gateway.call_function(lambda: cluster.get_drop_count("vni_mismatch"))

    site = RoutedSite(tmp_path, resources, ip_version=4, data_path=data_path, controllers=1)
    cluster = site.cluster
    copy_store_disks(cluster, tmp_path)
    cluster.run_json("tunnel delete acme/office")
    cluster.run_json("network delete acme/prod")
    cluster.run_json("tenant create globex")
    cluster.run_json("network create globex/prod",
                     **make_network_options(vtep=site.make_address(VTEP_SUBNET, 2)))
    site.peer = site.open_peer(site.create_tunnel("globex/office"), site.device_address, False)
    site.check_round_trip()

    kill_processes(cluster, *STORE_MEMBERS)
    put_back_store_disks(cluster, tmp_path)
    cluster.run_json("cluster up")
    wait_until(is_suspended, "the network is suspended")
    assert "VNI 100 belonged to tenant globex" in read_log(cluster, "frontend-1") + read_log(
        cluster, "frontend-2")

    # The suspension outlasts the front ends that remembered.
    cluster.run_json("cluster down")
    cluster.run_json("cluster up")
    site.connect_peer()
    site.peer.send_packet(build_udp_packet(OFFICE_HOST, CLOUD_HOST, b"from acme's device"))
    site.vtep.send_packet(build_udp_packet(CLOUD_HOST, OFFICE_HOST, b"from globex's host"))
    wait_until(lambda: count_drops() == 2, "both packets are dropped")
    assert not select.select([site.vtep_socket], [], [], 0)[0]

    cluster.run_json("network update acme/prod", suspended="off")
    site.wait_for_delivery(TIMEOUT_SECONDS)
    cluster.run_json("network update acme/prod", suspended="on")
    assert "network is suspended" in cluster.run_text("tunnel diagnose acme/office")


@pytest.mark.parametrize("restarted_names", [(), ("controller-1", "node-1", "frontend-1")],
                         ids=["none", "all"])
def test_revived_network_is_suspended_if_its_vni_has_passed_to_a_tenant_of_the_same_name(
        new_cluster: Cluster, tmp_path: Path, restarted_names: tuple[str, ...]) -> None:
    def create_network() -> None:
        uid = int(cluster.run_json("tenant create acme")["uid"], 16).to_bytes(8, "little")
        wait_until(lambda: cluster.try_command("network create acme/prod",
                                               **make_network_options()), "the VNI is free")
        path = cluster.state_directory / "frontend-state" / "frontend-1.vnis"
        wait_until(lambda: path.exists() and uid in path.read_bytes(), "the disk has the tenant")

    def is_suspended() -> bool:
        return cluster.try_command("network show acme/prod") and bool(
            cluster.run_json("network show acme/prod")["is_suspended"])

    cluster = new_cluster
    cluster.run_json("cluster up", nodes=1, controllers=1, frontends=1)
    create_network()
    copy_store_disks(cluster, tmp_path)
    cluster.run_json("network delete acme/prod")
    cluster.run_json("tenant delete acme")
    create_network()

    kill_processes(cluster, *STORE_MEMBERS, *restarted_names)
    put_back_store_disks(cluster, tmp_path)
    cluster.run_json("cluster up")

    wait_until(is_suspended, "the network is suspended")


def test_live_restore_suspends_a_network_with_the_vni_of_a_lost_one(
        new_cluster: Cluster, tmp_path: Path, resources: contextlib.ExitStack) -> None:
    def connect_peer(tenant: str, tunnel: Resource) -> ScapyPeer:
        return ScapyPeer(resources.enter_context(open_loopback_socket()), tunnel, InitiatorConfig(
            PEER_ID, tunnel["gateway_id"], PSK + tenant, OFFICE_PREFIX, CLOUD_PREFIX))

    def create_tenant(tenant: str) -> Resource:
        cluster.run_json(f"tenant create {tenant}")
        wait_until(lambda: cluster.try_command(f"network create {tenant}/prod", **options),
                   f"VNI {VNI} is free")
        (tmp_path / "psk").write_text(PSK + tenant)
        return cluster.run_json(f"tunnel create {tenant}/office",
                                **make_tunnel_options(psk_file=tmp_path / "psk"))

    def is_suspended_or_delivered() -> bool:
        peer.send_packet(build_udp_packet(OFFICE_HOST, CLOUD_HOST, b"from acme's device"))
        return bool(cluster.run_json("network show acme/prod")["is_suspended"] or has_packet())

    def has_packet() -> bool:
        return bool(select.select([vtep_socket], [], [], 0)[0])

    cluster, vtep_socket = new_cluster, resources.enter_context(open_loopback_socket())
    options = make_network_options(vni=VNI, vtep="%s:%d" % vtep_socket.getsockname())
    cluster.run_json("cluster up", nodes=1, controllers=1, frontends=1)
    acme_tunnel = create_tenant("acme")
    cluster.run_json(f"store backup {tmp_path}/backup")
    cluster.run_json("tunnel delete acme/office")
    cluster.run_json("network delete acme/prod")
    copy_store_disks(cluster, tmp_path)
    connect_peer("globex", create_tenant("globex")).check_round_trip(
        ScapyVtep(vtep_socket, cluster.run_json("network show globex/prod")), payload_size=32)
    kill_processes(cluster, *STORE_MEMBERS)
    put_back_store_disks(cluster, tmp_path)
    cluster.run_json("cluster up")
    wait_for_new_generation(cluster)

    wait_until(lambda: cluster.try_command(f"store restore {tmp_path}/backup", revive="tunnels"),
               "the restore succeeds")

    peer = connect_peer("acme", acme_tunnel)
    wait_until(is_suspended_or_delivered, "the network is suspended or delivers a packet")
    if has_packet():
        pytest.fail(f"tenant acme sends into VNI {VNI}, which the VTEP has as tenant globex's")

    cluster.run_json("network update acme/prod", suspended="off")
    wait_until(lambda: is_suspended_or_delivered() and has_packet(), "a packet is delivered")
    assert not cluster.run_json("network show acme/prod")["is_suspended"]


def test_vni_is_remembered_by_a_frontend_of_another_group(
        new_cluster: Cluster, tmp_path: Path, resources: contextlib.ExitStack) -> None:
    def is_suspended() -> bool:
        return cluster.try_command("network show acme/prod") and bool(
            cluster.run_json("network show acme/prod")["is_suspended"])

    cluster, vtep_socket = new_cluster, resources.enter_context(open_loopback_socket())
    options = make_network_options(vni=VNI, vtep="%s:%d" % vtep_socket.getsockname())
    cluster.run_json("cluster up", nodes=1, controllers=1, frontends=1)
    cluster.run_json("tenant create acme")
    cluster.run_json("network create acme/prod", **options)
    copy_store_disks(cluster, tmp_path)
    cluster.run_json("network delete acme/prod")
    start_late_members(cluster, resources, cluster.read_role_config("node")["controllers"][0])
    cluster.run_json("tenant create globex")
    vtep = ScapyVtep(vtep_socket, cluster.run_json("network create globex/prod", **options,
                                                   frontend_group="late"))
    (tmp_path / "psk").write_text(PSK)
    tunnel = cluster.run_json("tunnel create globex/office",
                              **make_tunnel_options(psk_file=tmp_path / "psk"))
    ScapyPeer(resources.enter_context(open_loopback_socket()), tunnel, InitiatorConfig(
        PEER_ID, tunnel["gateway_id"], PSK, OFFICE_PREFIX, CLOUD_PREFIX)).check_round_trip(
            vtep, payload_size=32)

    kill_processes(cluster, *STORE_MEMBERS, "frontend-1")
    put_back_store_disks(cluster, tmp_path)
    resources.enter_context(serve_members(cluster, *STORE_MEMBERS))

    wait_until(is_suspended, "the network is suspended")
    assert f"VNI {VNI} belonged to tenant globex" in read_log(cluster, "late-edge")


@pytest.mark.parametrize("survivor", ["all", "controller-1", "node-1", "frontend-1"])
def test_rollback_to_an_earlier_generation_discards_its_sas(
        new_cluster: Cluster, tmp_path: Path, resources: contextlib.ExitStack,
        survivor: str) -> None:
    def count_frontend_starts() -> int:
        return read_log(cluster, "frontend-1").count("accepting IKE")

    def has_discarded_sa() -> bool:
        """The controller restarts when it discards the SAs, which ends a request."""
        command = [IPSECGW, "cluster", "show", "--state-dir", cluster.state_directory]
        return (cluster.try_command("tenant show in-copy")
                and "wait to reconnect" in run_command(command, check=False).stdout)

    cluster = new_cluster
    cluster.run_json("cluster up", nodes=1, controllers=1, frontends=1)
    resources.enter_context(LoopbackSite(cluster))
    cluster.run_json(f"store backup {tmp_path}/backup")
    cluster.run_json("tenant create in-copy")
    copy_store_disks(cluster, tmp_path)
    cluster.run_json(f"store restore {tmp_path}/backup --replace", revive="all")
    wait_for_new_generation(cluster)
    wait_until(lambda: count_frontend_starts() == 2, "the front end has the restored store")
    wait_until(lambda: cluster.get_node_states().get("node-1") == "active", "the node has it too")

    restarted_names = [name for name in ("controller-1", "node-1", "frontend-1")
                       if survivor not in (name, "all")]
    kill_processes(cluster, *STORE_MEMBERS, *restarted_names)
    put_back_store_disks(cluster, tmp_path)
    resources.enter_context(serve_members(cluster, *STORE_MEMBERS))
    for role in (name.removesuffix("-1") for name in restarted_names):
        resources.enter_context(serve_process(cluster, role, cluster.read_role_config(role)))

    wait_until(has_discarded_sa, "the SA of the copy is discarded")
    wait_until(lambda: cluster.get_node_states().get("node-1") == "active", "the node has joined")
