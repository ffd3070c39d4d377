# A warm second scheduler

## Problem

A new scheduler copied every tunnel, user and reservation from its mirror before it decided anything. With 400,000 tunnels and 250,000 users that took 16.7 s of CPU time
in `scheduler_benchmark`. Its first task also scanned whole tables for 0.28 s, which is about as long as the other controllers wait before they take the lease.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Make the load faster | It needs a factor of ten, and the time is cache misses in a dozen indexes |
| Load each tenant at its first request | Capacity depends on all tunnels, and one tenant has a third of them |
| A model on every controller | Every controller pays its memory and its CPU time |
| The next holder of the lease keeps a model that follows its mirror | Rendezvous hashing already names that controller, so it needs no message |

## Design

Loading and following are one mechanism. A record that changes is unloaded at once, and loaded again within 100 ms. The model is therefore always a subset of the mirror,
so two records never hold one name, prefix or address, however many revisions an update covers. A takeover finishes the pending records, and stops following.
A controller that was not the standby does the same from the start. A seeded test compares a followed model with a loaded one.

A controller that has just started may outrank the standby. If the scheduler dies before it has loaded, the takeover is as slow as the rest of that load.

The scans of the first task are gone: the mirror counts the references to each node, the scheduler shares its controller's index of responses, and the search for
disconnected sessions runs behind the first requests. A model is also freed in short tasks.

## Measurements

One run of `scheduler_benchmark` for each version. The CPU time from the lease to the first change fell from 16.7 s to 1.3 s, and the longest task from 281 ms to 9 ms.
What remains of the 1.3 s was not profiled. It includes the work of the store and of the other mirrors.

On a real cluster whose threads got a third of a core, the lease passed on twice within a second. The third holder was no standby, and both deposed controllers freed their models.
So the standby covers one takeover, not a series.
