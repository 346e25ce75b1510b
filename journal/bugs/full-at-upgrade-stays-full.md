# Disks that were full at an upgrade are not freed (K34)

**Found by:** Reading, when the reserve was built; see [full disks](../full-disks.md).

**How it shows:** Three nodes of the first version were stopped, their disks were filled, and they were started on this program. `retention set`
did not return, and no file was deleted. The script takes the reserve away from a present folder instead.

**Cause:** The new horizon must be durable before a day is deleted, and a shard writes a floor and a manifest first. The reserve that lends that
room was never made.

**What was tried.** A folder of the first version has nothing that could be given up: day files, manifests, 8 KiB of log and 52 KiB of
inventory. With 64, 200 or 600 KiB free nothing was deleted either, since the ledger's spare file and the log's padding took the room. With
1,500 KiB it worked. A build that made the reserve before the replicas open, and lent Raft more of it, worked with 600 KiB, but not with
200 or none. That was not kept: whoever can free half a megabyte can free two.

**Why it stays open.** With no free byte, nothing can be made durable, and deleting days on a decision that a crash would forget loses readings that
the cluster still promises. The same holds where snapshots keep what is deleted. Freeing 2 MiB on each disk ends it.
