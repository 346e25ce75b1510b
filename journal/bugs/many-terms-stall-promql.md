# Another site's terms stalled every selector

**Found by** an outside test of limits and tokens at f8b9c46.

**Showed as.** With 20 machines of 1,000 terms at one site, PromQL's `running_jobs` got no answer in 30 s, even with a token
for another site.

**Cause.** To find the labels that change, each term was compared with every other, for each source.

**Fix.** Each machine is gone through once, and each term is compared with the one before.

**Test.** `TestTheLabelsThatChangeAreFoundAmongVeryManyTerms`. At f8b9c46 it had not ended when it was stopped after a
minute.
