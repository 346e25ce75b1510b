# Short freezes stopped all scrapes

**Found by** a test of the relay's new record and clock, before their release (`short-stalls-stop-all-scrapes`).

**Showed as.** Nothing stored and a complete 0, with a freeze of 2.5 s in every 7 s.

**Cause.** Each freeze began the settling anew, and nothing was declared meanwhile.

**Fix.** A freeze of up to 5 s only pauses the clock. A scrape that is held up shows a hole.

**Test.** `short freezes only put the settling off`, in `TestEvidence`.
