# A relay counts a sender's other sites as its own

**Showed as** a site's complete total with another site's machines.

**Cause.** A target's label `site` became `exported_site` without a word.

**Fix.** The samples of a second value [wait](../two-senders.md#several-sites) until a selector or `--one-site` decides. A wrong value that comes alone for a whole round still counts, since a single value is plain use.

**Test.** `TestASenderWithSeveralSites` and `TestTotalsHoldWhateverLabelsClash`.
