# A returning node killed both its peers

**Found by** an outside test of limits at 0db567d4.

**Showed as.** A node missed a day of scrapes with 80 long series and one that changed. Both peers were killed whenever it
started.

**Cause.** A reply was cut by its samples. Each scrape had a list of its own, so one reply took 700 MB.

**Fix.** Scrapes are put together one by one, until they come to a weight that counts their lists. See [the
entry](../weighed-series.md).

**Test.** `TestRepairWeighsListsThatChange`, and the script `e2e/known/scripts/limits/returning-node-kills-both-peers.py`.
