# Questions get 503 while a declaration is half done

**Open.** **Found by** an outside test of requests that change the inventory, at f8b9c46.

**How it shows.** The voters lose their majority between a declaration's two commits. Questions that reach its sources get 503 until a majority is back. Earlier ranges and
other sources are answered, and nothing is lost.

**Cause.** Only a leader can end an announcement, and a node cannot tell whether the second commit exists elsewhere.

**What was weighed, by reading.**

- Ignoring the announcement gives a complete answer that the new source later falsifies.
- Answering with the announced sources as tails is unsound as it stands. A node that has the second commit may take a write for such a source, and replicas save facts
  without having that revision. An answer from the other side would then leave out an acknowledged reading.
- It would be sound if a write were acknowledged only once both of its replicas hold the revision that declared its source. Announcements would also need periods, holds and
  limits, and every replica a made-up inventory to scan. That puts a wait on the path of writes, and a second kind of source into every question, to shorten a rare stop.

**A second look, with a trial build.** That [a write waits for a half-done declaration](write-beside-revival-is-refused.md) does not make the tails sound. It waits only at a node that
lacks the second commit. At one that has it, rule 29 brings the node up to its replicas' revision, and never the replicas up to the node's.

The trial build planned on the sources that it knew once a short wait was over, as an answer with tails would, but added no tails. The script passed with it. To show a reading
left out, the leader was killed just after it had acknowledged a new machine's first reading, while the other nodes' inventory syncs took 0.7 s. In 20 tries all three showed the
reading, but none was ever asked beside an open announcement, so that proves nothing either way. The build was dropped, since without tails it calls answers complete that the new
source falsifies. The tails were not built: an announcement has no period, hold or limits from which to count them.

**A third attempt: the word of the leader that announced.** Only that leader can make the second commit. If its announcement failed to spread, it never proposes one, and the
sources will not exist. A trial build remembered that revision, and answered without them. With two voters frozen 45 times, 27 tries met an open announcement at that leader.
It answered 16 of those. In the other 11 it had no such word, as when the second commit is already proposed, and gave 503.

That was not kept. It helps only at the former leader, unless a new message carries its word, and not at all if the leader is among the lost voters. For a commit that was
proposed, two histories look the same to all who are left: the frozen voters have saved it, or they have not. Since `missing` may not grow, an answer must count the new source's
slots, and since they may not exist, it can promise nothing else. So tails are the only whole fix. The announcement would have to carry the entire declaration, with its ids, so that replicas
could scan the new sources, and find any readings that were acknowledged. A new term would still have to wait, since it moves readings from one site to another.
