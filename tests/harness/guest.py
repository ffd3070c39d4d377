"""A Linux guest with kernel ESP under QEMU's software emulation, driven through its console."""

import contextlib
import itertools
import re
import subprocess
from pathlib import Path

from harness.namespace import NetworkNamespace
from harness.process import REPOSITORY_DIRECTORY, run_in_background, wait_until

IMAGE_DIRECTORY = REPOSITORY_DIRECTORY / "build/guest"
INITRAMFS = IMAGE_DIRECTORY / "initramfs.cpio"
GUEST_TIMEOUT_SECONDS = 180
KERNEL_ARGUMENTS = ("console=ttyS0 quiet panic=-1 no_timer_check mitigations=off cryptomgr.notests "
                    "intel_iommu=on")


class Guest:
    """Starts to boot on construction. Its eth0 is the other end of tap_interface in namespace."""

    def __init__(self, namespace: NetworkNamespace, tap_interface: str, log_path: Path,
                 resources: contextlib.ExitStack, initramfs: Path = INITRAMFS,
                 machine_options: str = "-m 512", card_options: str = "") -> None:
        assert initramfs.exists(), f"{initramfs} is missing: run `make interop-build`"
        namespace.run_commands(f"ip tuntap add {tap_interface} mode tap")
        options = (f"-accel tcg {machine_options} -nodefaults -no-reboot -display none "
                   "-serial stdio -device virtio-rng-pci "
                   f"-device virtio-net-pci,netdev=wan,romfile={card_options} "
                   f"-netdev tap,id=wan,ifname={tap_interface},script=no,downscript=no")
        # Emulation must not take the CPU from data nodes, which would then be evicted.
        command = [*namespace.command_prefix, "nice", "qemu-system-x86_64", *options.split(),
                   "-kernel", IMAGE_DIRECTORY / "vmlinuz", "-initrd", initramfs,
                   "-append", KERNEL_ARGUMENTS]
        self._log_path = log_path
        self._command_numbers = itertools.count()
        self.process = resources.enter_context(
            run_in_background(command, log_path, stdin=subprocess.PIPE))

    def wait_for_boot(self) -> None:
        self._wait_for_output("guest is ready")

    def run_script(self, script: str) -> str:
        """Return the output of a shell script, each command of which must succeed."""
        number = next(self._command_numbers)
        assert self.process.stdin
        self.process.stdin.write(f"echo begin {number}; (set -e\n{script}\n) < /dev/null 2>&1; "
                                 f"echo end {number} $?\n".encode())
        self.process.stdin.flush()
        output, status = self._wait_for_output(rf"begin {number}\n(.*)end {number} (\d+)\n")
        assert status == "0", f"{script!r} exited with {status}:\n{output}"
        return output

    def write_file(self, path: str, text: str) -> None:
        self.run_script(f"cat > {path} << 'END_OF_FILE'\n{text}\nEND_OF_FILE\nchmod 600 {path}")

    def _wait_for_output(self, pattern: str) -> tuple[str, ...]:
        def find_match() -> re.Match[str] | None:
            output = self._log_path.read_text(errors="replace")
            assert self.process.poll() is None, f"QEMU has exited:\n{output}"
            return re.search(pattern, output, re.DOTALL)

        return wait_until(find_match, f"{self._log_path} has {pattern}",
                          GUEST_TIMEOUT_SECONDS).groups()
