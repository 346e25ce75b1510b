# An import missed a scattered subtotal

**How it showed.** A row `nord` with the sum of every third of 300 machines became a machine, so complete totals counted those twice. So did one over two kinds of machine, or in a file with fewer times than machines.

**Cause.** Each suspect had a fit of its own, on 64 times and by the machines of the commonest name only. It gave up at over 56 machines, at twins, and at holes.

**Fix** (`importer/fit.go`). One inverse of the correlations gives every machine's fit by all others, on a quarter more times than machines. Where times are too few, or machines over 2,048,
twenty reweighted fits on up to 64 times look for a small group. Either only proposes a group, whose figures are then compared.

| machines | times | members | the fit alone | with the pursuit |
|---|---|---|---|---|
| 100 | 101, or 90 | 34 | found | found |
| 100 | 60 | 34 | missed | found |
| 100 | 30 | 4 | missed | found |
| 100 | 24 | 10 | not tried | found |
| 2,000 | 2,100 | 667 | found; the whole reading took 6.8 s | |
| 3,000 | 64 | 6 | | found |
| 3,000 | 64 | 30 | | missed |

Each row is one generated file, whose machines share a daily cycle.

**A wrong guess.** A mean was allowed as much rounding as a sum. Among 130 thermometers that differ by a degree, the mean of some then fitted another, and five of six short files stopped.
A mean may now be off by one unit, and by a twentieth of its members' spread.

**Cost.** Of 36 kinds of file without totals, one stops that did not: six times of 20 exact ramps. Reading 64 times of 250 machines with names of their own takes about 1.9 s in place of 0.5, on a busy host.

**Test.** `TestAScatteredGroupIsFoundAmongManyMachines`, all of whose files passed for machines before, and `TestMachinesThatHardlyDifferAreNoMeans`. [Some totals remain](../two-truths/imported-subtotal.md).
