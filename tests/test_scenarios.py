"""ipsecgw-load against real clusters: the demo, every event and peer profile, and cleanup."""

import contextlib
import json
import os
import re
import signal
import subprocess
from collections.abc import Iterator
from pathlib import Path
from xml.etree import ElementTree

import pytest
import yaml

from harness.cluster import Cluster, Resource, default_options
from harness.process import BINARY_DIRECTORY, IN_NEW_SESSION, wait_until
from harness.timing import OUTAGE_LIMIT_SECONDS, Timing

TESTS_DIRECTORY = Path(__file__).resolve().parent
SMALL_SCENARIOS = sorted(TESTS_DIRECTORY.glob("scenarios/*.yaml"))
LARGE_SCENARIOS = sorted(TESTS_DIRECTORY.parent.glob("scenarios/*.yaml"))
RUN_TIMEOUT_SECONDS = 180
SILENT_FAULTS = ("chaos", "elect", "impair", "partition", "pause", "slow_disk", "starve")
GROUP = "groups: [{name: a, count: 8, committed_rate: 2M, traffic: {packet_rate: 400}}]\n"

INTERFACE_FIELDS = """
    tenant_count tunnel_count max_node_count min_node_count setups_per_second
    sequence_reuse_count duplicate_delivery_count misdelivery_count replayed_packet_count
    failed_over_tunnel_count max_outage_ms renegotiation_count
    move_count rekey_count move_lost_packet_count min_move_throughput_ratio max_drain_ms
    refused_tunnel_count min_committed_delivery_ratio node_seconds lower_bound_node_seconds
    packets_per_cpu_second delivered_gbps loss_ratio p99_delay_us
""".split()


class LoadTool:
    """Runs ipsecgw-load outside the repository, with a temporary directory of its own."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.temporary_directory = directory / "tmp"
        self.temporary_directory.mkdir()

    def write_scenario(self, text: str) -> Path:
        path = self.directory / "scenario.yaml"
        path.write_text(text)
        return path

    def start_process(self, *arguments: object) -> subprocess.Popen[str]:
        command = [*IN_NEW_SESSION, BINARY_DIRECTORY / "ipsecgw-load", *arguments,
                   "--report", "report.json", "--log-dir", "logs"]
        return subprocess.Popen([str(argument) for argument in command], cwd=self.directory,
                                env={**os.environ, "TMPDIR": str(self.temporary_directory)},
                                stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)

    def wait_for_exit(self, process: subprocess.Popen[str], expected_status: int) -> str:
        with process:
            try:
                output, _ = process.communicate(timeout=RUN_TIMEOUT_SECONDS)
            finally:
                process.terminate()
        assert process.returncode == expected_status, f"{output}\nreport and logs: {self.directory}"
        return output

    def run_command(self, *arguments: object, expected_status: int = 0) -> str:
        return self.wait_for_exit(self.start_process(*arguments), expected_status)

    def read_report(self) -> Resource:
        report: Resource = json.loads((self.directory / "report.json").read_text())
        return report


@pytest.fixture
def load_tool(tmp_path: Path) -> Iterator[LoadTool]:
    """Also checks that the tool leaves no state directory and no process behind."""
    tool = LoadTool(tmp_path)
    yield tool
    assert not list(tool.temporary_directory.iterdir())
    for path in Path("/proc").iterdir():
        with contextlib.suppress(OSError):  # The entry is not a process, or the process exited.
            assert bytes(tool.temporary_directory) not in (path / "cmdline").read_bytes()


def test_demo_measures_every_promise(load_tool: LoadTool, timing: Timing) -> None:
    html_path = load_tool.directory / "report.html"
    output = load_tool.run_command("demo", "--html", html_path, *timing.get_arguments())
    for number in range(1, 7):
        assert f"P{number}  held" in output
    report = load_tool.read_report()
    assert set(INTERFACE_FIELDS) <= report.keys()
    assert report["max_outage_ms"] > 0
    timing.check_outage(report["max_outage_ms"] / 1000)
    if timing.has_limits:
        assert report["min_move_throughput_ratio"] >= 0.9
    for role in ("node", "frontend", "controller", "store"):
        assert report["cpu_seconds"][role] > 0
    assert (load_tool.directory / "logs" / "node-1.log").read_text()

    page = ElementTree.parse(html_path)
    charts = dict(zip((heading.text or "" for heading in page.iter("h2")), page.iter("svg")))
    for event, has_loss in (("move", False), ("kill", True)):
        chart = next(chart for heading, chart in charts.items() if event in heading)
        [loss_path] = chart.findall("path[@class='lost']")
        assert (len(set(re.findall(r",([\d.]+)", loss_path.attrib["d"]))) > 1) == has_loss


@pytest.mark.acceptance
@pytest.mark.parametrize("action", ["kill", "pause"])
def test_tunnels_resume_within_the_outage_limit(load_tool: LoadTool, data_path: str,
                                                action: str) -> None:
    path = load_tool.write_scenario(
        GROUP + f"duration: 2s\nevents: [{{at: 1s, action: {action}, select: busiest}}]")
    load_tool.run_command("run", path, "--data-path", data_path, "--untimed")
    assert 0 < load_tool.read_report()["max_outage_ms"] < 1000 * OUTAGE_LIMIT_SECONDS


@pytest.mark.acceptance
@pytest.mark.xfail(reason="packet threads wait for a core", raises=AssertionError, strict=False)
def test_move_keeps_its_throughput_on_two_cores(load_tool: LoadTool) -> None:
    """The processes, rates and moves that the demo has with 8 cores or more, scaled to two."""
    path = load_tool.write_scenario("""
