# A handover between a stream and a series set readings aside (partly open)

**Found by** the seeded world, in one of 30 seeds.

**Showed as.** The readings from the change of flags until the new term were stored, but counted in no answer. Their time was a hole.

**Cause.** A target could resume before its term, but a metric changed hands only at the term's seam. And no target resumed if its period changed too.

**Fix** (`advanceHandover` in `spool/handover.go`). The stream ends, or begins, where the target resumes. The catalog needed no change. A new period is left to the next term
if scrapes wait (`putOffPeriods`).

**Tests.** `TestAHandoverWithoutALinkLeavesNoHole`, and the lists of this name and of `scrape-in-a-used-slot-is-not-set-aside`, failed without it.
`TestAMachineCountsOnceThroughAnyHandovers` holds random handovers against the truth. On the real programs, an agent's hole went from the whole outage to the slot of its restart.

**A wrong turn.** My first version gave a complete total without the machine after a restore: the spool declared the lost term again, and its new stream began with that, and not before.
The test now restores too. It also retracted the slot of a relay's first reading, so such a stream now takes over early only if that reading is in the spool.

**Cost.** A new period together with new selectors can take two terms.

**Still open.** Readings are still set aside, under a hole:

- with a write token, if the target keeps all its metrics. Its scrapes do not wait for an administrator, so that those go on counting;
- if the metric changes hands twice before the archive hears of it, or the machine gets another term meanwhile;
- if two targets of the machine allow the metric, or a relay asks for the term before its stream has a reading.

The lists `two-handovers-set-readings-aside` and `handover-outruns-the-first-reading` showed it. The second was [mended later](restart-in-a-scrape-drops-a-handed-over-sample.md).
So are `twins-outrun-a-handover`, from seeds 940620 and 940680, and `stalled-stream-comes-after-its-series`. No fix has been tried for those two.
