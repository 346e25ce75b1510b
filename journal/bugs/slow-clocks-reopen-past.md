# Slow clocks let a machine begin in answered time

**Found by** an outside test of clocks at 0db567d4.

**Showed as.** Two clocks were a minute slow, or one was 10 s slow and only two nodes had returned from an outage. A plain
declaration turned a complete 5 into 5 to 14.

**Cause.** Default starts came from the steady time, which follows most clocks. Readings from a producer with a right clock
made answers complete beyond it.

**Tried, and undone.** If a member's clock and a reading both showed a later time, starts went after it. Both scripts passed.
But [one fast machine](one-fast-machine-delays-all-terms.md) is both witnesses. Letting the other producers outvote it is left to try,
and so is keeping the later time for that reading's site alone. If every clock is slow, the readings look like those of a fast producer.

**Open.** `TestKnownIssueOfClocksThatAreMostlySlow` is expected to fail.
