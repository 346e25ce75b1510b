# A script of a fixed bug failed beside others that filled the disk

**Found by** CI, once. No reading was lost, and no answer was wrong.

**How it showed.** `filter-added-later-stops-relay.py` got no scrape from 45 s after its reload, and no 503 either. The bug that it guards against is a lasting 503.

**Cause.** Its Prometheus sends 80,000 samples a second, one request after the other, and the relay syncs each. The scripts of `limits` ran beside it and wrote gigabytes to the same file system, so the sender fell behind.
On an idle disk the relay's room fills after 29 s in 19 of 19 runs. Beside four writers that synced, it had not filled after 45 s in one of two runs, and had in both runs whose folders were in memory. We did not get the failure itself again.

**Fix.** The scripts' folders are in memory, like those of all other tests. No script has changed. All 68 then passed in 299 s, on a host with a load of 120.
