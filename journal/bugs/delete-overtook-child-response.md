# A device's DELETE overtook the response that created the child

**Found by** simulator seed 7671.

**How it showed.** A prefix was shown as covered and carried no packets until the next rekey.

**Cause.** The device accepted the gateway's CREATE_CHILD_SA request and deleted the child at once. The DELETE arrived first and named an unknown SPI, so the gateway ignored it and then installed the child.

**Fix.** While such a request is pending, the gateway records each unknown SPI of a DELETE as a lingering child without keys. If the response has that SPI, the gateway deletes the new child and requests another.
Leaving the DELETE unanswered was not tried: a device that answers nothing while its own request is pending would lose its IKE SA.

**Cost.** One entry in the session record for each such SPI, for the timeout of a request and within the limit of transient children. The stored format is the same.

**Test.** `RequestLossTest.ChildIsRequestedAgainIfItsDeleteOvertakesTheResponse`.
