"""Saves the store and a backup of a release, with what its API showed, for test_stored_data.py.

Run `python3 tests/stored_data_writer.py EXECUTABLE tests/stored_data/VERSION.json` as root, with
the repository on PYTHONPATH. The file's keys protect nothing else.
"""

import base64
import contextlib
import dataclasses
import json
import sys
import tempfile
from pathlib import Path

from harness.certificate_office import write_pem_files
from harness.cluster import Cluster, Resource, make_network_options, make_tunnel_options
from harness.laptop import Laptop, RemoteEndpoint
from harness.loopback_site import LoopbackSite
from harness.namespace_site import GATEWAY_ADDRESS, VXLAN_ADDRESS
from harness.pki import issue_credential
from harness.previous_release import PreviousReleaseSite
from harness.process import run_command, wait_until
from harness.store import STORE_MEMBERS, kill_processes, make_etcdctl_command

LISTED_KINDS = ("tenant", "network", "tunnel", "endpoint", "user", "token")
CERTIFICATE_DAYS = 36500
HOUR_NANOSECONDS = 3600 * 10**9
PEER_IDS = ("CN=office, O=Acme, C=KE", "CN=Müller GmbH+OU=Köln, O=Acme", "Admin@Acme.Example",
            "203.0.113.9", "2001:db8::9", "keyid:0x00ff2c", "Branch.Acme.Example")


def list_resources(cluster: Cluster) -> dict[str, list[Resource]]:
    return {kind: cluster.run_json(f"{kind} list")[f"{kind}s"] for kind in LISTED_KINDS}


def list_history(cluster: Cluster) -> dict[str, list[Resource]]:
    [audit_entries] = cluster.run_json("audit list", limit=1000).values()
    return {"audit": audit_entries,
            "usage": cluster.run_json("usage", **{"from": "2000-01-01"})["records"]}


def kill_store_clients(cluster: Cluster) -> None:
    kill_processes(cluster, *cluster.list_processes().keys() - STORE_MEMBERS)


def create_tenant_with_certificates(cluster: Cluster) -> None:
    cluster.run_json("tenant create globex")
    cluster.run_json("network create globex/old", **make_network_options(vni=300))
    cluster.run_json("network delete globex/old")
    cluster.run_json("tenant delete globex")  # The audit log then has two tenants of one name.

    authority = issue_credential("root", None, is_authority=True, remaining_days=CERTIFICATE_DAYS)
    gateway = issue_credential("gateway", authority, dns_names=["vpn.globex.example"],
                               remaining_days=CERTIFICATE_DAYS)
    revocation_list = authority.encode_revocation_list([issue_credential("lost", authority)],
                                                       remaining_days=CERTIFICATE_DAYS)
    cluster.run_json(
        "tenant create globex --verified-identity vpn.globex.example", max_tunnels=20,
        peak_rate="50mbit", verified_identity="CN=office, O=Acme, C=KE",
        **write_pem_files(cluster, {
            "ca_certificates": authority.encode_certificate(), "revocation_lists": revocation_list,
            "gateway_certificate": gateway.encode_certificate(),
            "gateway_key": gateway.encode_key()}))
    cluster.run_json("network create globex/prod", **make_network_options(vni=200, transit="on"))
    for index, peer_id in enumerate(PEER_IDS):
        cluster.run_json(f"tunnel create globex/office-{index}", **make_tunnel_options(
            peer_id=peer_id, remote_prefix=f"10.3.{index}.0/24", committed_rate="1mbit",
            authentication="certificate" if index < 3 else "psk", reauth_lifetime="24h"))
    cluster.run_json("tunnel update globex/office-0", reauth_lifetime="48h", mtu=1300)
    cluster.run_json("user create globex/bob", network="prod", certificate_id="Bob@Globex.Example")
    cluster.run_json("user update globex/bob", revoked="on")
    cluster.run_json("token create globex/viewer", read_only="on")
    assert not cluster.try_command("tenant delete globex")  # A refusal is audited too.


