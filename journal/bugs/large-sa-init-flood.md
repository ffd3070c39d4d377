# A flood of large IKE_SA_INIT requests costs new devices theirs

**Found by** an independent model tester of the promises. At 10,000 spoofed requests a second of 1,100 bytes, a new device lost 20 of 100 first requests, although the limit is 15,000.

**Cause.** A request took one token for each 1,024 bytes, so a flood reached the limit with as few as 1,900 requests a second.

**Fix.** A request of up to 1,500 bytes takes one token. Larger ones have a rate of their own, and so compete only with each other.

**Cost.** A front end's queue of IKE messages can hold 25 MB in place of 17, and a flood of both sizes can relay up to three times as many bytes of first requests.

**Test.** `IkeQueueTest.NewDeviceLosesNoRequestInASpoofedFloodOfAnySize`.
