# A sum went on without an exporter that was relabelled while it was down

**Found by** a tester of the relay's latest fixes, with a real vmagent. f8b9c46 has it too.

**Showed as.** Two exporters gave 5 and 3. The second went down and got another label. Its `up` stayed 0, and the sum was a complete 5.
The script's second mode has an exporter that gives no series for over five minutes before it goes down.

**Cause.** A target that is down was missed only if it had a series in the sum, or its instance had never been up. The marker of the old `up` excused the old series, and the new target had none.

**Fix** (`expectPart`). Any target of a job that gives the metric is missed from its first failed scrape on. If another target at its instance went while it was down,
it takes over from that. As before, it is not missed beside another at its instance that has series. That is decided for each sum (`isSpokenFor`), since reports come in any order.
Both modes then give 0 to 64.

**Tests.** `an exporter that is relabelled while it is down is no zero` and four of the five stories after it failed without the fix. The next guards a dead module.

**Tried, and failed.** At first I decided it for each report. The tester's seeded sender, whose shards stall, then still gave a wrong sum on 2 of 150 machines: the new target had failed once
and recovered before the old one's marker came. Three runs of the final version, that seed among them, gave none.

**Cost.** An exporter of that job and machine that never has the metric leaves the sum unknown while it is down, as it did after each start of the relay.
A dead module could [take over from its sibling](dead-module-takes-over-from-its-sibling.md), if that was relabelled while it was down too.
In a tester's seeded runs with stalls and relabellings, about 0.3% fewer sums were complete with this and the three fixes beside it.
