# An upgrade with a new label relabelled the backlog

**Found by** an outside test of agents and relays at a3e1e79a, as a lead. I repeated it on the real programs with both kinds of token.

**Showed as.** An agent of 0db567d4 ran with `gpu=a` and never had a link. It was upgraded with `gpu=b`. Its backlog was a complete 8 under `b`.

**Cause.** Such a spool has no spells, so its machine was declared with the present flags.

**Fix** (`spool/earlierflags.go`). At the first start, the backlog gets a spell. That release kept the first site, but only a checksum of the first labels.
If that differs from the present one, the spell's labels are unknown: the readings count by site, and questions by label about their time are refused.

**Test.** `TestTheFlagsOfAnUpgradeDoNotDescribeTheBacklog`.

**Cost.** Those questions need `partial=true` for good, as [after a restore that has lost labels](forgotten-labels-stay-unknown.md). The changelog says how to avoid that.

**Rejected.** Finding the labels by their checksum, among none and the subsets of the present ones: the earlier release may have had them for a minute, and the present ones for weeks.
Refusing to start until the former flags are given: a relay's machines can have different checksums, so it might never start.

**Still open.** That release does not record when its flags changed. If they did while a declared machine had no link, or changed and changed back, the spool is the same as if they had
changed with the upgrade, or never. Those readings count under the earlier labels, as they did in that release. `TestOpenAnEarlierReleaseDoesNotDateItsFlags` shows it.
