# A response was withdrawn although the device had it

**Found by** the simulator: an IKE SA had two responses with one message ID. The partition in that run only delayed the device's next request.

**Cause.** Before the gateway deletes the child of its last response, it [replaces that response](../derived-child-requests.md) with TEMPORARY_FAILURE, in case the device lacks it.
It also did so when it deleted that child after its own rekey. A late copy of the device's request then got the refusal, which the device ignored.

**Fix.** A device that accepts the rekey of a child has the response that created it, so that response stays.

**What remains.** A withdrawal that is needed still gives one message ID two responses, on purpose. The check of the partition runs would report it. Those runs change no policy, and none of them has shown one.

**Test.** `ChildRequestsTest.ResponseIsRepeatedUnchangedAfterThePeerAcceptedARekeyOfItsChild`.
