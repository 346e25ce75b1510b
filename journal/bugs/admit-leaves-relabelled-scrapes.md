# An admission leaves a relay's relabelled scrapes in the spool

**Found by** an outside test of the spool's fixes.

**Showed as.** A relay without a link lost a selector, and got a label then or later. The scrapes since then stayed a hole after `lacuna machines admit`.

**Cause.** By the tester's listing, the target of the label's term ends where its readings begin to wait. The command then does not move that term back.

**Fix.** None yet; there was no time to try.

**Test.** The script of this name, which is expected to fail.
