"""Child processes, and waiting for conditions."""

import contextlib
import os
import subprocess
import time
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path
from typing import TypeVar

REPOSITORY_DIRECTORY = Path(__file__).resolve().parents[2]
BINARY_DIRECTORY = REPOSITORY_DIRECTORY / "build/release/bin"
TIMEOUT_SECONDS = 30.0
# A prefix for commands that must keep a rate. The kernel may divide the CPU between sessions first,
# and pytest's session includes every xdist worker and its children.
IN_NEW_SESSION = ["setsid"]

Value = TypeVar("Value")


def run_command(command: Sequence[object], check: bool = True,
                timeout: float = 120) -> subprocess.CompletedProcess[str]:
    """Run command to completion. If check is true, require exit status 0."""
    arguments = [str(argument) for argument in command]
    result = subprocess.run(arguments, capture_output=True, text=True, timeout=timeout,
                            stdin=subprocess.DEVNULL)
    assert not check or result.returncode == 0, (
        f"{arguments} exited with {result.returncode}:\n{result.stdout}{result.stderr}")
    return result


def check_no_crash(log_name: str, log: bytes) -> None:
    """A failover hides the crash of a process from every other assertion."""
    preceding_text, marker, _ = log.partition(b"ipsecgw crashed with SIG")
    assert not marker, f"{log_name} has a crash after:\n{preceding_text[-2000:].decode('latin-1')}"


@contextlib.contextmanager
def run_in_background(command: Sequence[object], log_path: Path,
                      stdin: int = subprocess.DEVNULL) -> Iterator[subprocess.Popen[bytes]]:
    """Start command with its output in log_path, and kill it when the context exits.

    It has its own session, and so must not have the prefix IN_NEW_SESSION, which would fork.
    """
    with log_path.open("w+b") as log:
        process = subprocess.Popen([str(argument) for argument in command],
                                   stdin=stdin, stdout=log, stderr=log, start_new_session=True)
        try:
            yield process
        finally:
            process.kill()
            process.wait()
            size = os.fstat(log.fileno()).st_size
            check_no_crash(log_path.name, os.pread(log.fileno(), size, 0))


def wait_until(get_value: Callable[[], Value | None], description: str,
               timeout: float = TIMEOUT_SECONDS) -> Value:
    """Return the first truthy result of get_value."""
    deadline = time.monotonic() + timeout
    while not (value := get_value()):
        assert time.monotonic() < deadline, f"timeout of {timeout} s waiting until {description}"
        time.sleep(0.02)
    return value
