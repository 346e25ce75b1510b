# One unreadable file stopped a shard after a start of all nodes

**Found by** a tester of the fixes to the cluster, at bd0d587. A regression from f8b9c46.

**How it showed.** All nodes were started while one day file of one node gave EIO. That shard gave 503 until the file was moved away, although two replicas were whole.

**Cause.** An unopened replica takes no seat, so its peers could not finish their starts. It gave its file up only while both of them served.

**Fix.** It also counts a starting peer that seems whole: one that has a ticket, reports no loss and no failing disk, waits for no former holder, and is not
older than the unopened replica's log knows it to be. The file is then treated like a damaged one. A manifest stood in the same circle, and was never
given up. It now is, if every day file of the shard can be read.

Answering probes and fences from the log was considered, and not tried: the peers would still wait for this replica's copy.

**Tests.** `TestAFileThatIsUnreadableAtAStartOfAllIsCopiedFromPeers` failed before. `TestNoFileIsGivenUpAtAStartBesideAPeerThatHasLostItsDisk` guards the other
side. With processes, the shard was back after 12 s: after a crash of three, an orderly stop of four, and a restart of two.

**Cost and limits.** The shard is out for those ten seconds, and ten more for each further file. A starting peer on a backup from its latest life looks whole. Beside
that second bad disk, a reading that only the two had is missing from answers until the file can be read; it stays set aside, and the next start takes it back.
Two replicas with unreadable files at a start still wait, since neither hears the other.
