"""The files for routers connect when strongSwan imitates the router. No hardware is tested."""

import re

import pytest

from harness.cluster import ROUTER_MAC
from harness.namespace_site import VTEP_ADDRESS
from harness.office import OFFICE_HOSTS, Office, get_prefix
from harness.process import wait_until
from harness.router_files import READERS, Router

pytestmark = [pytest.mark.interop, pytest.mark.one_data_path]

VENDORS = sorted(READERS.keys() - {"generic"})
SPECIAL_KEY = 'a key; "with" $(every) `quote\' \\ {{and}} ?#!'


def get_file(office: Office, device: str) -> str:
    return office.site.cluster.run_text(f"tunnel device-config {office.tunnel}", device=device)


def get_refusal(office: Office, device: str) -> str:
    return office.site.cluster.run_expecting_error(f"tunnel device-config {office.tunnel}",
                                                   device=device)


def set_key(office: Office, key: bytes) -> None:
    path = office.directory / "key"
    path.write_text(key.hex())
    office.update_tunnel(psk_hex_file=path)


def connect_router(office: Office, router: Router, hosts: list[str]) -> None:
    office.start_device(router.format_swanctl_config())
    office.wait_for_paths(hosts)
    wait_until(lambda: str(office.show_tunnel()["coverage"]) == "full", "every prefix is covered")
    if router.remote_id:
        assert f"authentication of '{router.remote_id[1]}'" in office.read_device_log()


@pytest.mark.parametrize("device", READERS)
def test_default_tunnel_connects_and_rekeys(office: Office, device: str) -> None:
    connect_router(office, READERS[device](get_file(office, device)), OFFICE_HOSTS[:1])

    office.replace_sa("INSTALLED", "--child-id")
    office.replace_sa("ESTABLISHED", "--ike-id")

    office.wait_for_paths()
    assert re.search("selected proposal: ESP:AES_GCM_16_256/(ECP_256|CURVE_25519)",
                     office.read_device_log())


@pytest.mark.parametrize("device", READERS)
@pytest.mark.parametrize("peer_id", ["office@acme.example", "keyid:shop-17", "192.168.1.1"])
def test_other_settings_connect(office: Office, device: str, peer_id: str) -> None:
    set_key(office, SPECIAL_KEY.encode())
    office.update_tunnel(
        peer_id=peer_id, default_identity="gateway_id", ike_ciphers="aes128", ike_hashes="sha512",
        ike_groups="modp2048", esp_ciphers="aes256", esp_hashes="sha512", esp_groups="none",
        remote_prefix=",".join(map(get_prefix, OFFICE_HOSTS[::2])))

    connect_router(office, READERS[device](get_file(office, device)), OFFICE_HOSTS[::2])

    assert "selected proposal: ESP:AES_CBC_256/HMAC_SHA2_512_256" in office.read_device_log()


@pytest.mark.parametrize("device", VENDORS)
def test_users_text_adds_no_command(office: Office, device: str) -> None:
    line_count = get_file(office, device).count("\n")
    assert "NOT TESTED ON THE HARDWARE" in get_file(office, device)
    key = b'x"\nend\n/system reset-configuration\n'
    set_key(office, key)

    if device == "pfsense":
        assert "psk" in get_refusal(office, device)
    else:
        text = get_file(office, device)
        assert (text.count("\n"), READERS[device](text).psk) == (line_count, key)
        assert "reset-configuration" not in text
    for peer_id in ("keyid:#0a656e640a", "keyid:a$b", "O=Acme, CN=office"):
        office.update_tunnel(peer_id=peer_id)
        assert "peer_id" in get_refusal(office, device)


@pytest.mark.parametrize("options, expected_text", [
    ({"esp_ciphers": "chacha20poly1305"}, "esp_ciphers: this device needs one of aes256gcm16"),
    ({"ike_groups": "x25519"}, "ike_groups"),
    ({"authentication": "certificate"}, "needs a pre-shared key"),
    ({"remote_prefix": "fd00:1::/64"}, "no address family in common"),
    ({"remote_prefix": ",".join(f"10.3.{index}.0/25" for index in range(51)),
      "inside_address": "169.254.10.1/30"}, "over 100")])
def test_only_the_generic_file_takes_every_tunnel(office: Office, options: dict[str, str],
                                                  expected_text: str) -> None:
    office.update_tunnel(**options)

    assert expected_text in get_refusal(office, "cisco")
    assert "Gateway address" in get_file(office, "generic")


@pytest.mark.parametrize("device, expected_line", [
    ("cisco", " ip address 169.254.10.2 255.255.255.252"),
    ("fortigate", "set ip 169.254.10.2 255.255.255.255"),
    ("juniper", "family inet address 169.254.10.2/30")])
def test_tunnel_interface_gets_the_other_inside_address(office: Office, device: str,
                                                        expected_line: str) -> None:
    office.update_tunnel(inside_address="169.254.10.1/30")

    assert expected_line in get_file(office, device)


