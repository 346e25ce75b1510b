# Twins that renamed a mended job and a dead one stopped the sum

**Found by** a tester of the relay at b750d412, with two real Prometheus that reloaded 12 s apart. Nine of ten machines had no sums after six minutes. At 3c7cd51 it was one.

**Cause.** Prometheus gives no markers for a renamed job. The old dead one was forgotten just before the one with the part, so its new name passed for an heir.
Also, the old job counted as replaced only by one that began after its last report, which the late twin gave. That cost five minutes of sums.

**Fix** (`relay/heirs.go`). A target without series stays for as long as a vacancy that it was beside. A replacement goes by the same rule as a successor, which allows for twins.

**Test.** `twins mend a job and rename it and a dead one, without markers`, in `heirs_test.go`. The tester's script holds: all ten machines go on.
On two of them the first two minutes stayed retracted. By reading, the old dead job counts as present for that long, so the new one passes for [an addition](part-passes-to-the-wrong-target.md).
