"""Reads the files that `device-config` writes for routers, and imitates each with strongSwan."""

import ipaddress
import re
from collections.abc import Callable
from dataclasses import dataclass

GROUPS = {"2": "modp1024", "14": "modp2048", "15": "modp3072", "16": "modp4096", "19": "ecp256",
          "20": "ecp384", "21": "ecp521", "31": "x25519"}
# strongSwan's prefix, by the router's keyword.
IDENTITY_TYPES = {
    "fqdn": "fqdn", "hostname": "fqdn", "Fully qualified domain name": "fqdn", "ID_FQDN": "fqdn",
    "email": "email", "user-fqdn": "email", "user-at-hostname": "email", "ID_RFC822_ADDR": "email",
    "User fully qualified domain name / E-mail": "email",
    "address": "ipv4", "inet": "ipv4", "IP address": "ipv4", "ID_IPV4_ADDR": "ipv4",
    "key-id": "keyid", "keyid": "keyid", "KeyID tag": "keyid", "ID_KEY_ID": "keyid"}


@dataclass
class Router:
    gateway_address: str
    local_id: tuple[str, str]  # The router's keyword for the type, and the value.
    remote_id: tuple[str, str] | None  # None if it accepts any.
    psk: bytes
    ike_suite: tuple[str, str, str]  # The router's keywords for cipher, hash and group.
    esp_suite: tuple[str, str, str]  # An empty hash or group means none.
    pairs: list[tuple[str, str]]
    has_child_for_each_pair: bool = True
    requests_remote_id: bool = False

    def format_swanctl_config(self) -> str:
        """Most routers send no IDr. Its children start when they are loaded."""
        groups = [[pair] for pair in self.pairs] if self.has_child_for_each_pair else [self.pairs]
        children = "".join(f"""
            child-{index} {{
              local_ts = {",".join(sorted({local for local, _ in pairs}))}
              remote_ts = {",".join(sorted({remote for _, remote in pairs}))}
              esp_proposals = {format_proposal(*self.esp_suite, is_ike=False)}
              start_action = start
            }}""" for index, pairs in enumerate(groups))
        keyword, value = self.local_id
        prefix = "" if IDENTITY_TYPES[keyword] == "ipv4" else f"{IDENTITY_TYPES[keyword]}:"
        remote_id = self.remote_id[1] if self.remote_id and self.requests_remote_id else "%any"
        return f"""
            connections {{
              router {{
                version = 2
                remote_addrs = {self.gateway_address}
                mobike = no
                proposals = {format_proposal(*self.ike_suite, is_ike=True)}
                local {{
                  auth = psk
                  id = "{prefix}{value}"
                }}
                remote {{
                  auth = psk
                  id = {remote_id}
                }}
                children {{{children}
                }}
              }}
            }}
            secrets {{
              ike-router {{
                secret = 0x{self.psk.hex()}
              }}
            }}
            """


def format_proposal(cipher: str, hash_name: str, group: str, is_ike: bool) -> str:
    is_gcm = "gcm" in cipher.lower()
    names = [f"aes{find_value(r'(128|192|256)', cipher)}{'gcm16' * is_gcm}"]
    if is_ike or not is_gcm:
        names.append("prf" * is_gcm + "sha" + find_value(r"(?i)sha-?(256|384|512)", hash_name))
    if group not in ("", "none", "off"):
        names.append(GROUPS.get(group.removeprefix("group"), group))
    return "-".join(names)


def find_value(pattern: str, text: str) -> str:
    return str(re.findall(pattern, text, re.MULTILINE)[0])


def find_optional_value(pattern: str, text: str) -> str:
    return "".join(re.findall(pattern, text, re.MULTILINE)[:1])


def find_identity(pattern: str, text: str) -> tuple[str, str]:
    [(keyword, value)] = re.findall(pattern, text, re.MULTILINE)
    return keyword, value


def parse_key(text: str, hex_prefix: str) -> bytes:
    if text.startswith(hex_prefix):
        return bytes.fromhex(text.removeprefix(hex_prefix))
    return text.encode()


def format_prefix(address: str, mask: str) -> str:
    return str(ipaddress.ip_network(f"{address}/{mask}"))


def invert_mask(wildcard: str) -> str:
    return ".".join(str(255 - int(byte)) for byte in wildcard.split("."))


def read_cisco_file(text: str) -> Router:
    transforms = find_value(r"^crypto ipsec transform-set \S+ (.*)", text).split()
    return Router(
        find_value(r"^ tunnel destination (\S+)$", text),
        find_identity(r"^ identity local (\S+) (\S+)$", text),
        find_identity(r"^ match identity remote (\S+) (\S+)", text),
        parse_key(find_value(r"^  pre-shared-key (?:0 )?(.*)", text), "hex "),
        (find_value(r"^ encryption (\S+)$", text), find_value(r"^ prf (\S+)$", text),
         find_value(r"^ group (\d+)$", text)),
        (" ".join(transforms[:2]), "".join(transforms[2:]),
         find_optional_value(r"^ set pfs (\S+)$", text)),
        [(format_prefix(source, invert_mask(source_mask)),
          format_prefix(destination, invert_mask(destination_mask)))
         for source, source_mask, destination, destination_mask
         in re.findall(r"(?m)^ permit ip (\S+) (\S+) (\S+) (\S+)$", text)])