@pytest.mark.parametrize("device, expected_texts, static_text", [
    ("cisco", ["router bgp 65010", "neighbor 169.254.10.1 remote-as 64512", "10.1.0.0/16 le 32"],
     "255.255.255.0 Tunnel"),
    ("fortigate", ["set as 65010", 'edit "169.254.10.1"', "set remote-as 64512",
                   "set prefix 10.1.0.0 255.255.0.0"], "set device"),
    ("generic", ["Device AS:           65010", "Neighbor AS:         64512"], "narrows"),
    ("juniper", ["local-as 65010", "peer-as 64512", "route-filter 10.1.0.0/16 orlonger",
                 "neighbor 169.254.10.1 local-address 169.254.10.2"], "traffic-selector"),
    ("mikrotik", ["as=65010", "remote.address=169.254.10.1 remote.as=64512", "dst in 10.1.0.0/16",
                  "src-address=0.0.0.0/0 dst-address=10.2.0.0/24"], "To ping the gateway"),
    ("pfsense", ["Routed (VTI)", "Local AS:              65010", "Remote AS:             64512"],
     "Tunnel IPv4")])
def test_bgp_replaces_the_static_routes(office: Office, device: str, expected_texts: list[str],
                                        static_text: str) -> None:
    office.update_tunnel(inside_address="169.254.10.1/30")
    assert static_text in get_file(office, device)

    office.update_tunnel(bgp_peer_as=65010, bgp_allowed_prefix="10.1.0.0/16")

    text = get_file(office, device)
    assert [expected for expected in expected_texts if expected not in text] == []
    assert static_text not in text


def test_pfsense_tunnel_interface_gets_the_prefix_length(office: Office) -> None:
    """With the type Address, pfSense would assume /30 and /64."""
    office.update_tunnel(inside_address="169.254.10.0/31,fd00:10::1/126", bgp_peer_as=65010)

    assert re.findall(r"Local Network: +(.*)", get_file(office, "pfsense")) == [
        "Network, 169.254.10.1/31", "Network, fd00:10::2/126"]


@pytest.mark.parametrize("device", ["bird", "frr"])
def test_routing_daemon_needs_a_bgp_tunnel(office: Office, device: str) -> None:
    assert "bgp_peer_as" in get_refusal(office, device)


@pytest.mark.parametrize("device, static_text, bgp_text", [
    ("cisco", "ip route 10.2.0.0 255.255.255.0 Null0 254", "ip route 10.0.0.0 255.0.0.0 Null0 254"),
    ("fortigate", "10.2.0.0 255.255.255.0 set distance 254 set blackhole enable",
     "10.0.0.0 255.0.0.0 set distance 254 set blackhole enable"),
    ("juniper", "static route 10.2.0.0/24 discard", "static route 10.0.0.0/8 no-readvertise"),
    ("pfsense", "Any Destination: Network, 10.2.0.0/24", "Any Destination: Network, 10.0.0.0/8")])
def test_network_has_no_path_outside_the_tunnel(office: Office, device: str, static_text: str,
                                                bgp_text: str) -> None:
    assert static_text in " ".join(get_file(office, device).split())

    office.update_tunnel(inside_address="169.254.10.1/30", bgp_peer_as=65010)

    assert bgp_text in " ".join(get_file(office, device).split())
    assert "route 10.0.0.0/8 blackhole 254" in get_file(office, "frr")
    assert "route 10.0.0.0/8 blackhole;" in get_file(office, "bird")


def test_default_selector_competes_with_no_route_of_the_router(office: Office) -> None:
    def set_routes(prefixes: str) -> None:
        office.site.cluster.run_json("network update acme/prod", prefix=prefixes,
                                     vtep=VTEP_ADDRESS, router_mac=ROUTER_MAC)

    routes = office.site.cluster.run_json("network show acme/prod")["routes"]
    set_routes("0.0.0.0/0")
    try:
        files = {device: get_file(office, device) for device in VENDORS}
    finally:
        set_routes(",".join(route["prefix"] for route in routes))

    assert re.findall(r"ip route (\S+ \S+) Tunnel", files["cisco"]) == [
        "0.0.0.0 128.0.0.0", "128.0.0.0 128.0.0.0"]
    assert files["fortigate"].count("set dst 128.0.0.0 128.0.0.0") == 2
    assert re.findall(r"remote-ip (\S+)", files["juniper"]) == ["0.0.0.0/1", "128.0.0.0/1"]
    assert re.findall(r"action=(\w+)", files["mikrotik"]) == ["none", "encrypt"]
    assert "Floating" not in files["pfsense"]


def test_pfsense_asks_for_the_identity_of_its_own_tunnel(office: Office) -> None:
    remote_id = READERS["pfsense"](get_file(office, "pfsense")).remote_id

    assert remote_id and remote_id[1] == office.show_tunnel()["gateway_id"]


def test_key_id_has_at_most_127_characters_on_junos(office: Office) -> None:
    office.update_tunnel(peer_id="keyid:" + "a" * 128)

    assert "at most 127" in get_refusal(office, "juniper")
