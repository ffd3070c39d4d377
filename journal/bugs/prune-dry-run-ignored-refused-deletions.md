# A dry run of `apply --prune` accepted deletions that are refused

**Found by** an independent test of clients.

**How it showed.** A file omitted a network that still had a tunnel, or a tunnel that its token may not delete. The dry run reported the deletion and succeeded. The real run failed, after its other changes.

**Cause.** A deletion's error only decided whether a network is deleted last. It was otherwise dropped, and a postponed deletion was never checked again.

**Fix.** One dry run checks the first deletions, the changes and the postponed deletions, in the order of the real run. If a deletion fails, the command changes nothing.

**Cost.** A file with a refused deletion no longer makes its other changes. An existing test expected those, and now expects none.

**Tests.** `test_prune_deletes_only_listed_kinds_of_mentioned_tenants` and `test_prune_deletes_nothing_if_a_deletion_is_denied`.
