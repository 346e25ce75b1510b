# The test of real senders failed on a busy host

**Found by** a full run of the tests under heavy load.

**Showed as.** `TestRealPrometheus` waited in vain for a scrape.

**Cause.** The test's exporter had stalled beyond the sender's timeout, so a scrape that it had served was never sent. Freezing the test for 1.2 s shows the same.

**Fix.** The test takes its truth from a second receiver of the sender.

**Test.** `TestRealPrometheus` and `TestRealVmagent`, which now pass through such freezes.
