"""Checks that BGP sessions survive faults, and that packets follow the announced routes."""

import socket

from audit.check_safety import Packet
from audit.check_service import MAX_TRANSIT_SECONDS, select_packets
from audit.record import CHANGING_HOST, Episode, Findings, Record, RouteChange, RouterRecord
from harness.cluster import CLOUD_PREFIX

ROUTE_CHANGE_LIMIT_SECONDS = 1.0
_CHANGING_ADDRESS = socket.inet_aton(CHANGING_HOST)


def uses_changing_route(packet: Packet) -> bool:
    return _CHANGING_ADDRESS in (packet.data[12:16], packet.data[16:20])


def _list_episodes(episodes: list[Episode], start_time: float, end_time: float) -> list[Episode]:
    """Return those that start or are repaired in the interval. Both may delay BGP messages."""
    return [episode for episode in episodes
            if any(first_time < end_time and start_time < last_time for first_time, last_time in (
                (episode.start_time - MAX_TRANSIT_SECONDS, episode.repair_time),
                (episode.repair_time + episode.repair_delay, episode.recovery_time)))]


def _check_change(record: Record, name: str, change: RouteChange, next_time: float,
                  packets: list[Packet], findings: Findings) -> None:
    """A fault may delay a change, and lose packets. A later one must not undo a withdrawal."""
    description = (f"{name}: the {'announcement' if change.is_announced else 'withdrawal'} at "
                   f"{change.send_time:.3f}")
    deadline = change.send_time + ROUTE_CHANGE_LIMIT_SECONDS
    if episodes := _list_episodes(record.episodes, change.send_time, deadline):
        deadline = change.acknowledgement_time + ROUTE_CHANGE_LIMIT_SECONDS
        episodes = _list_episodes(record.episodes, change.acknowledgement_time, deadline)
        deadline = max([deadline, *(episode.recovery_time + ROUTE_CHANGE_LIMIT_SECONDS
                                    for episode in episodes)])
    packets = [packet for packet in select_packets(packets, deadline,
                                                   next_time - MAX_TRANSIT_SECONDS)
               if not change.is_announced
               or not _list_episodes(record.episodes, packet.send_time, packet.send_time)]
    findings.increment_figure("checked_route_change_count", bool(packets))
    if times := [packet.send_time for packet in packets
                 if packet.has_left_gateway != change.is_announced]:
        findings.add_timing_violation("route change", f"{description} did not apply to {len(times)}"
                                      f" packets from {times[0]:.3f} to {times[-1]:.3f}")


def _check_router(record: Record, router: RouterRecord, packets: list[Packet],
                  findings: Findings) -> None:
    name = record.tunnels[router.tunnel_index].name
    for time, description in router.resets:
        if not record.exceeds_tolerance_at(time):
            findings.add_violation("P3", f"{name} lost its BGP session at {time:.3f}: "
                                         f"{description}")
    if router.advertised_prefixes != {CLOUD_PREFIX} or router.withdrawn_prefixes:
        findings.add_violation("BGP", f"{name} learned {router.advertised_prefixes} and lost "
                                      f"{router.withdrawn_prefixes}, expected only {CLOUD_PREFIX}")
    next_times = [change.send_time for change in router.changes[1:]]
    for change, next_time in zip(router.changes, next_times):
        _check_change(record, name, change, next_time, packets, findings)


def check_routes(record: Record, packets: list[Packet], findings: Findings) -> None:
    """packets must be in the order of sending."""
    packets = list(filter(uses_changing_route, packets))
    for router in record.routers:
        _check_router(record, router, [packet for packet in packets
                                       if packet.tunnel_index == router.tunnel_index], findings)
