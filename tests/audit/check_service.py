"""Checks P3, P4 and P5. All traffic of the audit is within its tunnel's commitment."""

import bisect
import collections
import itertools

from audit.check_safety import Packet
from audit.record import (DIRECTION_NAMES, OUTAGE_LIMIT_SECONDS, Episode, Findings, Record,
                          TunnelRecord)

# A packet that takes longer is late, and one sent this long before a fault may be inside.
MAX_TRANSIT_SECONDS = 0.25
MAX_LOSS_RATIO = 0.001
COMMITMENT_RUN_LENGTH = 10_000
MOVE_MARGIN_SECONDS = 1.0
BIN_SECONDS, MIN_BIN_PACKET_COUNT, MIN_THROUGHPUT_RATIO = 0.5, 300, 0.9


def _is_lost_or_late(packet: Packet) -> bool:
    return (packet.arrival_time is None
            or packet.arrival_time > packet.send_time + MAX_TRANSIT_SECONDS)


def select_packets(packets: list[Packet], start_time: float, end_time: float) -> list[Packet]:
    start, end = (bisect.bisect(packets, time, key=lambda packet: packet.send_time)
                  for time in (start_time, end_time))
    return packets[start:end]


def _describe_losses(tunnel: TunnelRecord, packets: list[Packet]) -> str:
    lost = [packet for packet in packets if packet.arrival_time is None]
    examples = ", ".join(
        f"{packet.send_time:.3f} {DIRECTION_NAMES[packet.direction]}"
        + " (rejected)" * packet.has_left_gateway for packet in lost[:3] + lost[-1:])
    return f"{tunnel.name} lost {len(lost)} of {len(packets)} packets, sent at {examples}"


def _find_resumption_time(packets: list[Packet]) -> float:
    """Unlike the end of an outage, ignore a late packet once a later one of its flow arrives."""
    end_time = 0.0
    next_arrival_times: dict[tuple[int, int], float] = {}
    for packet in reversed(packets):
        time = packet.send_time
        if packet.arrival_time is not None:
            flow = packet.tunnel_index, packet.direction
            time = min(packet.arrival_time, next_arrival_times.get(flow, float("inf")))
            next_arrival_times[flow] = time
        if _is_lost_or_late(packet):
            end_time = max(end_time, time)
    return end_time


def _check_outage(episode: Episode, packets: list[Packet], findings: Findings) -> float:
    """Return the time until which episode explains losses."""
    if not episode.is_tolerated:
        return episode.recovery_time
    observed = select_packets(packets, episode.start_time - MAX_TRANSIT_SECONDS,
                              episode.repair_time)
    end_time = max([episode.start_time, *(packet.arrival_time or packet.send_time
                                          for packet in observed if _is_lost_or_late(packet))])
    findings.figures[f"resumption_seconds ({episode.description})"] = round(
        max(0, _find_resumption_time(observed) - episode.start_time), 3)
    outage = end_time - episode.start_time
    findings.figures[f"outage_seconds ({episode.description})"] = round(outage, 3)
    if outage >= OUTAGE_LIMIT_SECONDS:
        findings.add_timing_violation("P3", f"outage of {outage:.3f} s: {episode.description}")
    return end_time


def _check_negotiations(record: Record, tunnel: TunnelRecord, findings: Findings) -> None:
    for initiator, count in tunnel.ike_rekey_counts.items():
        findings.increment_figure(f"{initiator}_ike_rekey_count", count)
    failures = list(tunnel.ike_failures)
    for old, new in itertools.pairwise(tunnel.sas):
        findings.increment_figure(f"{'gateway' if new.is_from_gateway else 'peer'}_rekey_count")
        age = new.creation_time - old.creation_time
        if new.is_from_gateway and age < tunnel.gateway_lifetime / 2:
            failures.append((new.creation_time, f"a child SA was replaced after {age:.3f} s"))
    for time, description in failures:
        if not record.exceeds_tolerance_at(time):
            findings.add_violation("P3", f"{tunnel.name} at {time:.3f}: {description}")


