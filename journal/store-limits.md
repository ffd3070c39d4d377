# The limits of etcd and the kernel

The code was compared with the source of etcd 3.4.23, `sendmmsg(2)`, `socket(7)` and the kernel's `udp_send_skb`. All findings came
from reading. Their tests use virtual time, and no real store was loaded with large records.

| Behavior | Result |
|---|---|
| Outer and nested operations share the limit of 128; a request has at most 1.5 MiB | Agrees: 64 + 64, and 1 MB |
| All comparisons of nested transactions precede any write | Agrees: a batch has only independent transactions |
| The transaction that exceeds the quota is applied, but returns an error | Agrees: outcomes come from the watch |
| The quota counts only top-level puts | Every batch has one, so a full store refuses all of them |
| A watcher that lags gets up to 1,000 revisions in one response, of any size | **Fixed**, see below |
| A range is limited only by its key count | **Fixed**: backups and rotations shrink a failed page, as snapshots did |
| Periodic compaction keeps up to twice the retention | **Fixed**, see below |
| `sendmmsg` loses the error after a partial send | Agrees: the sender continues at the failed message |
| GSO fails with `EINVAL`, `EMSGSIZE` or `EIO`, by version and cause | Agrees: each falls back to single datagrams |
| `rmem_max` caps `SO_RCVBUF` | **Fixed**: links ask for 64 MiB, and the package allowed 16 |

## Slow watch responses

A stream that was silent for 250 ms was replaced, so a response that took longer never arrived. etcd's `fragment` option was rejected:
it recomputes a fragment's size after each event, which is quadratic for the usual small records. A plain backoff would grow during an
outage and delay the recovery. The timeout now doubles only if a read shows that the store is ahead, and only from the fourth stream.

## One tenant's history

A small `PATCH` rewrites its whole record. At the bound of 1 MB, 50 requests a second on three controllers would add 18 GB in two minutes,
above the quota of 8 GiB. The record's size now counts toward the request rate, which leaves 0.3 GB. A limit in the scheduler was rejected,
because it stores its refusals, so a retry with the same idempotency key could never succeed.

Devices cause writes too. What a tenant's sessions exceed 16 KiB by is paced at 1 MB/s on each controller.

## A full store

It answers reads, so controllers kept answering reports of a peer's new address, which they could not verify. They no longer do, and
nodes suspend the limit on that address, as in any outage of the store.
