# A relay that started without a link did not notice a sender whose clock was ahead

**Found by** the author of [the check](steadily-fast-clock-shifts-readings.md), as a limit of it.

**Showed as.** A real relay restarted without a link, took 8 s of samples that were 35 s ahead, and was restarted again. With the link back, their time was a complete 8.
With a link all along it was unknown.

**Cause.** The check takes two witnesses, and was skipped while the archive's time was not known.

**Fix** (`spool/premature.go`). The source keeps the time of samples that are ahead of the relay's clock, and by how much. Nothing of it is sent before the
archive has answered. Then that time is retracted, unless the relay's clock is behind by as much. The run then gives 0 to 64.

**Test.** `TestSamplesFromAFastClockAreKeptAndDoNotCount` has four more cases, each with a restart and no link. The sender that is ahead failed before. The other three must cost nothing.

**Rejected, by reading.** Storing the last known difference of the clocks. A machine that boots with a clock behind would retract a whole outage, and a new spool would know none.

**Cost.** A source's record has one more optional field, with a new sample. Setting the relay's clock while it runs changes nothing. But if it was over 30 s behind, and is set right and
the relay restarted before the link returns, true samples were retracted; see [what is left of that](corrected-slow-clock-retracts-true-samples.md).
