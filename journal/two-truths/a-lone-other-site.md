# A lone value of the label site

**The two truths.** A relay has `--site ayr`, and all targets that it has heard have `site="troon"`. That is the sender's name for this site, such as its town's or its room's, and they count here. Or they are of another site, and Ayr's own targets have yet to come.

**The bytes** are the same until a second value comes. So is the sender's list, if Ayr's targets have yet to be added.

**What we tried.** To hold back every value but the name in `--site` would stop each site whose sender has its own spelling, such as `Ayr DC`. They worked at the last release. So a lone value waits one round, and any that comes beside it waits for a flag.
Once Ayr's own name comes, the other value waits too. What has counted stays, since the same happens when a site is renamed job by job.

**What ends it.** A matcher such as `{site="ayr"}` in the selectors.

`TestOpenALoneOtherSiteCountsUnderTheRelays` shows it.

**A second reader** agrees while the value is alone. Once the name in `--site` comes beside it, a renaming would end the old value within a few rounds, and another site would not.
So the earlier time could be doubted if both go on. That is not built, and a void of those machines ends it.
