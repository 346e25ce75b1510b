# Lost samples declared no stream for a new rule, or too late

**Found by** random lists around [the lost first samples](lost-first-samples-miss-an-ended-term.md).

**Showed as** a complete 31 for 63.25. A relay got another sum just as its sender began to lose one machine's samples. In another list, totals lacked such a machine for over 55 s, as the only other target of its job had gone down.

**Cause.** A scrape with only its `up` and count makes the job's streams due, but only if it was the exporter's first. Earlier scrapes say nothing of a rule that the relay did not have then.

The relay also waits until the sender has gone past that scrape, in case a filter was just removed. Only other targets' whole scrapes counted as a sign of that.

**Fix.** A scrape is first for a sum if none was done with since the relay has had that sum. For a plain rule, the relay's start stands for that time. The exporter's own later scrapes show that the sender has gone on.

**Cost.** A machine without the metric gets a tail if all its samples are lost or held up from a relay's start on, while others of its job have the metric. The log names the mend.

**Tests.** The lists `new-sum-meets-lost-samples` and `lost-samples-beside-a-target-that-goes-down`.
