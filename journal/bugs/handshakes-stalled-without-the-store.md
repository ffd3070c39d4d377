# Handshakes stalled without the store

**Found by** a review, and reproduced by an independent test.

## A device's fourth restart got no answer for 2 minutes

**Cause.** INITIAL_CONTACT counts only in a handshake that began after the tunnel's last one, and the store's revision gave that order. It stands still in an outage, so each restart left an IKE SA behind, up to the limit of three.

**Fix.** The session's `handshake_revision` now grows with every handshake. The controller that answers IKE_SA_INIT knows whether its mirror had the present value by then, and tells the shard if so.

**Rejected.** The lifetime clock. Its error of one round trip could let an abandoned handshake delete a working IKE SA, and the mirror's order has no such error.

## A handshake in the outage's first second was never answered

**Cause.** It still got a [backup](../handshake-backups.md), and so needed a claim in the store, with no deadline.

**Fix.** After 0.5 s without the claim, the origin asks the backup to release every handshake up to this one's number. The backup remembers that number, takes none of them over, and answers with the highest number that it has taken over. Above that, the origin is the only holder and needs no claim.
Both numbers outlast the copies, so a late copy changes nothing.

**Still open.** If the backup fails together with the store, the handshake waits until the store returns or the device starts again. The origin cannot tell a dead backup from one that is cut off, reaches the store, and has given the keys to another tunnel.
A timeout alone would therefore be unsafe, and an error response would make the device give up.

**Cost.** 16 bytes for each session on each controller, and two new control messages. While the store is slow, handshakes in progress lose their backups.

**Tests.** `StoreOutageHandshakeTest` with the store running, just failed and failed. `TwoHoldersTest.BackupThatHasReleasedAHandshakeDoesNotTakeItOver` and `BackupThatHasTakenAHandshakeOverDoesNotReleaseIt` guard the keys.
