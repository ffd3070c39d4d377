"""Checks that leases are exclusive, that revocations apply, and that tokens stay in a tenant."""

import collections
import itertools

from audit.check_safety import Packet
from audit.record import Episode, Findings, Grant, Record, TokenUse

REVOCATION_LIMIT_SECONDS = 1.0
UNTIMED_GRACE_SECONDS = 5.0  # A device is probed for about 9 s after its revocation.


def _check_revocation(grant: Grant, last_use_time: float, episodes: list[Episode],
                      findings: Findings) -> None:
    """A fault may delay a revocation, because tunnels keep forwarding without controllers."""
    deadline, figure = grant.revocation_end_time + REVOCATION_LIMIT_SECONDS, "no fault"
    for episode in episodes:
        if episode.start_time < deadline and grant.revocation_end_time < episode.recovery_time:
            deadline, figure = episode.recovery_time + REVOCATION_LIMIT_SECONDS, "during faults"
    name = f"max_revocation_seconds ({figure})"
    delay = round(last_use_time - grant.revocation_end_time, 3)
    findings.figures[name] = max(findings.figures.get(name, 0), delay)
    findings.increment_figure(f"{grant.kind.replace(' ', '_')}_count", last_use_time > 0)
    description = f"{grant.kind} of {grant.tunnel.name} at {grant.revocation_end_time:.3f}"
    if last_use_time > deadline + (0 if findings.has_time_limits else UNTIMED_GRACE_SECONDS):
        findings.add_violation("revocation", f"a packet passed {delay} s after the {description}")
    if grant.has_reconnected:
        findings.add_violation("revocation", f"a sign-in succeeded after the {description}")


def _check_token_use(use: TokenUse, findings: Findings) -> None:
    findings.increment_figure("token_use_count")
    is_cross_tenant = use.path.startswith("/v1/tenants/") and use.path.split("/")[3] != use.tenant
    if use.listed_tenants - {use.tenant} or (is_cross_tenant and use.status < 300):
        findings.add_violation("P6", f"{use} reached another tenant")
    elif use.status != (401 if use.is_revoked else 404 if is_cross_tenant else 200):
        findings.add_violation("revocation" if use.is_revoked else "API",
                               f"unexpected status of {use}")


def check_access(record: Record, packets: list[Packet], findings: Findings) -> None:
    """packets must be in the order of sending."""
    last_use_times = {packet.carrier_index: packet.send_time for packet in packets}
    leases = collections.defaultdict(list)
    for index, grant in enumerate(record.grants, start=len(record.tunnels)):
        last_use_time = last_use_times.get(index, 0)
        _check_revocation(grant, last_use_time, record.episodes, findings)
        start_time = grant.tunnel.sas[0].creation_time
        # Faults beyond P3 may end a session, and so its lease.
        end_time = min([grant.revocation_start_time, *(
            episode.start_time for episode in record.episodes
            if not episode.is_tolerated and start_time < episode.recovery_time)])
        leases[grant.tunnel.shared_prefix].append((start_time, max(end_time, last_use_time)))
    for address, periods in leases.items():
        for (_, end_time), (start_time, _) in itertools.pairwise(sorted(periods)):
            findings.increment_figure("reused_lease_count")
            if start_time < end_time:
                findings.add_violation("lease", f"{address} had two holders at {start_time:.3f}")
    for use in record.token_uses:
        _check_token_use(use, findings)
