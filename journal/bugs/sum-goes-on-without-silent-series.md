# A relayed sum goes on without a series that is only silent

**Found by** an audit of the manual's caveats against the promises. It stays a known issue, which `producers/sum-goes-on-without-silent-series` shows.

**How it shows.** A sum has parts of 5 and 3. The second falls silent with no stale marker and no `up` of 0, as when one of Telegraf's inputs hangs.
The sum is unknown for five minutes, and then 5, complete.

**Why it has no fix.** Take two histories. In one, a disk's reading hangs while the disk is there. In the other, the disk was removed. A sender without
markers sends the same bytes in both, for ever. If the sum stays unknown in the first, then in the second it never has a reading again after any
series has left, and no command can tell the relay otherwise. A longer wait only moves the time. Retracting when the series returns would make every true
absence unknown, which is what a sum over jobs or mounts consists of.

**What is right already.** If the silent series' samples come late, the sums that lacked them are retracted. A sender that gives markers and `up`, as Prometheus and
vmagent do, has no such doubt while it runs. Nothing was built for this entry.
