# The test of the largest transactions failed on a busy machine

**Found by** the model developer of the store, in one run at a load average above 100.

**How it showed.** `EtcdStoreTest.LargestTransactionsFitDefaultLimitsAndLoadInPages` got the outcome `unknown` for its transactions.

**Cause.** The test required every commit within the client's timeout of 2 s, which is not its subject.

**Fix.** It repeats each transaction whose outcome is unknown, up to ten times. A transaction that exceeds a limit of etcd fails each time, and the test still requires every key in the store.

An independent model reviewer rated that weaker, because a wrong `conflict` passed. A first attempt now must not conflict. An `unknown` outcome within the timeout would still pass.
