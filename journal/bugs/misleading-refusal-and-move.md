# A refusal overstated the free capacity, and a move reported a deletion

**Found by** an independent test.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A refusal said "at most 3 Gbit/s", where a tunnel with default fields fits up to 116 Mbit/s | The search for that rate assumed no packets, but the default packet rate follows the bit rate | The search lowers both, and the message says so if the packets limit it. Scaling in proportion was tried first, and still named 313 Mbit/s, because the default is not linear | `AssignmentTest.RefusalNamesARateThatFitsWithItsDefaultPacketRate` |
| `tunnel move` moved a laptop's session, and printed that it had been deleted | The scheduler moves by name, and the API then found no tunnel of that name | The API answers 404 first, as for every other request with the wrong kind | `MonitoringTest.MoveOfATunnelDoesNotFindASession` |

Neither fix has a cost.