def _check_move(tunnel: TunnelRecord, packets: list[Packet], findings: Findings) -> None:
    findings.increment_figure("checked_move_count")
    if sum(packet.arrival_time is None for packet in packets) >= MAX_LOSS_RATIO * len(packets):
        findings.add_violation("P4", _describe_losses(tunnel, packets))


def _compute_throughput(offered_packets: list[Packet], arrived_byte_count: int) -> float:
    """Delay costs a bin at most its share of the bin, however large a burst crosses its end."""
    byte_count = sum(len(packet.data) for packet in offered_packets)
    deliveries = [(len(packet.data), packet.arrival_time - packet.send_time)
                  for packet in offered_packets if packet.arrival_time is not None]
    max_delay = max((delay for _, delay in deliveries), default=0)
    return max(arrived_byte_count / byte_count,
               sum(size for size, _ in deliveries) / byte_count - max_delay / BIN_SECONDS)


def _check_throughput(tunnel: TunnelRecord, packets: list[Packet], move_bins: set[int],
                      findings: Findings) -> None:
    offered_packets = collections.defaultdict(list)
    arrived_bytes: collections.Counter[int] = collections.Counter()
    for packet in packets:
        offered_packets[int(packet.send_time / BIN_SECONDS)].append(packet)
        if packet.arrival_time is not None:
            arrived_bytes[int(packet.arrival_time / BIN_SECONDS)] += len(packet.data)
    ratios = [(_compute_throughput(offered_packets[index], arrived_bytes[index]),
               index * BIN_SECONDS)
              for index in move_bins if len(offered_packets[index]) >= MIN_BIN_PACKET_COUNT]
    findings.increment_figure("checked_move_bin_count", len(ratios))
    for ratio, time in ratios:
        if ratio < MIN_THROUGHPUT_RATIO:
            findings.add_timing_violation(
                "P4", f"{tunnel.name} had {ratio:.1%} throughput at {time:.1f}")


def _check_commitment(tunnel: TunnelRecord, packets: list[Packet], findings: Findings) -> None:
    positions = [index for index, packet in enumerate(packets) if packet.arrival_time is None]
    findings.increment_figure("unexplained_loss_count", len(positions))
    max_loss_count = max((bisect.bisect_left(positions, position + COMMITMENT_RUN_LENGTH) - index
                          for index, position in enumerate(positions)), default=0)
    if max_loss_count > MAX_LOSS_RATIO * min(len(packets), COMMITMENT_RUN_LENGTH):
        findings.add_violation("P5", _describe_losses(tunnel, packets))


def check_service(record: Record, packets: list[Packet], findings: Findings) -> None:
    packets_by_tunnel = collections.defaultdict(list)  # Those outside outages.
    outage_ends = [_check_outage(episode, packets, findings) for episode in record.episodes]
    outage_starts = [episode.start_time - MAX_TRANSIT_SECONDS for episode in record.episodes]
    for start_time, end_time in zip([0.0, *outage_ends], [*outage_starts, float("inf")]):
        for packet in select_packets(packets, start_time, end_time):
            packets_by_tunnel[packet.tunnel_index].append(packet)

    for index, tunnel in enumerate(record.tunnels):
        _check_negotiations(record, tunnel, findings)
        _check_commitment(tunnel, packets_by_tunnel[index], findings)
        move_bins: set[int] = set()
        for move in (move for move in record.moves
                     if move.tunnel_index in (index, tunnel.transit_index)):
            if window := select_packets(packets_by_tunnel[index],
                                        move.start_time - MOVE_MARGIN_SECONDS,
                                        move.end_time + MOVE_MARGIN_SECONDS):
                _check_move(tunnel, window, findings)
                move_bins.update(int(packet.send_time / BIN_SECONDS) for packet in window)
        _check_throughput(tunnel, packets_by_tunnel[index], move_bins, findings)
