# A sum that seemed lost after an old spool

**Found by** seed 8200426 of the seeded world. **No reading was lost: the world's operator left out a mend.**

**How it showed.** After the healing, a relay's sums for one machine lacked every reading since the relay had been put on an old copy of its spool.

**Cause.** A target got another label after the copy was made. Its sender ended the former series with stale markers, which went to the spool that was then lost.
The copy still knew those series and heard no more of them. Silence accounts for nothing, so each later scrape waited in the spool, as a hole.
The log named `ends_after=5m`, and `--whole-before` for the first 30 seconds. The world's operator read refusals and `lacuna status`, and never a relay's log.

**Why the relay stays as it is.** It sees a silent target and a new one with the same job and instance. That is a change of labels, or a second target beside a first whose requests are held up.
Only the lost markers told these apart. A sender that is restarted with other labels sends none either, and has the same mend.

**Fix.** Where a lost spool may have taken such markers, and only there, the operator gives the flags that the log names. Every sum must then be stored.
If a spool was lost in the middle of a scrape, `--whole-before` would be untrue, so the operator does not give it, and the sums of those 30 seconds are excused.

**Test.** [The list](../../internal/lab/chaos/testdata/old-spool-lacks-stale-markers.list) fails without the mends. So did the seed, which now passes.

**Second reader.** Agreed, by reading the world's change. The readings wait in the spool and show as a hole, and the mends come only from the relay's own log, only after a copy that lacks a change of labels. The excuse covers two sums from the last handed-over scrape until 30 s after the new spool. No other check was loosened.
