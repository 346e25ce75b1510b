# Lost first samples left no hole in an ended term

**Found by** seed 8200791 of the seeded world.

**Showed as** a complete 27 for 76.5. A sender lost a machine's first samples of a plain `--metric`, and a term began before the first one came.

**Cause.** The spool declared the stream from that sample, in the new term. The relay then told it that samples had been due earlier, and it gave the stream a history. A history holds only in terms that have the stream. Early readings take a second step, in which they wait before the term and are admitted to the earlier ones. But the spool forgot due time after one declaration, so it never took that step.

**Fix.** A history from before the stream's first term is declared as waiting too, in the same request. That is a tail at once, which the admission moves into the earlier terms. The spool also keeps due time until the listing covers it.

**Tests.** `TestLostFirstSamplesLeaveAHoleInEveryTerm`, and the list `lost-first-samples-miss-an-ended-term`.
