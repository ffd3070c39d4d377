# Fuzzing and ThreadSanitizer

## Which build

A separate preset with `-O1`, ASan, UBSan and coverage was tried first. Single files took over a minute of CPU time to
compile, so the fuzzers share the `-O0` build of the unit tests. That costs executions, most in the targets that start whole
sessions or nodes, which run about ten inputs a second. Seeds come from the production encoders at startup, so no binary
corpus can go stale in the repository.

One run of 10 minutes found nothing. It was on an overloaded 32-core machine, where each fuzzer had a fraction of a core.

| Fuzzer | Executions |
|---|---|
| `ike_message` | 996,757 |
| `ike_session` | 40,916 |
| `ike_state` | 3,487,029 |
| `ike_identity` | 349,509 |
| `esp` | 8,688,916 |
| `tenant_packet` | 16,069,056 |
| `link` | 1,234,149 |
| `ledger` | 622,368 |
| `worker` | 9,229 |
| `api_request` | 103,776 |
| `record_key` | 64,651,891 |
| `scalar` | 594,926 |
| `document` | 1,143,792 |
| `scenario` | 430,781 |

## Bugs found

| Fuzzer | Bug | Fix |
|---|---|---|
| `document` | YAML that is not UTF-8 was accepted, and writing it as JSON threw an exception. | The reader refuses it and names the line. |
| `ike_state` | A stored state with an unknown algorithm, as after a downgrade, aborted the process. | Restoring returns an error. |
| `ike_state` | An address of the wrong size aborted the process. Transfer messages shared the code. | Both are refused as malformed. |
| `record_key` | Noticed while writing its property: `007` and `7` were one key, against the header's contract. | Only the canonical form is accepted. |
| ThreadSanitizer | Two modules each defined `ipsecgw::TenantUsage`, so an unoptimized node ran the wrong constructor and overwrote the heap. | One is renamed. A scan of all type names found one more pair, in test code. |

## False alarms

- `ike_session` reported an endless exchange. The test host failed over before every message, and a failover retransmits
  at once, so a dropped response repeated in zero time. Failover is now an operation of the input.
- `ike_state` first also ran a step on the restored state. Stored state is authenticated, and its key sizes and times are
  trusted, so the target now checks only restoring and serializing.
- ThreadSanitizer made over 2,000 reports in the first run. With gRPC, the libraries under it and its completion threads
  suppressed, none was left. An unguarded counter, added to the event loop's `post_task` as a check, was still reported.
