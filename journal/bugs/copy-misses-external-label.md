# A copy missed a matcher on an external label

**Found by** an outside test with real services at 0db567d4.

**Showed as.** With `env=~"prod|staging"`, a machine whose `env` was external was left out: a complete 10 for 30.

**Cause.** Prometheus applied the matchers, and it adds external labels only afterwards.

**Fix.** The old archive is asked by name, job and instance. The copy applies all other matchers.

**Tests.** `TestRandomHistoriesOfRealTwins`, whose selectors all have such a matcher.
