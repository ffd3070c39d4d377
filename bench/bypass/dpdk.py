"""DPDK's ipsec-secgw on one core and two memif links, built for speed."""

import functools
import shlex
import shutil
from pathlib import Path

from bench.bypass.testbed import BypassGateway, BypassTestbed
from bench.dpdk import (BUILD_DIRECTORY, LAN_PORT, SOURCE_DIRECTORY, VIRTUAL_DEVICE_EDITS, WAN_PORT,
                        edit_source, format_config, wait_for_main_loop)
from bench.generator import GeneratorProcess
from harness.process import run_command, run_in_background

# It gets the offloads of a network card, which ipsecgw does without.
OFFLOAD_EDITS = {
    # The card computes IPv4 header checksums.
    "tx_offloads.ipv4_offloads = RTE_MBUF_F_TX_IPV4;":
        "tx_offloads.ipv4_offloads = RTE_MBUF_F_TX_IPV4 | RTE_MBUF_F_TX_IP_CKSUM;",
    # The card reports each packet's type, so this callback need not read the packet.
    "rte_prefetch0(rte_pktmbuf_mtod(pkts[0], struct ether_hdr *));":
        "for (i = 0; i < nb_pkts; i++) pkts[i]->packet_type = RTE_PTYPE_L3_IPV4 | "
        f"(port == {WAN_PORT} ? RTE_PTYPE_TUNNEL_ESP : RTE_PTYPE_L4_UDP); return nb_pkts;"}
# Linked statically, which spares it indirect calls and dynamic thread-local storage.
LIBRARIES = ("net_memif crypto_ipsec_mb mempool_ring bus_vdev bus_pci ipsec security cryptodev "
             "eventdev acl lpm ip_frag hash rcu timer cmdline ethdev meter net mbuf mempool ring "
             "pci eal telemetry kvargs").split()


@functools.cache
def build_executable(burst_size: int) -> Path:
    directory = BUILD_DIRECTORY.with_name(f"ipsec-secgw-burst-{burst_size}")
    executable = directory / "ipsec-secgw"
    if executable.exists():
        return executable
    shutil.copytree(SOURCE_DIRECTORY, directory, dirs_exist_ok=True)
    edit_source(directory / "ipsec-secgw.c", VIRTUAL_DEVICE_EDITS | OFFLOAD_EDITS)
    edit_source(directory / "ipsec-secgw.h",
                {"define MAX_PKT_BURST 32": f"define MAX_PKT_BURST {burst_size}"})
    flags = shlex.split(run_command(["pkg-config", "--cflags", "libdpdk"]).stdout)
    run_command(["gcc", *flags, "-O3", "-march=native", "-DALLOW_EXPERIMENTAL_API", "-w",
                 *sorted(directory.glob("*.c")), "-o", executable, "-Wl,--whole-archive",
                 *(f"-l:librte_{name}.a" for name in LIBRARIES), "-Wl,--no-whole-archive",
                 "-lIPSec_MB", "-lnuma", "-lbsd", "-ljansson", "-lfdt", "-lm"], timeout=900)
    return executable


class BypassDpdkGateway(BypassGateway):
    """It has static keys, no replay check, no UDP encapsulation and no VXLAN."""

    kind = "static_keys"
    huge_page_mebibytes = 1024

    def __init__(self, testbed: BypassTestbed) -> None:
        super().__init__(testbed)
        self.executable = build_executable(testbed.case.burst_size)
        self.devices = [testbed.add_link("peer"), testbed.add_link("tenant")]

    def start_processes(self, generator: GeneratorProcess) -> None:
        testbed, case = self.testbed, self.testbed.case
        generator.write_line("started")
        config_path = testbed.directory / "ipsec-secgw.cfg"
        config_path.write_text(format_config(generator.read_line(), bool(case.cpu_crypto)))
        core = testbed.worker_core
        command = ["env", f"RUNTIME_DIRECTORY={testbed.directory}", "stdbuf", "--output=L",
                   self.executable, "-l", core, "--no-pci", "--no-telemetry", "--in-memory",
                   "--single-file-segments", "--iova-mode=va", "-m", self.huge_page_mebibytes,
                   "--force-max-simd-bitwidth=512",
                   *(f"--vdev={name}" for name in [*self.devices, f"crypto_{case.crypto_driver}"]),
                   "--", "-p", 1 << WAN_PORT | 1 << LAN_PORT, "-u", 1 << WAN_PORT,
                   *(["-l"] if case.cpu_crypto else []), "-c", case.tunnels, "-s", 32768,
                   "-f", config_path, f"--config=({WAN_PORT},0,{core}),({LAN_PORT},0,{core})"]
        log_path = testbed.directory / "ipsec-secgw.log"
        process = testbed.resources.enter_context(run_in_background(command, log_path))
        wait_for_main_loop(process, log_path)
        self.process_roles = {process.pid: "ipsec-secgw"}
        generator.write_line("configured")
        generator.read_line()
