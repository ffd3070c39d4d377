"""DPDK's ipsec-secgw on one core, built from the sources in Debian's dpdk-doc."""

import functools
import re
import shutil
import subprocess
from pathlib import Path

from bench.gateway import ExternalGateway, Tunnel
from bench.testbed import GATEWAY_ADDRESS, NETWORK_PREFIX_RANGE, PEER_RANGE, ROUTER_MAC
from harness.process import REPOSITORY_DIRECTORY, run_command, run_in_background, wait_until

SOURCE_DIRECTORY = Path("/usr/share/dpdk/examples/ipsec-secgw")
BUILD_DIRECTORY = REPOSITORY_DIRECTORY / "build/bench/ipsec-secgw"
WAN_PORT, LAN_PORT = 0, 1
# The program requires RSS and checksum offload, which virtual devices lack.
VIRTUAL_DEVICE_EDITS = {"RTE_ETH_MQ_RX_RSS,": "RTE_ETH_MQ_RX_NONE,",
                        "RTE_ETH_RX_OFFLOAD_CHECKSUM,": "0,"}


def edit_source(path: Path, replacements: dict[str, str]) -> None:
    text = path.read_text()
    for old_text, new_text in replacements.items():
        assert old_text in text, f"{path} does not contain {old_text!r}"
        text = text.replace(old_text, new_text)
    path.write_text(text)


@functools.cache
def build_executable() -> Path:
    executable = BUILD_DIRECTORY / "build/ipsec-secgw"
    if not executable.exists():
        shutil.copytree(SOURCE_DIRECTORY, BUILD_DIRECTORY, dirs_exist_ok=True)
        edit_source(BUILD_DIRECTORY / "ipsec-secgw.c", VIRTUAL_DEVICE_EDITS)
        # LDFLAGS follows the -march of pkg-config in the one command that compiles and links.
        run_command(["make", "-C", BUILD_DIRECTORY, "LDFLAGS=-march=native"], timeout=600)
    return executable


def format_config(tunnels: list[Tunnel], uses_cpu_crypto: bool = True) -> str:
    action = " type cpu-crypto" if uses_cpu_crypto else ""
    lines = [f"rt ipv4 dst {PEER_RANGE} port {WAN_PORT}",
             f"rt ipv4 dst {NETWORK_PREFIX_RANGE} port {LAN_PORT}",
             f"neigh port {WAN_PORT} {ROUTER_MAC}", f"neigh port {LAN_PORT} {ROUTER_MAC}"]
    for tunnel in tunnels:
        peer = tunnel["peer_prefix"], tunnel["peer_address"]
        local = tunnel["network_prefix"], GATEWAY_ADDRESS
        for direction, source, destination in (("in", peer, local), ("out", local, peer)):
            key = bytes(tunnel[f"{direction}bound_key"]).hex(":")
            lines += [f"sp ipv4 {direction} esp protect {tunnel['spi']} pri 1 src {source[0]} "
                      f"dst {destination[0]} sport 0:65535 dport 0:65535",
                      f"sa {direction} {tunnel['spi']} aead_algo aes-256-gcm aead_key {key} "
                      f"mode ipv4-tunnel src {source[1]} dst {destination[1]}{action}"]
    return "\n".join(lines) + "\n"


def wait_for_main_loop(process: subprocess.Popen[bytes], log_path: Path) -> None:
    wait_until(lambda: process.poll() is not None or "main loop" in log_path.read_text(),
               "ipsec-secgw has started", timeout=180)
    assert process.poll() is None, log_path.read_text()[-2000:]


class DpdkGateway(ExternalGateway):
    """It has static keys, no replay check, no UDP encapsulation and no VXLAN."""

    kind = "static_keys"

    def start_with_tunnels(self, tunnels: list[Tunnel]) -> None:
        option = f"busy_budget={self.testbed.case.busy_budget}"
        self.start_process(tunnels, [f"net_af_xdp{port},iface={interface},{option}"
                                     for port, interface in self.get_interfaces().items()])

    def get_interfaces(self) -> dict[int, str]:
        return {WAN_PORT: self.testbed.wan.gateway_end.name,
                LAN_PORT: self.testbed.lan.gateway_end.name}

    def start_process(self, tunnels: list[Tunnel], devices: list[str], *options: str) -> None:
        testbed = self.testbed
        config_path = testbed.directory / "ipsec-secgw.cfg"
        config_path.write_text(format_config(tunnels))
        core = testbed.gateway_cores[0]
        # The private mounts receive DPDK's runtime directory and libxdp's pinned programs.
        command = [*testbed.gateway_prefix, "unshare", "--mount", "sh", "-ec",
                   'mount -t tmpfs tmpfs /run; mount -t bpf bpf /sys/fs/bpf; exec "$@"', "sh",
                   "stdbuf", "--output=L", build_executable(), "-l", core, "--no-pci", "--no-huge",
                   "-m", 1024, "--no-telemetry", "--force-max-simd-bitwidth=512",
                   *(f"--vdev={device}" for device in [*devices, "crypto_aesni_gcm"]), "--",
                   "-p", 1 << WAN_PORT | 1 << LAN_PORT, "-u", 1 << WAN_PORT, "-l",
                   "-c", len(tunnels), "-f", config_path, *options,
                   f"--config=({WAN_PORT},0,{core}),({LAN_PORT},0,{core})"]
        self.log_path = testbed.directory / "ipsec-secgw.log"
        process = testbed.resources.enter_context(run_in_background(command, self.log_path))
        wait_for_main_loop(process, self.log_path)
        self.process_roles = {process.pid: "ipsec-secgw"}
        self.edge_threads = [process.pid]

    def read_sent_counts(self) -> list[int]:
        """Return the totals that the option -t has printed so far."""
        log = self.log_path.read_text()
        return [int(count) for count in re.findall(r"Total packets sent: +(\d+)\n", log)]
