"""The process ipsecgw-bench. tools/bench/traffic_run.h has its protocol."""

import contextlib
import json
import subprocess
from pathlib import Path
from typing import Any

from bench.testbed import GATEWAY_ADDRESS, GATEWAY_MAC, ROUTER_MAC, VXLAN_ADDRESS
from harness.process import BINARY_DIRECTORY


class GeneratorProcess:
    """It has a session of its own, and ends with resources."""

    def __init__(self, resources: contextlib.ExitStack, directory: Path, command_prefix: list[str],
                 scenario: dict[str, Any], options: dict[str, Any]) -> None:
        scenario_path, options_path = directory / "scenario.json", directory / "options.json"
        scenario_path.write_text(json.dumps(scenario))
        options_path.write_text(json.dumps({
            "gateway_address": GATEWAY_ADDRESS, "vxlan_address": VXLAN_ADDRESS,
            "gateway_mac": GATEWAY_MAC, "router_mac": ROUTER_MAC, **options}))
        self._process = resources.enter_context(subprocess.Popen(
            [*command_prefix, BINARY_DIRECTORY / "ipsecgw-bench", scenario_path, options_path],
            stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, start_new_session=True))
        resources.callback(self._process.kill)
        self.pid = self._process.pid

    def read_line(self) -> Any:
        assert self._process.stdout
        line = self._process.stdout.readline()
        assert line, f"ipsecgw-bench exited with {self._process.wait()}"
        return json.loads(line)

    def write_line(self, value: object) -> None:
        print(json.dumps(value), file=self._process.stdin, flush=True)
