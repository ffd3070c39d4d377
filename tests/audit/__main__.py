"""Records a cluster under faults, and checks the record against each promise. Requires root."""

import argparse
import contextlib
import functools
import gc
import pickle
import random
import shutil
import signal
import sys
import tempfile
import traceback
from collections.abc import Callable
from pathlib import Path

from audit.api_clients import ApiAccess
from audit.check_access import check_access
from audit.check_api import check_api
from audit.check_routes import check_routes, uses_changing_route
from audit.check_safety import check_safety
from audit.check_service import check_service
from audit.external_faults import probe_periodically, read_episodes
from audit.faults import SINGLE_FAULT_COUNT
from audit.outages import OutageInjector
from audit.record import Findings, Record
from audit.run import PSK_PREFIX, AuditRun, FaultPhase, RollbackPhase
from audit.sites import DeployedSite, LocalSite, Site
from audit.traffic import MAX_PACKET_SIZE, MIN_PACKET_SIZE, Shape

# A run that exercised less proves too little. These counts depend on the host's speed.
MINIMUM_FIGURES = {
    "delivered_packet_count": 100_000, "replayed_packet_count": 10_000, "peer_rekey_count": 100,
    "gateway_rekey_count": 100, "checked_move_count": 100, "checked_move_bin_count": 10,
    "acknowledged_change_count": 300, "refused_change_count": 100, "read_count": 500,
    "user_revocation_count": 10, "user_deletion_count": 10, "certificate_revocation_count": 10,
    "prefix_removal_count": 10, "reused_lease_count": 30, "token_use_count": 200,
    "shared_prefix_packet_count": 1_000, "peer_ike_rekey_count": 20, "gateway_ike_rekey_count": 20,
    "searched_log_count": 4, "transit_packet_count": 1_000, "echo_reply_count": 1_000}
MINIMUM_ROUTER_FIGURES = {"checked_route_change_count": 20}
HOST_DEPENDENT_CHECKS = {"P3", "P4", "P5", "route change", "validity"}
CLUSTER_SIZES = {"processes": {"nodes": 6, "controllers": 3, "frontends": 2},
                 "outages": {"zones": 3, "nodes": 9, "controllers": 3, "frontends": 3}}
SAFETY_EXIT_STATUS = 3

SiteAndFaults = tuple[Site, FaultPhase, RollbackPhase | None]


def check_record(record: Record, log_directory: Path, has_time_limits: bool = True) -> Findings:
    findings = Findings(has_time_limits)
    packets = check_safety(record, findings)
    check_access(record, packets, findings)
    check_service(record, [packet for packet in packets if packet.tunnel_index < len(record.tunnels)
                           and not uses_changing_route(packet)], findings)
    check_routes(record, packets, findings)
    check_api(record.calls, findings)
    secrets = [PSK_PREFIX, PSK_PREFIX.encode().hex()]
    secrets += [key[:16].hex() for tunnel in record.tunnels for child in tunnel.sas
                for key in (child.sa.inbound_key, child.sa.outbound_key)]
    for path in log_directory.rglob("*.log"):
        findings.increment_figure("searched_log_count")
        text = path.read_text(errors="replace").lower()
        if any(secret in text for secret in secrets):
            findings.add_violation("P6", f"{path} contains a key")
    for name, minimum in (MINIMUM_FIGURES | (MINIMUM_ROUTER_FIGURES if record.routers
                                             else {})).items():
        if not findings.figures.get(name):
            findings.add_violation("validity", f"{name} is 0")
        elif findings.figures[name] < minimum:
            findings.add_timing_violation("validity", f"{name} is below {minimum}")
    if record.error:
        findings.add_violation("validity", f"the run ended early: {record.error}")
    return findings


def report_findings(findings: Findings) -> int:
    """Return the exit status."""
    for name, value in sorted(findings.figures.items()):
        print(f"{name}: {value}")
    for promise, descriptions in sorted(findings.violations.items()):
        print(f"{promise}: {len(descriptions)} violations", *descriptions[:10], sep="\n  ")
    if findings.violations:
        return 1 if findings.violations.keys() <= HOST_DEPENDENT_CHECKS else SAFETY_EXIT_STATUS
    print("Every promise held.")
    return 0


def create_record(arguments: argparse.Namespace, open_site: Callable[
        [contextlib.ExitStack, Record], SiteAndFaults]) -> Record:
    print(f"seed={arguments.seed}", flush=True)
    record = Record()
    try:
        with contextlib.ExitStack() as resources:
            site, run_faults, run_rollbacks = open_site(resources, record)
            run = AuditRun(site, record, arguments.seed, arguments.shape)
            if not arguments.static_only:
                run.connect_routers_and_laptops()
            run.record_history(run_faults, run_rollbacks)
    except Exception:  # The partial record may explain it.
        record.error = traceback.format_exc()
    return record


