# Mending the second version

Outside tests of f8b9c46 left 289 scripts and 17 faults of the page. Three more testers, of the core, of the clients and of the operator's tools, added 37 scripts.
[bugs/](bugs) has a file for each bug. This entry has what is true of the whole.

## How it went

The work was divided by cause, with one owner for each: the write path, requests, the cluster, questions, expressions, producers, restores, guards and imports.
The first commit refused `machines reset`, so that its losses were gone whatever else landed. One set of features serves all new fields.

All scripts were then run on 70716c4, some as copies with a step that a fix had added, such as `--merge`, the vouch or `--period`. Those that still fail are in
`e2e/known`. Two have lost their footing: the set-up of `hold-skips-forgotten-days` is refused until a vouch, and that of `passing-read-error-deletes-sound-files`
makes a read fail in only some runs. It held whenever it did. Both bugs have Go tests. The storms were not attempted, and neither were the tests that were loosened before f8b9c46, nor most contradictions between the documents.

Then six new testers read the fixes and tried to break them. **They found 35 bugs, and most had come with the fixes.** The lessons:

- Turning a guess into a stop is itself a guess. The importer took `vmstat`'s columns for several series, and `ozone` for a time zone. Refusing every empty flag
  kept the shipped unit file from starting a node.
- Sharing a rule can change the question. `machines silent` asked the availability report so that the rule stood once, and `retire --silent-for` then retired a live machine.
- A state that only the node can make must still be declarable, or no backup of it restores. Resets made two such states.
- A fix that remembers who called, or what was down, must also forget. A refused copy was dialled later; a retired target came back after a restart.
- A reader that gives a new meaning to something absent misreads old files. A restore took the waiting time that f8b9c46 left out of its backups for a pause.

None of these showed in the scripts, which all held, or in the seeded tests. Thirty-one were repaired, and four are open, two of them regressions: the
shorter hold, and the new relay's sums. Four of the repairs to the cluster are partial, and so leave a regression too. No new tester has tried the repairs.

## Second readings

Each changed test, and each copy of a script, was read by a tester who had not changed it. Four readings found something:

| test | finding | outcome |
|---|---|---|
| the upgrade test | levels near the horizon were kept from the released checker, and then judged by nobody | this program's checker judges the record too. The first try gave it all of it, and failed in CI on the old nodes' refusals there. Now each checker is spared only the other program's kind of reply at the horizon. That last change has had no second reading |
| the checker's rule on expiry | it excused more partial answers than its reason covers | narrowed |
| the model of rule 13 | the case that had failed reached 429 million states without a violation, never finished, and moved to `vast/`. The small cases that stand in for it have no facts | a case with facts covers its first 20 steps; [many larger cases are unfinished](bugs/sound-disk-discarded.md) |
| the seeded simulation | it never uses the early fence-out of a crashed peer | three seeds in seven use it |

Two more changes have had no second reading. `TestOneWrongClockMovesNeitherStartNorHorizon` confirmed a time that one clock of three had, which was a bug; it now expects that
refusal, and then moves a second clock. The other is `TestAnAdministratorTakesBackAWriteTokensRetraction`, which now sends `take_back`.

Three things were seen once, and are not explained: an imported sample that was absent with no hole, in a build with two fixes taken out; a crash inside the race
detector's runtime in `./client`; and a refusal in the recorded check with resets.

## What the fixes cost

`lacuna bench growth --nodes 3 --machines 4000 --days 8 --other-days 1 --duration 5s --mix levels`, on 32 idle cores, old and new in turn. The figures are
milliseconds of processor time, in the order of the runs. No difference is larger than the runs' own spread.

| each | f8b9c46 | 8960c86 |
|---|---|---|
| question about one site or machine | 1.16, 1.19, 1.21 | 1.11, 1.24, 1.22 |
| every site, hourly, a week | 7.40, 7.90, 9.70 | 8.00, 8.30, 8.60 |
| every source, all days | 6.00, 6.25, 7.50 | 6.50, 6.75, 6.25 |
| question of the mix | 2.28, 2.66, 2.34 | 2.37, 2.58, 2.24 |
| live write | 12.91, 17.59, 13.46 | 16.00, 17.93, 10.19 |
| 1,000 readings of backlog | 0.13, 0.18, 0.16 | 0.19, 0.11, 0.18 |

One figure did move. That benchmark's questions about every source came at 1,782, 1,809 and 1,569 a second before, and 1,098, 1,305 and 1,500 after. The step has only 40
questions, and an earlier comparison at 48d7e9a had 990, 1,614 and 1,697 against 1,209, 1,677 and 1,740, so it is probably noise.

The fence and the beliefs by themselves, with the Go benchmarks, from 7b7931c to ab0304f:

| each | before | after |
|---|---|---|
| a live write through three replicas, µs | 683, 497, 508 | 509, 483, 502 |
| a write of backlog, µs | 1,643, 1,435, 1,439 | 1,366, 1,433, 1,421 |
| decoding live JSON, ms | 3.99, 3.89, 3.63 | 4.18, 3.97, 4.07 |

The fence costs nothing that shows. Decoding takes about 5% longer. Not measured: the other fixes one by one, a cluster with tokens, where every read now needs the
lease, and the headline run at full size.
