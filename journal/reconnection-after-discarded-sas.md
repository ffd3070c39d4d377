# Devices after a restore or repair that discards every SA

## Problem

A strongSwan with the generated configuration was down for 176 s after a restore of 0.6 s: 10 s until its liveness check, and 165 s of retransmissions. It ignores the unprotected
INVALID_IKE_SPI, as RFC 7296 (2.4) requires. Meanwhile the cluster was ready, no alert fired, and the tunnel's events told the tenant to check the device's settings.

## Options

| Option | Verdict |
|---|---|
| Shorter retransmissions in the generated configuration | They are a setting of the daemon, not of `swanctl.conf`, and would drop tunnels in outages that the gateway survives |
| Quick crash detection (RFC 6290) | The tested devices do not implement it |
| Keep the IKE SAs, and send a protected DELETE | Backups would hold session keys, and message IDs and keys are stale after any later exchange |
| Record each device's address, and initiate with INITIAL_CONTACT | Chosen. It reuses the initiator of `peer_address`, with its rate limit for each destination network |

The handshake starts on the port that the device used, because a NAT forwards no other. The address is exempt from the rules for `peer_address`, since it has completed a handshake and no tenant chose it.
The two rules about credentials stay, because the address may since have passed to another tenant's device: no initiation with the built-in certificate to an unverified address, or with a key that another tenant has had.

The same record tells which tunnels were up, which readiness and the metric need. A count of all tunnels that are down would include those that never connected. It expires after 5 minutes,
so that a device that has been gone since the backup does not keep the cluster unready.

A controller that detects a rollback ends the generation in one transaction, which has no room for a record for each tunnel. It therefore leaves the sessions and marks them as discarded
in the cluster record. The controllers replace them before they start.

## Result

Unoptimized build on a loaded machine, with `store restore --replace` on a local cluster:

| Device | Outage |
|---|---|
| strongSwan, ten pings a second, three runs | 3.5, 2.9 and 3.4 s |
| Libreswan and OpenIKED with raw ESP, one run, until the first reply that was polled for | At most 5.6 and 6.7 s |

## A repair that keeps the SAs

A majority of old disks can list SAs that devices have deleted. The repair writes one record, and each shard sends a liveness check on every IKE SA that was stored before it.
That record is gone since [sessions are committed on nodes](session-record.md): any stored session may be outdated, and its owner corrects it.
