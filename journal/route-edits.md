# Route changes in large networks

## Problem

A network is one record. Each `add-route` wrote all of it, every controller parsed it and derived its selectors, and every front end rebuilt its arrays.
The rate of a client that adds one route after another fell from 156 a second at 100 routes to 17 at 10,000.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| One record for each route | Six consumers need incremental forms. The summary of selectors and the front ends' sorted arrays have none, so each would still do work for all routes |
| Acknowledge before the write | A takeover would lose acknowledged changes |
| Store the changes in a small record of edits, and merge that every 0.5 s | A request costs the same at any size. The work for all routes remains, but at most twice a second |

The first change after a pause is written whole, so a single change reaches the data plane as fast as before. Networks under 256 routes always are.
Reads, dry runs and restores apply the edits, so they show every acknowledged change, and an entity tag is the same before and after the merge.

While a network has edits, a conditional request carries a hash of the edited network instead of a revision. With the revision of the edits, a merge
between the API's read and the scheduler's check gave 412 although nothing had changed for the client. The hash needs no state, so it also holds across a takeover.

## Measurements

One client added 50 routes one at a time, and removed them in one request, for 4 s. The cluster had four nodes, three controllers, two front ends and no tunnel.
The two sizes ran alternately three times, at a load average of 100 to 190. CPU time is that of all processes, including their idle work.

| | 100 routes | 9,900 routes |
|---|---|---|
| Changes a second, before | 97, 101, 82 | 17, 20, 18 |
| Changes a second, after | 101, 80, 102 | 104, 95, 108 |
| CPU ms for each, before | 19, 18, 17 | 144, 126, 114 |
| CPU ms for each, after | 20, 21, 18 | 18, 18, 17 |
