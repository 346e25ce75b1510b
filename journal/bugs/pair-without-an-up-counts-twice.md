# A pair without an up counted twice

**How it showed.** Under `--whole-after`, two senders at one address gave the same series at the same times, and differed only in `replica`. The total was a complete 16 for 8.

**Cause.** Only an `up` proves that such a label marks a pair. Without one, the two were series of one target.

**Fix.** [The scrape waits](../two-senders.md#without-an-up) as a hole, and the log names the flag.

**Test.** Two stories of `TestDoubles`. `TestOpenAPairWithoutAnUpCountsTwice` shows what is left.
