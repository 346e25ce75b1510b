# `missing` grows when a producer corrects what it had said

**Found by** an outside test of questions at f8b9c46. It was a known issue, and it stays one: no fix is possible without a wrong answer.

**How it showed.** For a past hour, a retraction took `missing` from 0 to 20, a shorter interval from 60 to 240, and `waiting` from 0 to 120.

**Why it has no fix.** Take two histories. In one, a producer's facts about an hour are true. In the other it sends the same facts, and
finds a day later that they were false, or that it holds readings from before its declaration. Until then the archive has the same
bytes in both, and so gives the same answer. If that answer is incomplete, no answer can ever be complete, since any fact may yet be
corrected. If it is complete, then in the second history it must later either count more as missing, or go on calling a false figure
complete. Refusing the correction, or asking for `backdate`, chooses the second, which is worse.

**What I considered.** A shorter interval could apply only from the moment of its declaration. But a producer learns of a faster pace after
the fact, perhaps after an outage of days, and the archive is not told when it began. The tails since then would count fewer readings
than the archive knows that they may hide. A producer that does know can begin a new term, which changes nothing before its seam.

**What could be avoided.** A shorter interval no longer moves any bound, and never makes a complete answer incomplete. A relay [no longer sends what it has retracted](relay-sends-what-it-has-retracted.md). Between two
corrections, counts and bounds only narrow: see [retracted-values-are-trusted](retracted-values-are-trusted.md). Each correction raises the
`inventory` version that answers name, and docs/concepts.md states it as the one exception to P3, P4 and P6.
