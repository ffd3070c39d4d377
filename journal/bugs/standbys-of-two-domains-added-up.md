# Standbys of two failure domains added up to a deficit

**Found by** a model's review of the repair of deficits. It was shown only in a unit test.

**How it showed.** A calibrated worker was admitted as the fallback of large packets from one failure domain and of small packets from another. It then had a deficit without any failure, and a pool with a deficit refuses every tunnel.

**Cause.** The reserve was the maximum of the domains' bit rates plus the maximum of their packet rates. Both cost the same thread's time, so that exceeds what any one domain's loss needs. The choice of a fallback checked only the tunnel's own domain.

**Fix.** If that bound does not fit, the worker uses the standby of the costliest domain.

**Test.** `WorkerReservationTest.StandbysOfDifferentDomainsDoNotAddUpToADeficit`.
