# A take-back brought back the pause that a reset had dropped

**Found by** a tester of the core, at 2bba2f6. No release has it.

**How it showed.** A reading nine minutes ahead claimed half an hour's pause. After a reset and then `take_back`, that time was complete and 0.

**Cause.** The reset filed the pause among the ordinary retractions.

**Fix.** The stream also keeps that span as `Retraction.Dropped`, which a take-back leaves.

**Test.** `TestNobodyTakesBackWhatAResetHasRetracted` failed before. The script was rerun as a copy that gives `seen`.

**Weighed.** The reader could drop the pause itself, but would have to search for the last reading in every question. A listing does not tell the two kinds of
span apart, so after a restore both are ordinary.