def rotate_master_key(cluster: Cluster) -> None:
    cluster.run_json("credentials add-master-key")
    kill_processes(cluster, "controller-1", "controller-2", "controller-3")
    cluster.run_json("cluster up")
    cluster.run_json("store rotate-key")
    cluster.run_json("credentials remove-old-master-keys")


def count_packets(cluster: Cluster, tenant: str) -> int:
    return sum(int(record["inbound_packets"]) for record in list_history(cluster)["usage"]
               if record["tenant"] == tenant)


def create_snapshot(site: PreviousReleaseSite, offset_path: Path) -> Resource:
    cluster = site.cluster
    create_tenant_with_certificates(cluster)
    endpoint = RemoteEndpoint(site, site.resources.enter_context(contextlib.ExitStack()),
                              dns_server="10.2.0.53", dns_domain="acme.example")
    laptop = Laptop(endpoint, "password")
    with site.gateway.enter_with_calling_thread(), LoopbackSite(cluster) as loopback_site:
        tenant = loopback_site.tunnel["tenant"]
        rotate_master_key(cluster)
        laptop.sign_in()
        loopback_site.check_round_trip()
        wait_until(lambda: count_packets(cluster, tenant) == 1, "the first hour has usage")
        with offset_path.open("r+b") as offset_file:
            offset_file.write(bytes(8))
        wait_until(lambda: "usage/" in read_keys(cluster), "the first hour is closed", 120)
        cluster.run_json(f"tunnel move {loopback_site.tunnel_name}")
        loopback_site.check_round_trip()
        wait_until(lambda: count_packets(cluster, tenant) == 2, "the second hour has usage")
        loopback_site.peer.ike.check_liveness()

        snapshot = {"cluster_options": {"gateway_address": GATEWAY_ADDRESS,
                                        "vxlan_address": VXLAN_ADDRESS},
                    "token": cluster.run_json(f"token create {tenant}/admin")["token"],
                    "master_key": (cluster.credentials_directory / "master-key").read_text(),
                    "device": dataclasses.asdict(loopback_site.config),
                    "ike_spi": loopback_site.peer.ike._spi_i.hex(),
                    "resources": list_resources(cluster), "history": list_history(cluster),
                    "export": cluster.run_json("export --secrets")}
        cluster.run_json(f"store backup {site.directory}/backup")
        kill_store_clients(cluster)
        listing = run_command([*make_etcdctl_command(cluster), "get", "--prefix", "ipsecgw/",
                               "-wjson"])
    laptop.kill_daemon()
    endpoint.resources.pop_all()  # Its callbacks need a controller.
    return snapshot | {
        "backup": base64.b64encode((site.directory / "backup").read_bytes()).decode(),
        "records": {base64.b64decode(entry["key"]).decode(): entry.get("value", "")
                    for entry in json.loads(listing.stdout)["kvs"]}}


def read_keys(cluster: Cluster) -> str:
    return run_command([*make_etcdctl_command(cluster), "get", "--prefix", "ipsecgw/",
                        "--keys-only"]).stdout


def write_snapshot(executable: Path, path: Path) -> None:
    """The gateway's clock starts an hour behind, so that the store gets a closed hour of usage."""
    with tempfile.TemporaryDirectory() as directory, contextlib.ExitStack() as resources:
        offset_path = Path(directory) / "clock-offset"
        offset_path.write_bytes((-HOUR_NANOSECONDS).to_bytes(8, sys.byteorder, signed=True))
        library = executable.parent.parent / "lib/ipsecgw/libipsecgw-clock-offset.so"
        site = PreviousReleaseSite(
            Path(directory), resources, executable,
            ["/usr/bin/env", f"LD_PRELOAD={library}", f"IPSECGW_CLOCK_OFFSET_FILE={offset_path}"])
        snapshot = create_snapshot(site, offset_path)
    path.write_text(json.dumps(snapshot, indent=1) + "\n")


if __name__ == "__main__":
    write_snapshot(Path(sys.argv[1]).resolve(), Path(sys.argv[2]))
