"""The Debian package of `make package`, unpacked outside the checkout."""

import shutil
import signal
import socket
import tempfile
from collections.abc import Iterator
from pathlib import Path

import pytest

from harness.cluster import IPSECGW, Cluster
from harness.process import REPOSITORY_DIRECTORY, TIMEOUT_SECONDS, run_command, run_in_background
from harness.store import kill_processes
from harness.timing import Timing

UNITS = ("announce", "controller", "frontend", "frontend@2", "node", "store")
AS_NOBODY = ["setpriv", "--reuid=nobody", "--regid=nogroup", "--clear-groups"]


@pytest.fixture(scope="module")
def root() -> Iterator[Path]:
    """A directory with the package's files, which every user can read."""
    [package] = REPOSITORY_DIRECTORY.glob("build/package/*.deb")
    with tempfile.TemporaryDirectory() as directory:
        run_command(["dpkg", "--extract", package, directory])
        Path(directory).chmod(0o755)
        yield Path(directory)


def test_demo_runs_without_root(root: Path, timing: Timing) -> None:
    result = run_command([*AS_NOBODY, "env", "--ignore-environment", "--chdir=/",
                          f"PATH={root}/usr/bin:/usr/bin", "ipsecgw-load", "demo",
                          *timing.get_arguments()], timeout=300)

    assert all(f"P{number}  held" in result.stdout for number in range(1, 7))


def test_manual_describes_every_command_group(root: Path) -> None:
    result = run_command(["man", "--warnings", "--manpath", root / "usr/share/man", "ipsecgw"])

    assert result.stderr == ""
    for command in ("cluster up", "serve node", "tunnel move", "store rotate-key"):
        assert command in result.stdout


def generate_example(root: Path, output_directory: Path) -> None:
    run_command([root / "usr/bin/ipsecgw", "cluster", "generate", "--output-dir", output_directory,
                 "--inventory", root / "usr/share/doc/ipsecgw/examples/inventory.yaml"])


def check_units(root: Path, max_exposure: int) -> None:
    for unit in (f"ipsecgw-{name}.service" for name in UNITS):
        assert run_command(["systemd-analyze", "verify", "--root", root, "--man=no",
                            unit]).stderr == ""
        run_command(["systemd-analyze", "security", "--root", root, "--offline=yes",
                     f"--threshold={max_exposure}", unit])


def test_units_are_valid_and_confined(root: Path, tmp_path: Path) -> None:
    shutil.copytree("/lib/systemd/system", root / "usr/lib/systemd/system", symlinks=True,
                    dirs_exist_ok=True, ignore=shutil.ignore_patterns("*.wants"))
    for program in ("/bin/systemd-tmpfiles", "/bin/ip", "/usr/sbin/birdc"):
        shutil.copy(program, root / "usr/bin")
    check_units(root, max_exposure=25)

    generate_example(root, tmp_path)
    for machine in ("e1", "n1"):
        run_command(["cp", "-r", "--no-preserve=mode", f"{tmp_path}/machines/{machine}/systemd/.",
                     root / "usr/lib/systemd/system"])
    check_units(root, max_exposure=25)


def test_each_role_can_read_only_its_own_secrets(root: Path, tmp_path: Path) -> None:
    generate_example(root, tmp_path)
    for machine in ("c1", "e1", "n1"):
        shutil.copytree(tmp_path / "machines" / machine, root / "etc/ipsecgw", dirs_exist_ok=True)

    run_command(["systemd-sysusers", "--root", root])
    run_command(["systemd-tmpfiles", "--root", root, "--create"])

    group_ids = {line.split(":")[0]: line.split(":")[2]
                 for line in (root / "etc/group").read_text().splitlines()}
    for role in ("controller", "frontend", "node", "store"):
        as_role = ["setpriv", "--reuid=nobody", f"--regid={group_ids[f'ipsecgw-{role}']}",
                   f"--groups={group_ids['ipsecgw']}"]
        config = run_command([*as_role, "cat", root / f"etc/ipsecgw/config/{role}.yaml"]).stdout
        for path in (root / "etc/ipsecgw/credentials").iterdir():
            is_readable = run_command([*as_role, "cat", path], check=False).returncode == 0
            assert is_readable == (path.suffix == ".pem" or f"/{path.name}" in config), (role, path)


@pytest.mark.parametrize("role", ["controller", "frontend", "node"])
def test_role_notifies_the_watchdog(cluster: Cluster, role: str, tmp_path: Path) -> None:
    kill_processes(cluster, f"{role}-2")
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as service_manager:
        service_manager.bind("")  # Assigns an abstract address.
        service_manager.settimeout(TIMEOUT_SECONDS)
        address = service_manager.getsockname()[1:].decode()
        with run_in_background(
                ["env", f"NOTIFY_SOCKET=@{address}", "WATCHDOG_USEC=1000000", IPSECGW, "serve",
                 role, "--config", cluster.state_directory / f"config/{role}-2.yaml"],
                tmp_path / "role.log") as process:
            assert [service_manager.recv(100) for _ in range(3)] == [b"WATCHDOG=1"] * 3
            service_manager.close()  # Ten unread notifications would block the role.
            process.send_signal(signal.SIGTERM)
            assert process.wait(TIMEOUT_SECONDS) == 0
