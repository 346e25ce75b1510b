# A relay whose slow clock was set right retracted true samples

Also `clock-set-while-relay-is-off-retracts-samples`, which is open.

**Found by** a tester of [the doubt that a relay keeps without a link](cut-off-relay-misses-fast-clock.md), which caused it.

**Showed as.** A relay was 45 s behind and had no link. It was set right and restarted. What it had taken was 0 to 64, where f8b9c46 gave a complete 8.

**Cause.** How early the samples were was stored by the clock of one run, and judged by that of the next.

**Fix** (`premature.follow`). Each delivery moves the stored figures by as much as the clock has been set since, which the monotonic clock shows.

**Test.** `TestDoubtOfAFastClockIsStoredByTheClockAsItIsSet` fails if the figures are not moved. It fakes the step. I set no real clock, so no run of the program shows this fix.

**What has no fix.** A clock that is set while the relay is stopped looks just like a longer stop, with a sender that was ahead. The tester's script has that form, and so does the open one.
By reading, a step after a source's last delivery is missed too. I kept the doubt: without it the fast sender's figures are wrong and complete, and with it the samples are still stored.

**Since mended within one boot.** The doubt is stored with the kernel's boot id, and with the time of that boot by the clock as it was set. The next start sees from those how far the clock has been set.
The script only waited, which is now rightly taken for a long stop. `TestAClockThatIsSetWhileTheRelayIsStoppedCostsNoSample` replaces it and the test above. [A reboot still hides the step](../two-truths/clocks-without-a-witness.md).
