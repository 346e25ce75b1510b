# An agent brings back a planned term for the running one

**Fixed** at the second try.

**Found by** a tester of restores at 3c7cd51. With f8b9c46, the restore fails there.

**How it shows.** A term is planned for next week, the cluster is lost, and the agent reaches the new one before the restore. With an administrator's
token it declares only the planned term, and its readings wait in the spool until the restore. With a write token that term begins at once, and
`restore --merge` splits the machine in two. A tester of the spool's terms saw two more cases, with either token. A planned period that has begun by the restore
splits the machine. A planned move to another site, after a second term, splits it too, and can fail the restore, which then leaves out that machine's readings.

**Cause.** The spool keeps the number and the `since` of the latest term alone, and declares a lost machine with those.

**What was tried.** A source also kept the `since` of the terms before, back to the running one, and a lost machine was declared with the term that ran then.
That mended a plan for next week, with either token.

**How it failed.** The running term was declared without an end, and with the latest term's labels. If the planned time passed before the restore, or the agent
had been given a `--label` since the plan, the restore failed, brought back none of the machine's readings, and added a twin. 3c7cd51 restores both whole with
an administrator's token. That is worse than the wait, so the change was undone, with its field in the source's record, which no release has written.

**What a fix needs.** The spool would keep each term from the running one on, with its site, labels and streams, and declare them all. A write token would
have to be allowed that.

**Test.** `e2e/known/scripts/operator/planned-term-after-lost-cluster.py`. It has all four cases.

**Fixed later:** a spool [waits for the restore](../kept-facts.md#waiting), and the script passes.
