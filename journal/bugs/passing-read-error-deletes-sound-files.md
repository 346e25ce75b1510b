# A passing read error was taken for lost data

**Found by:** An outside test of founding, membership and disk errors at f8b9c46.

**How it showed:** `passing-read-error-deletes-sound-files`: reads gave EIO for 2 s on two nodes beside a lagging third. The
shards stopped, and the advised `--trust-disk` left 0 of 2,880 readings and deleted the sound files.
`passing-read-error-stops-shards`: the same error on three nodes stopped 24 shards for good.

**Cause:** The store called every failed read damage. The salvage ran while the fault lasted, left out each page that it could not
read, and nothing read the files again before they were deleted. A salvage that found nothing wrong counted as a loss of anything.

**Fix:** Only a bad checksum, or a short or absent file, is damage. Any other failure refuses that one read, and the file is tried
again. A salvage that meets one changes nothing, and one that finds nothing wrong clears the loss. A file that stays unreadable is
given up only after a minute in which both peers served, and each seat waits a minute longer than the one before, so two do not
give up together. Files that were set aside are read again at each start, and deleted only if the shard has every fact that they
yield. A node whose disk fails reads at its start waits for it. The Raft folder is set aside only if it fails again after it was
read whole.

**Tests:** `TestAFailedReadIsNoDamage`, `TestAFileThatWasSetAsideOutlastsTheLastOtherCopy` and
`TestReadsThatFailOnEveryReplicaLoseNothing` failed with the fix taken out. `TestFileThatStaysUnreadableIsCopiedFromPeers` covers
a bad sector.

**Notes:** Quick retries were not tried, since they only move the limit. The cost: a bad sector is mended after one to three
minutes instead of at once, and its file stays until its day expires. One in the manifest or in a file's index, met at a start,
keeps the node's replicas closed until the operator moves that file away; `/v1/ready` says so.

The seeded test of whole nodes never failed a read. It has the fault `read` for that. With it, 24 seeds of four episodes passed,
and one of four failed with the fix taken out.
`TestANodeWaitsForADiskThatFailsReadsAtItsStart` covers the wait at a start.
