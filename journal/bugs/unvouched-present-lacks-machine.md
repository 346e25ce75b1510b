# Before the vouch, the present lacks a machine that the backup lacks (open)

**Found by** a tester of the fixes to restore. It was in f8b9c46 too.

**Shows as.** A machine is declared after the last backup. After the restore and until its agent connects, the present total is 10, complete, and 40 jobs run.

**Cause.** The time in doubt ends at the restore. From then on the machine is like any that has never been declared: the restored archive holds the same
whether or not there is one. So no answer can depend on it, and the only choice is what to say of every total until the vouch.

**Tried.** Keeping the time in doubt open until the vouch, which is one line in `Recovery.add`. No total is wrong then, since every question about the present gets 422. Two of the
scripts of earlier bugs, which watch producers return before the vouch, stopped at that refusal. An operator would lose every dashboard and alert for as long as the recovery takes, and so would
a cluster in use into which another is merged. The round's ruling is that the doubt ends at the restore, so I took it out again.

**Not tried.** Answers with open bounds, since an unknown machine has no limits: they say as little as the refusal. Clearing only `complete` would leave bounds that exclude the truth.
