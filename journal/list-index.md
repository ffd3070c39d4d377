# The index of tunnel lists

## Problem

A filtered list visited every name, looked its record up by name again, and built the filter's field as JSON. With 150,000 tunnels and 250,000 sessions,
a page took 0.2 to 0.6 s of CPU time. Even the first unfiltered page took 0.11 to 0.15 s, because it passed over one tenant's 100,000 sessions.
A profile showed 80% of that in the two trees of names and in the first cache miss of each record.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| An ordered set of names for each value of each filter | A page costs only its items. But `state` also depends on the node, so a node's silence would move thousands of entries. Each placement costs several tree updates on every controller, and `search` and `count` still scan |
| An index that the first list builds | It saves memory on controllers that serve no lists, but the first page is the slowest |
| Names in B-trees, and a row of 24 bytes for each tunnel index | A scan reads no record. A placement or session changes one row in place |

The rows hold keys, not values: tunnels with equal keys have equal values of a field. A step evaluates the API's own getter for the first tunnel of each key,
and remembers the result. So no rule of `state` or `node` exists twice. A filter without a key reads the record, as before.

## Measurements

CPU ms for one page in `api_benchmark`, as the mean of three requests. Each version ran once, on a machine with a load average of 50 to 100. A full page of tunnels is 1.5 to 1.7 MB of JSON.

| Request | Before | After |
|---|---|---|
| First page of tunnels | 151 | 30 |
| Tunnels by `state`, with no match | 591 | 20 |
| Tunnels by `state`, with `count` | 607 | 50 |
| Tunnels by `node` | 382 | 88 |
| Tunnels by `peer_id`; `network`; `search` | 533; 368; 208 | 15; 52; 8 |
| Sessions by `user`; `coverage` | 538; 588 | 25; 26 |
| A late page of sessions, with `count` | 447 | 29 |
| Users by `search`; with `count` | 62; 87 | 66; 56 |

A page is still a scan, of about 0.1 µs for each name. Users have no index, because their scan reads no record.
