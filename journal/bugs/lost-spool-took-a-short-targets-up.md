# A sum lacked an exporter whose `up` went to a lost spool

**Found by** random lists of the seeded world that mix only lost samples, lost spools and changes of a relay's flags.

**How it showed.** A machine's sum over two exporters was stored as 2, and the truth was 3.

**Cause.** The sender lost one exporter's samples, but for their `up` and count. The relay's spool was lost in the middle of a scrape, and had taken that `up`. The new spool got the other exporter's scrape, whole.
It doubts a sum just before a series that begins, or a target that begins as down. This target began as up, and its series came only after the time of doubt.

**Fix.** A sum of that time also waits if a target that is scraped in step with it begins afterwards, with a scrape that is not whole. The log names `--whole-before`.
A target with times of its own can have no part in the sum, and one whose first scrape is whole has shown what it has.

**Test.** [The list](../../internal/lab/chaos/testdata/lost-spool-took-a-short-targets-up.list) fails without the fix.
