# A former voter kept a log of another history

**Found by:** An outside test of founding, membership and disk errors at f8b9c46.

**How it showed:** A drained node kept its Raft folder while the voters lost theirs. When it voted again, it took no entry and
refused every candidate.

**Cause:** The voters begin a new log at index 1, and nothing told that from the old one.

**Fix:** A node drops its log once the inventory and every voter say that it is none. It looks at each start, and each second in
which no leader speaks to it. It then recovers like an empty disk.

**Tests:** `TestAFormerVoterDropsItsLog` failed with the fix taken out.

**Notes:** Giving each log a name would need a new field in every message between voters.
