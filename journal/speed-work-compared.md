# Did the speed work change any answer?

Two clusters of three processes got the same odd readings: one from before the work on levels, `over`, series and bounds, and one from after it.
They had 363 machines with mixed periods, long holds, terms, late parts, retractions, and negative, huge and unrounded values. Another pair had 20 targets.
About 10,000 random questions went to both. For streams, the later program also ran without AVX-512 and without AVX2.

## What held

- Each native answer that both gave had the same bits. No panic was seen.
- The differences that were read among expressions were in the bounds of `stddev`, `deriv`, `rate` and their kin, which [changed on purpose](widest-bounds.md).
  Most are last digits. Some are far tighter, and some bounds of `deriv` are wider by a thousandth.
- On series, all 20,331 incomplete points contained the value that they had once the late scrapes came. That includes `group_left`. Streams had no such check.
- Series read the same in the binary encoding as in JSON, also with calendar steps. The last release's command read the same from both programs.
- The tests of an upgrade passed 12 times of 12 on a busy host. An earlier "did not settle" did not return, so its cause is unknown.

Voids and partial answers were not compared.

## What was mended

| fault | cause | mend |
|---|---|---|
| One metric's level over three days took over 100 s, and held up other questions. The earlier program had the same code. | Each raise of a few sums was charged to the whole column's reach. With large terms the column was measured again every few steps: 97% of the profile. | Such a raise measures only the sums that it changed. The question takes 2.8 s. |
| During an upgrade, a node that had just started gave complete cells with bounds that differ: 9 times in 4 starts. The last release's checker rejects those. | Its own replicas did not serve yet, so the exact scan failed, and it fell back on the old nodes' rounded sums. | A node that holds every shard passes on the 503. Then there were none, and 13 refusals. Other nodes, and partial answers, still fall back. |

## What stays

`missing` in a join with an aggregated `_over_time` of series can depend on the range, since that lists the groups of the whole range. Dropping a group's point
where it has no sample looks like the mend, but is right only where an unseen series stands for it. It was not tried.

**Neither mend is in the tree.** They came too late for the full checks, so both faults are among [the known issues](../docs/known-issues.md).
