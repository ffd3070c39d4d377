# A tenant's first token refused all of its sign-ins

**Found by** an independent test.

**Symptom.** The operator had given a tenant 60% of the capacity, and created its token. Every sign-in of 1 Mbit/s then failed, while another tenant got 20 Mbit/s. A restart that calibrated lower had the same effect.

**Cause.** Under a default quota, a tenant must leave as much free as it commits in total. A tenant can be above that limit without any request of its own, and sessions, unlike tunnels, are admitted again every day.

**Fix.** A sign-in must only leave as much free as the tenant's sessions commit.

**Rejected.** Exempting sign-ins would let a tenant fill a small cluster through an endpoint.

**Cost.** A tenant can take three quarters of the free capacity instead of half.

**Test.** `RemoteAccessTest.SessionsUnderADefaultQuotaTakeHalfOfWhatTheTunnelsLeave`.
