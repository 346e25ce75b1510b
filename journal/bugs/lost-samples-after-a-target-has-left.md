# Lost samples left no hole after a target had given their metric up

**Found by** seed 8200458 of the seeded world.

**Showed as** a complete 3.25 for 59.5. A metric went from `--series` to a stream while a sender lost one machine's samples, and the cluster and the spool were lost.

**Cause.** We had guessed that the relay did not notice the loss. It did. But the spool ignored all that it had seen from when a target answers for a metric until the stream begins, as if the target answered throughout. Here the restore had put a term with the series before one that had neither. Flags that drop the series, and later name a stream, give the same terms.

**Fix.** The spool no longer leaves that time out. The comparison with the listing knows where a target answers, and a tail begins after the last such time. Samples that were due while the target answered stay due until the stream takes over.

If the metric had been a stream before, the spool noted only that stream's start as due, which was covered. It now notes the time of the loss too, and no longer joins two due times.

**Tests.** `TestLostFirstSamplesLeaveAHoleInEveryTerm`, and the list `lost-samples-at-a-handover-get-no-stream`.

**What came next.** The seed now plays five minutes further, and meets a hole where series yield to the stream of a lost spool. That is the open list `series-yield-to-a-lost-spools-stream`. Without its lost samples, the list found [another wrong answer](restore-leaves-time-between-series-and-stream.md).
