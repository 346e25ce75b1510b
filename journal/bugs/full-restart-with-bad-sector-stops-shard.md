# One unreadable file stops a shard after a start of all nodes

**Open**, as `start-beside-unreadable-file-waits` and `two-unreadable-replicas-wait`. **Found by** a tester of the fixes to the cluster, at bd0d587. f8b9c46 went on,
because it took every failed read for damage.

**How it shows.** All nodes are started while one day file of one node gives EIO. That shard gives 503, although two replicas are whole. So it does if two
replicas start with such a file each, even of different days.

**Cause.** An unopened replica takes no seat, so its peers cannot finish their starts. It gives its file up only while both of them serve.

**A fix that was undone.** 9350714 also counted a starting peer that reported no loss, and was not known to be old. The shard was back after 12 s. But that
[left saved readings out of answers](old-disk-beside-unreadable-file.md).

**Why no rule can do better with what is stored.** Take two histories. In the first, all three lose power, and A's file has a bad sector. In the second, B's disk is
copied at that moment, A and B save some readings while C is paused, A puts them in that file, and B goes back to the copy. A's read error will pass, so only B has lost
data, and the promises hold. B and C start on the same disks in both. What differs at A is in the file that it cannot read. With two unreadable files, B is the second
of those replicas.

**What was weighed, and not built.**

- A mark of an orderly stop would prove a disk current, together with A's record of its last life. It needs a new record and a new flag, and does not help after a power cut.
- The saved index has the timelines of the files that it covers, so the shard could open without one of those, and peers would need it only for what they lack. Every reader
  would have to know a file without pages, and one that did not would answer wrongly.
- With only the manifest unreadable, the day files still hold everything. But the manifest also has the expiry's horizon, and says which files count.

**What works without an operator.** With both peers serving, the file is given up after ten seconds, and so is a manifest. A bad sector in pages that a start does not read never keeps a shard closed.

**The remedies** are in `/v1/ready`, and are the scripts' controls: `--trust-disk` at the peers, or moving the files away.
`TestAFileThatIsUnreadableAtAStartOfAllIsCopiedFromTrustedPeers` covers the first. The second needed [a fix of its own](damage-at-start-counts-as-any-day.md).
