"""A site whose gateway starts with the program of an earlier release."""

import contextlib
from collections.abc import Sequence
from pathlib import Path

from harness.office import OfficeSite
from harness.process import REPOSITORY_DIRECTORY

# `make previous-release` builds them.
RELEASE_DIRECTORIES = {"0.4.0": REPOSITORY_DIRECTORY / "build/0.4.0",
                       "0.5.0": REPOSITORY_DIRECTORY / "build/previous"}


def get_release_executable(version: str) -> Path:
    return RELEASE_DIRECTORIES[version] / "build/release/bin/ipsecgw"


class PreviousReleaseSite(OfficeSite):
    """Commands run executable, after command_prefix, until use_executable() is called."""

    def __init__(self, directory: Path, resources: contextlib.ExitStack,
                 executable: Path, command_prefix: Sequence[str] = (),
                 **cluster_options: str) -> None:
        self._executable = executable
        self._command_prefix = command_prefix
        super().__init__(directory, resources, **cluster_options)

    def use_executable(self, executable: Path) -> None:
        self.cluster.set_executable(executable,
                                    [*self.gateway.command_prefix, *self._command_prefix])

    def _start_gateway(self) -> None:
        self.use_executable(self._executable)
        super()._start_gateway()
