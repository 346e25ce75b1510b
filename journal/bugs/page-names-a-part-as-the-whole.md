# The page named a part as the whole, and dropped two warnings

**Found by** using the page in Chromium, at 448d370c.

| showed as | cause | fix |
|---|---|---|
| "site002: 1,306, exact" for the machines without a `gpu`, where the site ran 2,198 | PromQL leaves an empty label out | A name also has the labels that other series have, or that the expression groups by, as in "no gpu · site002" |
| The availability of all sites for `sit="ayr"` | The page ignored the report's warnings | It shows them |
| A line at "0, complete" for `account="atlass"` | The API warned only of names | The replicas say whether any series passed, and the answer warns if none did |

**Test.** `TestPageInUse/what_could_mislead`.
