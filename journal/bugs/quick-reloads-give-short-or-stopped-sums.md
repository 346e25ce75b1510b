# Reloads in quick succession gave short sums, or stopped a sum for good

**Found by** a simulation of seeded machines, with failures, relabellings, renamed jobs and restarts. It is now `TestNoSumIsWrongThroughFailuresAndReloads`, which allows no wrong sum, and demands that the last one is stored.
At b750d412, 500 machines, each told in three ways, had 27 wrong sums in 105,000 scrapes, and 11 of those runs ended without sums. These are other seeds than those of the first three wrong sums, which had not been kept.

| seed | showed as | cause | fix, in `relay/heirs.go` and `reports.go` |
|---|---|---|---|
| 22, 469, 359 | short sums, or none | a series that came before its `up` counted for good as every sibling's, so an idle one filled or left a vacancy | such credit lasts only while the series' target is unknown |
| 57 | no sums | a series of one scrape never got a target, so a dead sibling's failures kept it | its labels are kept for two minutes, and matched when the `up` comes |
| 94 | a short sum | a failure was reported before the series that it ended | the member learns it from the tenure |
| 431 | short sums | a successor that came down was no heir, because a late twin still had the old series | a successor always is one |
| 324 | no sums | a target that left down was paired with a nearer one that came up | being down counts for five minutes of distance, where it was two |
| 389 | short sums | twins had one dead target under two names, which offset two newcomers | one that another follows is not counted |

Each of those seeds is in the test, and failed before. Seeds 158, 481 and 485 guard against [attempts that were dropped](healthy-exporter-added-stops-mended-sum.md).
`-lives N -seed S` runs others. No exporter comes or goes in these histories, so they have none of the cases that the relay cannot tell apart.

**Cost.** A sum's record has the labels' hashes of each series without a known target, for its first two minutes. Version 3 of that record was never released, and changed again.

**Open.** Of 2,500 machines, each told in three ways, two still went wrong, as they did at b750d412. They were traced too late to try a fix. Both come from pairing targets one at a time.

| script, and `-seed 10` history | cause |
|---|---|
| `sum-omits-exporter-after-overlapping-reloads`, 262 | twins see one exporter return under two names. The first fills the other exporter's vacancy, whose heir then passes for a dead target |
| `dead-targets-stop-sum-after-several-reloads`, 54 | the target that came down takes the nearer vacancy, so the sound one gets that of a giver that was down. It may then be an addition, and the dead ones are heirs |
