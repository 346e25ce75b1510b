# A Producer did not learn that a hold was longer again

**Found by** a tester of the fixes to the relay and the restore. The fix for a hold shorter than a producer's period caused it.

**Showed as.** A program sampled every 3 s. Its hold went to 1 s and back to 3 s, and totals stayed at 2.667 to 8.

**Cause.** A `Source` learns of a hold only from a refusal, and nothing refuses a hold that is too short.

**Fix** (`retryHold`). Five seconds after such a refusal, the next reading begins an epoch and states a hold of one period. If the archive takes
it, the source goes on in that epoch. If not, the reading is sent again like any other that was refused for its hold. Listing the machine
would do too, but needs a second kind of request and a goroutine to make it.

**Test.** `TestAProducerNoticesThatTheHoldReachesItsPeriodAgain` failed before. The tester's script gives a complete 8.

**Cost.** While the hold is shorter than the period, up to one reading in five seconds is sent twice. The source learns only that the hold
reaches its period, so slots that it skips stay unknown until it is declared again.
