# Second readings of changed tests

Each change was read against its commit by a reader who had not made it. The runs were made on a busy machine.

## Changes up to f8b9c46

| change | verdict |
|---|---|
| The test of years takes the least of eleven weights (e668cb9), and waits for a checkpoint (8e52542) | **Stands.** A leak is in all eleven. The first check-up is weighed alike, which lowers the limit, and the wait only affects the sizes of files. The full run was not repeated |
| Seed 84421 restarts the stopped survivor after a fence-out (6aa01ac) | **Stands while that stop is a [known issue](../docs/known-issues.md#stops).** Without the excuse, that seed and 3,000 others pass today. But where the case was forced, 16 of 25 got no service, so taking it out would only make a rare failure. The test was not wrong: it had found that stop |
| The race detector's scripts run after its packages (9842d94) | **Stands.** No test changed, and the elections were mended since (55b7f78). `p5-never-silently-wrong` passed three times of three on two cores, beside the keeper's tests under the detector. Of those, `TestAWriteTokenCannotAskForEndlessWork` lost its leader there. Alone it passes, in 33 s |
| `TestGrowAndShrinkUnderLoadWithCrashes` flaked on starved cores | **Mended.** Four copies on one core all passed |
| P6 exempted `over` bounds (54670ce, c8d0423), and 8212c9c added caveats | The exemption was **a weaker promise, and no fix.** 6e6c1c9 has put P6 back. The caveats only described bugs |
| The test of formats forgets a true `lowest` (12443f0) | **Tightened.** It also forgot one that was within the limit. Taking the sample afresh (there and in 156e987) lost nothing, since no release had written it |
| The page's test waits before a tap (f8b9c46); the test of leaks drops an `age` (fa5a5f1); fewer packages run at once (855bdf0) | **Stand.** No assertion changed, and the dropped text holds only digits, `m` and `s`. A list that arrives can still move the shards under a finger |
| The judge lets a change show before the version in its reply (c1dae00, 8c97e0f) | **Stands.** The API promises only a version that holds the change. A narrower rule would need the leader's falls, which a record lacks |
| The judge's excuses at a moving horizon (e0967c6, 0444f64), under wrong clocks (86da159, ed6af0e) and for a late collector (0c8e9da) | **Stand,** as tightened in eaebde6 and 5e34471. Each excuses a refusal, an expired fact that is saved, or a value in a reported hole. None excuses a wrong figure |
| The benchmark sent lost readings again, and blamed the archive for short loads | **[Mended](bugs/benchmark-hides-a-loss.md)** |
| No test of the code noticed the removal of rule 10 | **Closed** by `TestACopyRaisesTheTicketOfItsGiver`, the only test of its package that fails without that line. What the model and the runs on separate machines leave out is still left out |
| Tests that skip or shrink | CI installs Chromium, `promtool`, `vmagent` and pandas, and upgrades from both releases. `LACUNA_CELLS` passes in 4 s. `LACUNA_EVERY_BIT` takes over ten minutes, and **[found a bug](bugs/flipped-bit-leaves-raft-file-locked.md)** |
| The upgrade from the first release ignored all PromQL replies | **Tightened.** With none ignored, six were called wrong. The five that were spelled out lacked the `missing` series, which must now be asked for, as the changelog says. Only successful replies after the stop are left out now, and the present check judges such replies afterwards. The upgrade from f8b9c46 ignores none |

## Later changes

| change | verdict |
|---|---|
| Each check is spared the other program's reply at the horizon (2bba2f6) | **Stands.** One of the two judges every line. An upgraded node's false refusal there would pass the earlier check, but the second half of the test judges upgraded nodes with nothing left out |
| `TestOneWrongClockMovesNeitherStartNorHorizon` confirms with two clocks (5380630) | **Stricter.** It keeps every assertion, and adds the refusal of one clock |
| `TestAnAdministratorTakesBackAWriteTokensRetraction` uses `take_back` (26cf319) | **Tightened.** Any error passed for the write token's refusal. It now checks the codes. The outside script differs from its original only in that request, which has needed `seen` since 9797a60. With that it passes, as does its control |
| Resets in the seeded test of whole nodes (00088e9) | **Tightened.** It passed if every reset or write failed, or a reading was in two terms. A last reset must now succeed. That met a conflict in 2 of 20 seeds, by reading with the reset that had just been given up, so it may be made twice |
| Late and doubled requests, and deposed leaders (3577c9f, 25fc487, 9797a60) | **Tightened.** Nothing looked at what a doubled change of retention did. A copy is now delivered after a later change, and must not undo it. The retention is only sampled, every 300 ms |
| Reads that fail (93e5494) | **Stands.** It draws its own random numbers, so the other faults are chosen as before. Its nodes count as down, so P7 is judged less in those episodes. No other promise is |