def read_fortigate_file(text: str) -> Router:
    phase1, _, phase2 = text.partition("config vpn ipsec phase2-interface")
    ike_cipher, _, ike_hash = find_value(r"set proposal (\S+)$", phase1).partition("-")
    esp_cipher, _, esp_hash = find_value(r"set proposal (\S+)$", phase2).partition("-")
    return Router(
        find_value(r"set remote-gw (\S+)$", text),
        (find_value(r"set localid-type (\S+)$", text), find_value(r'set localid "(.*)"$', text)),
        None, parse_key(find_value(r'set psksecret "?([^"\s]*)"?$', text), "0x"),
        (ike_cipher, ike_hash, find_value(r"set dhgrp (\d+)$", phase1)),
        (esp_cipher, esp_hash, find_optional_value(r"set dhgrp (\d+)$", phase2)),
        [(format_prefix(*fields[:2]), format_prefix(*fields[2:])) for fields
         in re.findall(r"set src-subnet (\S+) (\S+)\s+set dst-subnet (\S+) (\S+)", text)])


def read_mikrotik_file(text: str) -> Router:
    def find_property(name: str) -> str:
        return find_value(rf'^/.* {name}="?([^"\s]*)', text)

    return Router(
        find_property("address").removesuffix("/32"),
        find_identity(r'my-id="([\w-]+):(.*?)"', text),
        find_identity(r'remote-id="([\w-]+):(.*?)"', text),
        parse_key(find_property("secret"), "0x"),
        (find_property("enc-algorithm"), find_property("hash-algorithm"),
         find_property("dh-group")),
        (find_property("enc-algorithms"), find_property("auth-algorithms"),
         find_property("pfs-group")),
        re.findall(r"src-address=(\S+) dst-address=(\S+)", text))


def read_juniper_file(text: str) -> Router:
    def find_statement(path: str, name: str) -> str:
        return find_optional_value(rf"^set security {path} \S+ {name} (.*)", text)

    key = find_statement("ike policy", "pre-shared-key").removeprefix("ascii-text ").strip('"')
    return Router(
        find_statement("ike gateway", "address"),
        find_identity(r'local-identity (\S+) "(.*)"$', text),
        find_identity(r'remote-identity (\S+) "(.*)"$', text),
        parse_key(key, "hexadecimal "),
        (find_statement("ike proposal", "encryption-algorithm"),
         find_statement("ike proposal", "authentication-algorithm"),
         find_statement("ike proposal", "dh-group")),
        (find_statement("ipsec proposal", "encryption-algorithm"),
         find_statement("ipsec proposal", "authentication-algorithm"),
         find_statement("ipsec policy", "perfect-forward-secrecy keys")),
        re.findall(r"local-ip (\S+) remote-ip (\S+)", text))


def find_field(name: str, text: str) -> str:
    return find_value(rf"^  {name}: +(.*)", text)


def read_pfsense_file(text: str) -> Router:
    return Router(
        find_field("Remote Gateway", text),
        find_identity(r"My identifier: +(.*), (\S+)$", text),
        find_identity(r"Peer identifier: +(.*), (\S+)$", text),
        find_field("Pre-Shared Key", text).encode(),
        (find_field("Encryption Algorithm", text), find_field("Hash", text),
         find_field("DH Group", text)),
        (find_field("Encryption Algorithms", text), find_field("Hash Algorithms", text),
         find_field("PFS key group", text)),
        re.findall(r"Local Network: +Network, (\S+)\s+Remote Network: +Network, (\S+)", text),
        has_child_for_each_pair=False, requests_remote_id=True)


def read_generic_file(text: str) -> Router:
    """The device takes the first algorithm of each list, and proposes any address."""
    phase1, _, phase2 = text.partition("Child SA (phase 2)")

    def find_first(name: str, section: str) -> str:
        return re.split("[, ]", find_field(name, section))[0]

    keyword, value = find_identity(r"Device identity: +(\S+) (?:keyid:)?(\S+)$", text)
    return Router(
        find_field("Gateway address", text), (keyword, value),
        find_identity(r"Gateway identity: +(\S+) (\S+)$", text),
        bytes.fromhex(find_field("Key in hexadecimal", text)),
        (find_first("Encryption", phase1), find_first("Integrity and PRF", phase1),
         find_first("Key exchange", phase1)),
        (find_first("Encryption", phase2), find_first("Integrity", phase2),
         find_first("PFS", phase2)),
        [("0.0.0.0/0", "0.0.0.0/0")])


READERS: dict[str, Callable[[str], Router]] = {
    "cisco": read_cisco_file, "fortigate": read_fortigate_file, "generic": read_generic_file,
    "juniper": read_juniper_file, "mikrotik": read_mikrotik_file, "pfsense": read_pfsense_file}