def audit_local_cluster(arguments: argparse.Namespace) -> int:
    directory = Path(tempfile.mkdtemp(prefix="ipsecgw-audit-", dir=arguments.output_dir))

    def open_site(resources: contextlib.ExitStack, record: Record) -> SiteAndFaults:
        site = LocalSite(resources, directory / "cluster", arguments.cluster_arguments,
                         CLUSTER_SIZES[arguments.faults])
        make_injector = functools.partial(
            OutageInjector, site.cluster, site.topology.gateway,
            random.Random(f"faults {arguments.seed}"), episodes=record.episodes,
            has_time_limits=not arguments.untimed)
        if arguments.faults == "outages":
            return (site, lambda request_probes: make_injector(request_probes).run_outages(),
                    lambda request_probes, reconnect_devices: make_injector(
                        request_probes).run_rollbacks(reconnect_devices))
        return site, lambda request_probes: make_injector(request_probes).run_all_episodes(
            arguments.single_episodes, arguments.overlapping_episodes), None

    record = create_record(arguments, open_site)
    findings = check_record(record, directory / "cluster" / "logs", not arguments.untimed)
    if exit_status := report_findings(findings):
        (directory / "record.pickle").write_bytes(pickle.dumps(record))
        print(f"The record and the logs are in {directory}.")
    else:
        shutil.rmtree(directory)
    return exit_status


def record_deployment(arguments: argparse.Namespace) -> int:
    api = ApiAccess(arguments.endpoint.split(","), arguments.token_file, arguments.ca_file)
    record = create_record(arguments, lambda resources, _: (
        DeployedSite(resources, api, arguments.address, arguments.interface,
                     arguments.next_hop.split(",")),
        functools.partial(probe_periodically, arguments.duration), None))
    with arguments.record as file:
        pickle.dump(record, file)
    print(record.error or "The record is complete.")
    return 1 if record.error else 0


def check_deployment(arguments: argparse.Namespace) -> int:
    try:
        episodes = read_episodes(arguments.faults)
    except (OSError, ValueError) as error:
        sys.exit(f"--faults: {error}")
    record = pickle.load(arguments.record)
    record.episodes = episodes
    return report_findings(check_record(record, arguments.log_directory))


def parse_shape(text: str) -> Shape:
    packet_rate, run_length, max_size = map(int, text.split(","))
    if min(packet_rate, run_length) < 1 or not MIN_PACKET_SIZE <= max_size <= MAX_PACKET_SIZE:
        raise argparse.ArgumentTypeError(f"{text!r} needs a positive RATE and RUN_LENGTH, and a "
                                         f"MAX_SIZE from {MIN_PACKET_SIZE} to {MAX_PACKET_SIZE}")
    return Shape(packet_rate, run_length=run_length, max_size=max_size)


def parse_arguments() -> argparse.Namespace:
    workload = argparse.ArgumentParser(add_help=False)
    workload.add_argument("--seed", type=int, default=random.randrange(2**32),
                          help="decides the traffic shapes, lifetimes and faults (default: random)")
    workload.add_argument("--shape", type=parse_shape, action="append", default=[],
                          metavar="RATE,RUN_LENGTH,MAX_SIZE",
                          help="adds a tunnel with RATE packets/s each way; may be repeated")
    workload.add_argument("--static-only", action="store_true",
                          help="omit the BGP routers and the laptops that stay signed in")
    parser = argparse.ArgumentParser(prog="audit", description=__doc__)
    commands = parser.add_subparsers(required=True, metavar="COMMAND")

    local = commands.add_parser("local", parents=[workload], help="start and audit a cluster")
    local.set_defaults(run_command=audit_local_cluster)
    local.add_argument("--faults", choices=CLUSTER_SIZES, default="processes",
                       help="`outages` are those of the store, the controllers and a zone, and "
                            "rollbacks of the store (default: %(default)s)")
    local.add_argument("--overlapping-episodes", type=int, default=4,
                       help="episodes of 3 to 7 overlapping faults (default: %(default)s)")
    local.add_argument("--single-episodes", type=int, default=SINGLE_FAULT_COUNT, metavar="COUNT",
                       choices=range(SINGLE_FAULT_COUNT + 1),
                       help="episodes of one fault (default: all %(default)s)")
    local.add_argument("--untimed", action="store_true",
                       help="check safety, loss and order, but no limit on a duration or a rate")
    local.add_argument("--output-dir", type=lambda text: Path(text).resolve(),
                       help="gets the record and the logs of a failed run (default: TMPDIR)")
    local.add_argument("cluster_arguments", nargs="*", help="after --, options of `cluster up`")

    record = commands.add_parser("record", parents=[workload],
                                 help="record a deployed cluster that has no tenants")
    record.set_defaults(run_command=record_deployment)
    record.add_argument("record", type=argparse.FileType("wb"))
    record.add_argument("--endpoint", required=True, help="each controller's API, with commas")
    record.add_argument("--token-file", type=Path, required=True)
    record.add_argument("--ca-file", type=Path, required=True)
    record.add_argument("--next-hop", required=True,
                        help="each front end's metrics_endpoint, with commas")
    record.add_argument("--address", required=True, help="this machine's IPv4 address")
    record.add_argument("--interface", required=True, help="the interface that has --address")
    record.add_argument("--duration", type=float, required=True, help="seconds for the faults")

    check = commands.add_parser("check", help="check the file that `record` wrote")
    check.set_defaults(run_command=check_deployment)
    check.add_argument("record", type=argparse.FileType("rb"))
    check.add_argument("--faults", type=Path, required=True,
                       help="a file with one line for each: START REPAIR single|severe DESCRIPTION")
    check.add_argument("--log-directory", type=Path, required=True,
                       help="has the *.log files of the cluster's processes")
    return parser.parse_args()


def main() -> int:
    arguments = parse_arguments()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    gc.disable()  # A collection of the whole record would pause the traffic.
    sys.setswitchinterval(0.001)
    return int(arguments.run_command(arguments))


if __name__ == "__main__":
    sys.exit(main())
