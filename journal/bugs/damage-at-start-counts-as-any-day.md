# Damage that a start found counted as a loss of any day

**Found by** trying the remedy for [two unreadable replicas](full-restart-with-bad-sector-stops-shard.md). f8b9c46 has it too.

**How it showed.** Two nodes started without a file each, of different days. The shard stopped and asked for `--trust-disk`, although such replicas should repair each other.

**Cause.** A salvage narrows the loss to its days unless the seat has changed meanwhile, and took a new life for the sign of that. The first placement begins a life too.

**Fix.** It compares the seat and its generation.

**Test.** `TestReplicasThatStartWithoutFilesOfDifferentDaysRepairEachOther` failed before, as did `two-unreadable-replicas-wait` with `CONTROL=1`.

**Limit.** A disk that is both damaged and old, beside a second damaged one, was stopped by this accident. It is now [as unnoticed](wiped-disk-beside-old-disk.md) as one that is only old.
