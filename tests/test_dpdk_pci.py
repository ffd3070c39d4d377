"""A node on DPDK's PCI driver for virtio, in a guest that is prepared as docs/dpdk.md says."""

import contextlib
import re
import shutil
from pathlib import Path

import pytest

from harness.cluster import IPSECGW
from harness.guest import INITRAMFS, Guest
from harness.procedures import run_under_load
from harness.process import run_command, wait_until
from harness.routed_deployment import RoutedDeployment, make_machine
from harness.timing import Timing

MODULE = IPSECGW.parent / "../lib/ipsecgw/libipsecgw-dpdk.so"
# The internal card, the outside card, and one that the role file does not name.
INTERNAL_CARD, OUTSIDE_CARD, OTHER_CARD = "0000:00:05.0", "0000:00:06.0", "0000:00:07.0"
CARD_OPTIONS = ",disable-legacy=on,iommu_platform=on,rx_queue_size=1024"
MACHINE_OPTIONS = (
    "-m 1536 -smp 2 -cpu max -machine q35 -device intel-iommu,intremap=on "
    f"-device virtio-net-pci,netdev=outside,romfile=,addr=6{CARD_OPTIONS} "
    "-netdev tap,id=outside,ifname=tap1,script=no,downscript=no "
    f"-device virtio-net-pci,romfile=,addr=7{CARD_OPTIONS}")
START_SCRIPT = f"""
sysctl vm.nr_hugepages=200
for card in {INTERNAL_CARD} {OUTSIDE_CARD} {OTHER_CARD}; do
  echo vfio-pci > /sys/bus/pci/devices/$card/driver_override
  echo $card > /sys/bus/pci/devices/$card/driver/unbind
  echo $card > /sys/bus/pci/drivers_probe
done
/bin/ip -batch - << END
link set lo up
tuntap add internal0 mode tap
tuntap add wan0 mode tap
link set internal0 mtu 1600 up
link set wan0 up
address add 10.0.3.2/24 dev internal0
address add 192.0.2.13/24 dev wan0
route add 10.0.0.0/16 via 10.0.3.1
route add default via 192.0.2.254
END
/usr/bin/ipsecgw serve node --config /etc/ipsecgw/config/node.yaml &
"""


class GuestDeployment(RoutedDeployment):
    """node-m3 runs in a guest, whose cards are bridged to the links of its machine."""

    guest: Guest

    def start_role(self, name: str) -> None:
        if name != "node-m3":
            return super().start_role(name)
        machine = self.machines[3]
        machine.run_commands("ip tuntap add tap1 mode tap")
        self.guest = Guest(machine, "tap0", self.directory / f"{name}.log", self.stack,
                           self._build_initramfs(), MACHINE_OPTIONS, f",addr=5{CARD_OPTIONS}")
        for index, link in enumerate(("internal3", "wan0")):
            machine.run_commands(f"ip address flush {link}", f"ip link add br{index} type bridge",
                                 f"ip link set tap{index} mtu 1600 master br{index} up",
                                 f"ip link set {link} master br{index}",
                                 f"ip link set br{index} up")
        self.guest.wait_for_boot()
        self.guest.run_script(START_SCRIPT)
        self.processes[name] = self.guest.process

    def _build_initramfs(self) -> Path:
        root, initramfs = self.directory / "root", self.directory / "initramfs.cpio"
        shutil.copytree(self.directory / "out/machines/m3", root / "etc/ipsecgw")
        libraries = re.findall(r"(/\S+) \(0x", run_command(["ldd", IPSECGW, MODULE]).stdout)
        files = {f"usr/{path.removeprefix('/usr')}": Path(path) for path in libraries}
        files |= {"usr/bin/ipsecgw": IPSECGW, f"usr/lib/ipsecgw/{MODULE.name}": MODULE}
        for name, path in files.items():
            (root / name).parent.mkdir(parents=True, exist_ok=True)
            shutil.copy(path, root / name)
        shutil.copy(INITRAMFS, initramfs)  # The kernel unpacks archives that follow each other.
        run_command(["sh", "-c", f"cd {root} && strip usr/bin/ipsecgw && "
                                 f"find . | cpio --create --format=newc --quiet >> {initramfs}"])
        shutil.rmtree(root)
        self.stack.callback(initramfs.unlink)
        return initramfs


@pytest.mark.acceptance
def test_node_forwards_on_virtio_cards_and_releases_them(tmp_path: Path,
                                                         resources: contextlib.ExitStack) -> None:
    deployment = GuestDeployment(tmp_path, resources, machine_count=4, mtu=1600, workers=1,
                                 failure_timeout="5s")
    deployment.inventory_fields["node"]["capacity"] = {"rate": "1G", "packet_rate": "250k"}
    ports = [{"interface": "internal0", "device": INTERNAL_CARD},
             {"interface": "wan0", "device": OUTSIDE_CARD}]
    guest_fields = {"data_path": "dpdk", "tenant_interfaces": "wan0",
                    "dpdk": {"ports": ports, "ring_size": 256, "queue_size": 4096}}
    deployment.generate_files([
        make_machine(1, "store", "controller", "node"), make_machine(2, "node"),
        make_machine(3, "node") | {"node": guest_fields},
        make_machine(4, "frontend")]).check_returncode()
    deployment.start_roles()
    guest = deployment.guest

    def count_packets(direction: str) -> float:
        text = deployment.run_command("curl", "--silent", "--noproxy", "*",
                                      "http://10.0.3.2:7420/metrics").stdout
        return sum(map(float, re.findall(
            rf'(?m)^ipsecgw_node_packets_total.*"{direction}".* (\S+)$', text)))

    with run_under_load(deployment, Timing(has_limits=False), lasts_for_a_rekey=False):
        wait_until(lambda: min(map(count_packets, ("inbound", "outbound"))) > 2000,
                   "the guest forwards in both directions")
        deployment.run_json("node", "drain", "node-m3", *deployment.api_options)

    def list_enabled_cards() -> list[str]:
        return [card for card in (INTERNAL_CARD, OUTSIDE_CARD, OTHER_CARD)
                if guest.run_script(f"cat /sys/bus/pci/devices/{card}/enable").endswith("1\n")]

    assert list_enabled_cards() == [INTERNAL_CARD, OUTSIDE_CARD]
    guest.run_script("kill -9 $(pidof ipsecgw)")
    wait_until(lambda: re.search(r"HugePages_Free: +200\n", guest.run_script("cat /proc/meminfo")),
               "every huge page is free")
    assert list_enabled_cards() == []
    assert "dpdk" not in guest.run_script("ls /run /tmp")
