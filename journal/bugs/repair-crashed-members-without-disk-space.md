# `store repair` crashed members that lacked disk space

**Found by** an independent test.

**How it showed.** With 230 MB of records and 200 MB free on each disk, the first member panicked. Its temporary copy filled the disk, so it could not start. A second repair ended the quorum.

**Cause.** A defragmentation copies the database, and etcd before 3.4.35 and 3.5.17 panics if that fails. The command did not check the space, and nothing deleted the copy.

**Fix.** The command asks every running member for its free space, and shrinks none unless all have room. A member deletes a leftover copy at its start.

etcd reports no free space, and `serve store` replaces itself with etcd. So it first forks a small process that answers the question.

| Channel | Verdict |
|---|---|
| A port of that process | Every inventory and firewall would need it |
| A value that it stores periodically | It is out of date when it matters, and fills the history |
| A request and an answer in the store | Chosen. Every etcd that panics accepts them in a full store, as nested puts. One that refuses them fails a defragmentation cleanly, so the command then skips the check |

**Cost.** One more process for each member, which reads one key four times a second. A repair needs 64 MB free beside the copy.

**Tests.** `test_repair_is_refused_without_disk_space_for_a_copy` and `test_member_deletes_the_copy_of_an_interrupted_defragmentation`.
