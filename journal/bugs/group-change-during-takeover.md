# A change of the front-end group was missed during a takeover

**Found by** an independent model tester of the core, in release 0.3.0.

## How it showed

A network changed its group while a controller took over its shards. Some tunnels stayed `up` and carried nothing.

## Cause

Only the controller's memory knew through which group the SAs had been made. A successor assumed the current one.

## Fix

The session's record stores the group, and changes it only in the step that deletes the SAs. A record of release 0.3.0 gains the field with its next write.

## Tests

`TunnelSessionTest.SuccessorDeletesTheSasOfTheFormerGroup`. The older test of liveness checks through the former group now starts from a record without the field.
