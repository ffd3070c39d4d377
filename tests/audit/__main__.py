"""Records a cluster under faults, and checks the record against each promise. Requires root."""

import argparse
import contextlib
import gc
import pickle
import random
import shutil
import signal
import sys
import tempfile
import traceback
from pathlib import Path

from audit.check_access import check_access
from audit.check_api import check_api
from audit.check_safety import check_safety
from audit.check_service import check_service
from audit.record import Findings, Record
from audit.run import PSK_PREFIX, AuditRun

# A run that exercised less proves too little.
MINIMUM_FIGURES = {
    "delivered_packet_count": 100_000, "replayed_packet_count": 10_000, "peer_rekey_count": 100,
    "gateway_rekey_count": 100, "checked_move_count": 100, "checked_move_bin_count": 10,
    "acknowledged_change_count": 300, "refused_change_count": 100, "read_count": 500,
    "user_revocation_count": 10, "user_deletion_count": 10, "certificate_revocation_count": 10,
    "prefix_removal_count": 10, "reused_lease_count": 30, "token_use_count": 200,
    "shared_prefix_packet_count": 1_000}


def check_record(record: Record, log_directory: Path) -> Findings:
    findings = Findings()
    packets = check_safety(record, findings)
    check_access(record, packets, findings)
    check_service(record, [packet for packet in packets
                           if packet.tunnel_index < len(record.tunnels)], findings)
    check_api(record.calls, findings)
    secrets = [PSK_PREFIX, PSK_PREFIX.encode().hex()]
    secrets += [key[:16].hex() for tunnel in record.tunnels for child in tunnel.sas
                for key in (child.sa.inbound_key, child.sa.outbound_key)]
    for path in log_directory.glob("*.log"):
        text = path.read_text(errors="replace").lower()
        if any(secret in text for secret in secrets):
            findings.add_violation("P6", f"{path} contains a key")
    for name, minimum in MINIMUM_FIGURES.items():
        if findings.figures.get(name, 0) < minimum:
            findings.add_violation("validity", f"{name} is below {minimum}")
    return findings


def main() -> int:
    parser = argparse.ArgumentParser(prog="audit", description=__doc__)
    parser.add_argument("--seed", type=int, default=random.randrange(2**32),
                        help="decides the traffic shapes, lifetimes and faults (default: random)")
    parser.add_argument("--overlapping-episodes", type=int, default=4,
                        help="episodes of 3 to 7 overlapping faults (default: %(default)s)")
    parser.add_argument("cluster_arguments", nargs="*", help="after --, options of `cluster up`")
    arguments = parser.parse_args()
    directory = Path(tempfile.mkdtemp(prefix="ipsecgw-audit-"))
    print(f"seed={arguments.seed}", flush=True)
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    gc.disable()  # A collection of the whole record would pause the traffic.
    sys.setswitchinterval(0.001)

    record, error = Record(), None
    try:
        with contextlib.ExitStack() as resources:
            AuditRun(directory, resources, record, arguments.seed,
                     arguments.cluster_arguments).record_history(arguments.overlapping_episodes)
    except Exception:  # The partial record may explain it.
        error = traceback.format_exc()
    findings = check_record(record, directory / "cluster" / "logs")
    if error:
        findings.add_violation("validity", f"the run ended early: {error}")

    for name, value in sorted(findings.figures.items()):
        print(f"{name}: {value}")
    for promise, descriptions in sorted(findings.violations.items()):
        print(f"{promise}: {len(descriptions)} violations", *descriptions[:10], sep="\n  ")
    if not findings.violations:
        shutil.rmtree(directory)
        print("Every promise held.")
        return 0
    with (directory / "record.pickle").open("wb") as file:
        pickle.dump(record, file)
    print(f"The record and the logs are in {directory}.")
    return 1


if __name__ == "__main__":
    sys.exit(main())
