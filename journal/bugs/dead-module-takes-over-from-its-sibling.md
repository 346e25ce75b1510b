# A dead module took over from its sibling, and stopped the sum

**Found by** a tester of the relay's latest fixes, with a real Prometheus. [An earlier fix](sum-omits-down-exporter-after-relabelling.md) caused it.

**Showed as.** An instance had a good module and a dead one, and was relabelled while it was down. After its return, up to 8 of 16 machines stored no more sums.

**Cause.** Whichever new target failed first inherited the good module's series. The dead one's failures then kept that missed for ever.

**Fix** (`followsDeadSibling`). A target inherits nothing if it shares more labels with a sibling that was dead while those series came. The relay keeps the labels of targets that have gone.
The script then had all 16 machines complete, in each of three runs.

**Test.** `a dead module does not take over from a sibling that is relabelled with it` failed before.

**Rejected, by reading.** Letting the inherited series go once a new sibling has some. A module that is added meanwhile would excuse one that is still down.

**Limit.** The first to fail still inherited if the labels gave no hint, or a restart had lost those of the old targets. So this rule has made way for [a count](part-passes-to-the-wrong-target.md).
