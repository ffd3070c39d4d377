# Rotating the master key and the certificates

## Problem

The master key encrypted every stored secret, and also derived the key of the nodes' ledger traffic. A rotation had to change
both under load, and a mistake in the order of its steps must not make a pre-shared key unreadable.

## Master key

Only the chosen design was built.

| Option | Why not |
|---|---|
| A data key in the store, wrapped by the master key | Existing stores are encrypted with the master key itself. Wrapping it would leave the old key able to read everything. |
| The file's first key encrypts, as in Kubernetes | It needs three rounds of restarts, and nothing stops a controller from writing under a key that another lacks. |
| Each record's owner encrypts it again | The scheduler, every shard and each later kind of record would need code for it. |
| **The store names the current key, and a command rewrites records by compare-and-swap** | |

The scheduler writes its records from its own copy, without a condition, so it can put an old ciphertext back after the
command has finished. The cluster record therefore keeps each retired key, encrypted under the current one. Removing an old key
from the file is then always safe, and a second run of the command finds the stragglers.

Controllers first were to list their keys in their leases. But one controller writes a lease for another, so each now writes a
key of its own in the store, and the command compares those with the holders of the leases.

The first run under load lost 579 packets, and the second evicted three healthy nodes. The first guess was that some nodes had
not received the new key. They had: a receiver that switched before a sender cached that sender's old channel key again, and
then never tried another. A failed tag now falls through to every accepted key.

## Certificates

`cluster generate` discarded the authorities' keys, so that nobody could steal them. The price was that no certificate could
be renewed, and no controller could get a new address. The keys now stay in `credentials/`, beside the master key, which is
worth more. Replacing the authorities takes three rounds of restarts. Cross-signing would save one, but needs the old keys, which
earlier deployments lack. Three rounds over 13 processes lost none of 359,606 packets.

## What the procedures found

- A front end exited at once on SIGTERM, which cost about 1,400 of 86,000 packets over two restarts behind a load balancer. It
  now fails its health checks first and keeps forwarding, and a restart loses none.
- A new controller that became the scheduler removed every front end whose file did not list it yet. Controllers sought a relay
  only for members that they sent to, and the scheduler sends nothing to front ends.
- Under a real systemd, in a container, the unit for further front ends lacked its capabilities, because systemd ignores a
  drop-in directory that is a symbolic link. `systemd-analyze` had passed it. The container does not allow BPF, so the drop-in
  for AF_XDP is untested.
