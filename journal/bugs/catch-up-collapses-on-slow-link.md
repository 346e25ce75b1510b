# Catching up collapsed on a slow link

**Found by:** A tester of the core at f8b9c46.

**How it showed:** A node behind 50 Mbit/s had missed 160 MB. After 120 s the link had carried 751 MB, and most of its shards
still did not serve.

**Cause:** All shards ask both peers at once, and the replies queue on one link. Each request was repeated after 1.5 s and
answered in full again, and after 6 s the pull was given up and its replies thrown away.

**Fix:** A request is neither repeated nor given up while its peer still answers requests of about its age, at its recent pace.
The same case then took 56 s and 330 MB.

**Tests:** `TestARequestIsNotRepeatedWhileEarlierRepliesArrive` covers the rule, and failed with it taken out. Only the script
shows it on a real link.

**Notes:** Both peers still send the same readings. Limiting the requests under way was not tried: held requests go out only at a
tick, which would slow every ordinary start.
