# Two laptops of one user evicted each other over an address

**Found by** an independent model tester of devices and clients, in release 0.3.0.

## How it showed

A laptop returned and asked for its former address, which the user's other laptop had leased meanwhile. Each sign-in ended the other's session, with two of four sessions in use.

## Cause

Any request for an address of the same user counted as a reauthentication.

## Fix

A connected holder keeps its address, and the new session gets another. The holder yields only when the user is at `max_sessions` or nothing else is free.

Cost: a laptop that signs in from a new place, while its old session has not timed out, gets another address.

## Tests

`RemoteAccessTest.RequestForAnAddressKeepsTheConnectedSessionThatHasIt`.