duration: 5s
cluster: {nodes: 5, frontends: 2, frontend_rate: 10G, frontend_packet_rate: 1M}
generator_threads: 1
peers: [{name: short-lived, child_lifetime: 4s}]
groups:
  - {name: offices, count: 200, committed_rate: 1M, traffic: {shape: mixed, packet_rate: 2000}}
  - {name: branches, count: 20, peer: short-lived, committed_rate: 1M, traffic: {packet_rate: 200}}
  - {name: busiest, count: 1, peer: short-lived, committed_rate: 100M, traffic: {packet_rate: 1600}}
events:
  - {at: 1s, every: 200ms, repeat: 15, action: move, group: busiest}
  - {at: 2500ms, action: move, group: branches, with_rekey: true}
""")
    cores = os.sched_getaffinity(0)
    os.sched_setaffinity(0, sorted(cores)[:2])
    try:
        load_tool.run_command("run", path)
    finally:
        os.sched_setaffinity(0, cores)


def list_scenario_marks(path: Path) -> list[pytest.MarkDecorator]:
    """Under a flood, a relay that waits for a core cannot spare the committed packets."""
    scenario = yaml.safe_load(path.read_text())
    marks = []
    if scenario.get("expect_overload"):
        marks.append(pytest.mark.exclusive)
    elif any(event["action"] in SILENT_FAULTS for event in scenario["events"]):
        marks.append(pytest.mark.failure_detection)
    return marks


@pytest.mark.parametrize("path", [pytest.param(path, id=path.stem, marks=list_scenario_marks(path))
                                  for path in SMALL_SCENARIOS])
def test_small_scenario_passes(load_tool: LoadTool, path: Path, data_path: str,
                               timing: Timing) -> None:
    scenario = yaml.safe_load(path.read_text())
    if not timing.has_limits:
        scenario["cluster"] = default_options | scenario["cluster"]
    load_tool.run_command("run", load_tool.write_scenario(yaml.safe_dump(scenario)),
                          "--data-path", data_path, *timing.get_arguments())
    report = load_tool.read_report()
    assert report["failures"] == []
    # Without time limits, ipsecgw-load waives this minimum if its generator was too slow.
    minimums = scenario.get("minimums", {})
    if "loss_ratio" in minimums and report["loss_ratio"] < minimums["loss_ratio"]:
        pytest.skip(f"no overload: generator_sent_ratio is {report['generator_sent_ratio']}")


@pytest.mark.parametrize("path", LARGE_SCENARIOS, ids=[path.stem for path in LARGE_SCENARIOS])
def test_large_scenario_is_valid_with_any_line_ending(load_tool: LoadTool, path: Path) -> None:
    expected = load_tool.run_command("run", path, "--dry-run")
    windows_path = load_tool.write_scenario("\ufeff" + path.read_text().replace("\n", "\r\n"))
    assert "tunnels" in expected
    assert load_tool.run_command("run", windows_path, "--dry-run") == expected


def test_invalid_scenario_is_refused(load_tool: LoadTool) -> None:
    path = load_tool.write_scenario(GROUP + "duration: 1s\nevents: [{at: 1s, action: reboot}]")
    assert "events[0].action" in load_tool.run_command("run", path, expected_status=2)
    assert not (load_tool.directory / "report.json").exists()


def test_slow_failure_detection_violates_p3(load_tool: LoadTool, timing: Timing) -> None:
    path = load_tool.write_scenario(GROUP + """
duration: 1s
cluster: {controllers: 1, failure_timeout: 3500ms}
events: [{at: 200ms, action: pause, select: busiest}]
minimums: {move_count: 1}
""")
    output = load_tool.run_command("run", path, expected_status=1)
    assert "P3 is violated" in output
    assert "move_count is 0, but the scenario's minimum is 1" in output
    report = load_tool.read_report()
    if timing.has_limits:
        assert report["is_valid"]
    assert report["max_outage_ms"] > 3000


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGTERM])
def test_signal_ends_run_with_paused_node(load_tool: LoadTool, signal_number: int,
                                          timing: Timing) -> None:
    path = load_tool.write_scenario(GROUP + "duration: 60s\nevents: [{at: 0s, action: pause}]")
    process = load_tool.start_process("run", path, *timing.get_arguments())
    assert process.stdout is not None
    assert any("pause: node-" in line for line in process.stdout)
    process.send_signal(signal_number)
    load_tool.wait_for_exit(process, expected_status=1)
    assert load_tool.read_report()["failures"] == ["interrupted"]


def test_attached_run_restores_cluster(load_tool: LoadTool, new_cluster: Cluster,
                                       timing: Timing) -> None:
    new_cluster.run_json("cluster up", nodes=5, controllers=1)
    new_cluster.run_json("tenant create acme")
    path = load_tool.write_scenario(GROUP + """
duration: 1s
events:
  - {at: 0s, action: drain, process: node-1}
  - {after: drain, action: kill, select: previous}
""")
    load_tool.run_command("run", path, "--state-dir", new_cluster.state_directory,
                          *timing.get_arguments())
    assert load_tool.read_report()["tunnel_count"] == 8
    assert [tenant["name"] for tenant in new_cluster.run_json("tenant list")["tenants"]] == ["acme"]
    wait_until(lambda: new_cluster.get_node_states().get("node-1") == "active", "node-1 is active")
