# A stream that starts with a reset's term hides the reset (open)

**Found by** trying neighbouring inputs of [this fix](added-stream-passes-for-reset.md). 3c7cd51 has it too.

**Shows as.** After a reset, a machine gets a stream whose `start` is just the `since` of the reset's term. With the older backup restored first and the alias retired, the dropped reading counts in a complete answer. An earlier or a later `start` is sound.

**Cause.** The listing is then that of a term which was declared to add the stream.

**Tried.** Taking both for a reset's mended this, but cost true readings in restores without any reset, and was taken back.
A fix needs the inventory to remember the reset, which changes its format.

**Test.** `e2e/known/scripts/operator/backdated-stream-hides-reset.py` is expected to fail.
