# Adding a healthy exporter retracted right sums, and stopped the sum

**Found by** a tester of the relay at b750d412, with a real Prometheus and vmagent. A sum's exporter was down beside a dead job. One reload mended it and relabelled both.
When a job that is up and has no part was then added, the sums since were retracted, and no more were stored. 3c7cd51 stored them.

**Cause.** More targets without series had come than had left, so the dead one passed for the heir.

**Fix** (`relay/heirs.go`, `idleAdditions`). Once a vacancy has a successor, a newcomer that has never failed counts only against an idle one that was up as it left.
That needs it to have come in a later reload, or the labels of the one that is down to point to the dead one.

**Tests.** The quick reloads `an idle job is added after one is mended`, `or as it is` and `but it may be a dead one that is mended`, in `heirs_test.go`. The tester's script holds.

**Tried, and dropped.** Leaving out every later newcomer gave five wrong sums in the seeded histories, since a later one may only replace another. So did, once, discounting for an heir that had left.

**Open,** as `dead-target-added-as-another-goes-stops-sum`: one reload renames both jobs and adds the idle one. That looks just like a dead job that is mended, an addition with series, and an exporter that is still down. The sum stays unknown.
