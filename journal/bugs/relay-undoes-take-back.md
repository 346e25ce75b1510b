# A relay undid the take-back of its retraction

**Found by** an outside test of agents and relays at 0db567d4.

**Showed as.** The slot was retracted again within seconds.

**Cause.** One of two comparisons with the listing ignored take-backs.

**Fix.** One function makes it now, and the source forgets what was taken back.

**Test.** `one of its own that was taken back stays so`, in `TestASpoolSendsAgainWhatAnArchiveHasLost`. It failed before.
