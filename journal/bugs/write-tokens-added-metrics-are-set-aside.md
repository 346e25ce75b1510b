# A write token's added metrics are set aside before their term

**Found by** reading the code. An outside test's script shows it on the real programs.

**Showed as.** A selector was added without a link. Its samples were stored for `/v1/readings` alone, and its totals stayed incomplete in that time. Nothing is lost or wrong.

**Cause.** A scrape is stored once, in one term. The spool sends what the listed term allows at once, so that the other metrics need no administrator.

**Fix.** A write token may now [date the term](../a-sites-own-past.md), so the target resumes at the change. Beyond the span of seven days the hole stays.

**Test.** `TestAWriteTokensAddedMetricsCountFromTheirFirstScrape`.
