# An empty flag passed for no flag

**Found by** an outside test of limits and tokens at f8b9c46.

**Showed as.** `token create guest --role read --site ""` made a token for every site (`empty-site-gives-all-sites`).
`machines retire --match ""` retired the silent machines of all sites, and `--metric ""` a whole machine
(`empty-flag-retires-more`).

**Cause.** The parser gives an empty value and an absent flag the same zero, and absent means all. The API did the same with
`"sites": []`.

**Fix.** Every command refuses a blank value for any flag, in one place. The API refuses an empty list of sites, and the Go
client sends an empty list as it is.

**Test.** `TestEmptyFlagsAreRefused` and `TestAnEmptyListOfSitesIsNotAll`. Both fail without the fix.

**Tried, and cost.** Marking only the flags that narrow would leave the next such flag open. A script that passed `--step ""`
for the default must leave the flag out.
