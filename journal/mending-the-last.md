# Mending the last

This follows [Mending what was left](mending-what-was-left.md), from 3c7cd51 on. That commit had 47 scripts of open bugs. [bugs/](bugs) has a file for each bug.

## How it went

Three new testers looked at the core, the clients and the operator's tools. The first found nothing in 12 recorded runs, with 806 faults, 711 resets, 4.8 million acknowledged readings and 220,470 answers.
The others found 13 bugs. The worst was [in the upgrade](bugs/upgrade-after-a-stop-doubts-for-ever.md): after a stop of over five minutes, backups of some machines could not be restored.
Two more took the repairs that had gone untested, and found seven, of which one was a regression.

Each group of fixes then went to a new tester. Seven of them found 32 bugs, and **17 were regressions of those very fixes**. Four more tried the repairs, and found 11, again mostly regressions.
What that taught:

- A rule that is right for all nodes can be wrong for one. The lease on the time was meant for a crash of all, and one node in a crash loop renewed it for ever.
- A barrier should be as narrow as its question. The inventory's own barrier waits for hung nodes of other shards, and [one shard's](bugs/stale-node-skips-doubt.md) tells the same.
- An allowance in a test hid a loss. The relay's stories allowed two holes in a phase, and 24 of their 55 holes were one bug of plain use. A tester counted them.
- The relay's sums got a seeded test that knows the truth. It found 27 wrong sums in 105,000 scrapes where the stories had none. Two of 2,500 further seeds still go wrong, and are listed.
- Refusing what is ambiguous refuses ordinary files too. Only real `sar` and `vmstat` showed that; the made-up files of the tests did not.
- One fix [was undone](bugs/planned-term-after-lost-cluster.md), since it broke merges that had worked. Another was narrowed, which [brought back a rare wrong answer](bugs/oldest-first-keeps-dropped-reading.md).

The list of open bugs grew to 67 scripts, though more were fixed than added. Many fixes left a narrower form of their bug, and each form has a script.
Restoring the oldest backup first beside a reset took three rounds, each of which traded one rare case for another. The inventory should remember its resets, and that is a change of format.

The recorded check was repeated at 0e38e6ee and a1054cd1, with resets and expiry and no bug excused: 343 faults, 200 resets, 1.9 million acknowledged readings and 96,486 answers, with no violation. It caught all 16 forgeries.
The nodes have changed once since, in ef5718d7.

**No tester has tried** ef5718d7 (a slow leader), 4da23f52 (headings with UTC), 40594f5e (restores) or da9011d6 (jobs with another interval). The last three began as patches of the testers who found their bugs.

**What was not tried.** These lose data or answer wrongly, and may have a fix that nobody built: `sum-omits-exporter-after-overlapping-reloads`, `dead-targets-stop-sum-after-several-reloads`,
`one-second-step-back-reopens-the-past`, `full-disks-and-slow-boot-reopen-the-past`, `far-forecast-settles-date-order` and `zone-in-unknown-words`.
These need a new format, which nobody built either: `planned-term-after-lost-cluster`, `backdated-stream-hides-reset`, `slow-dead-job-stops-sum-at-renaming`, `slow-job-costs-sums-at-relabelling`,
`backup-again-undoes-reset-of-planned-term`, `oldest-first-keeps-dropped-reading`,
`stale-node-dies-before-it-doubts`, `cut-off-node-keeps-undoubted-pauses` and `joined-unaware-spans-make-missing-grow`.

## Changed tests

| change | read by |
|---|---|
| the relay's stories of heirs, which allowed two holes in a phase | a tester, who found that too loose. They allow one |
| three scripts of open bugs in the relay, narrowed to what remains | the same tester |
| two cases of the model, from 22 steps to 31 and 25 | the tester of the last fixes to clocks |
| two tests of the record of the time, which follow a renamed field; the tests of writes without a hold; [the check's rule at the horizon](bugs/check-blames-partial-answer-at-horizon.md) | the tester who repeated the recorded check, with mutations. As strict |
| a story of the agent and a golden record, which went with the undone fix; another story, made stricter | the tester of the spool's repairs |
| `TestAHeadingIsAppliedOnlyIfItsZoneIsCertain`, which now demands a refusal of a place that does not fit | a developer who had not changed it. Stricter |
| two tests of leases, which now tell every node of the lease | a reader, who found one weaker in effect, since the fix for a slow leader gives the same status. It now demands the message too |

## The model

`pardon-one` and `resignation-one` with an old disk and a restart each filled `-bits 30` with 859 million states, in steps 32 and 26, with no violation. So their bounded cases now go to 31 and 25 steps.
That rests on those two runs; the bounded cases were not run again by themselves. The protocol between replicas has not changed since 3c7cd51.

## The outside scripts

| scripts | at | result |
|---|---|---|
| 279 of the second version's bugs, outside the storms | 8c360a31 | 258 hold as they are, and 12 with `--accept-pace`, `--merge` or the vouch added. Six are listed open bugs. Two have the former steps for a rehearsal and for taking a retraction back built in, and one failed to set up its read error |
| the 10 storms | ef5718d7 | nine held, two at a time beside other tests. `handshakes-starve-wide-questions` failed at a load of up to 100, and held three times of three by itself at 66eb18e2. We take that for shared cores, and did not prove it |
| 88 of the first version's bugs | ef5718d7 | 73 hold as they are, and 13 with those added steps, at 66eb18e2. Two need another set-up, and were last run with it at d48dd04 |

At 3c7cd51, 5,000 seeds of the simulation held. 47 of 48 seeds of whole nodes with faults of clocks, power and restarts held at 941dc0f6, and the other showed the fault in the check.

## What the fixes cost

[The headline run](cost-of-the-fixes.md) has all fixes together. These are the fixes to clocks, holds and the relay up to c3610dd9, old and new in turn on 32 cores of a shared host, in the order of the runs.
The cluster is `lacuna bench --nodes 3 --cpus 0-11 --machines 10000 --days 7 --other-days 1 --json --runs calm --mix levels --rate 200 --warmup 5s --duration 20s`.

| ms | 3c7cd51 | c3610dd9 |
|---|---|---|
| a live write, saved: median | 3.8, 3.7, 3.6 | 4.1, 3.8, 3.5 |
| the same, p99 | 8.8, 9.1, 8.7 | 9.7, 9.6, 7.7 |
| one site or machine, p99 | 7.6, 7.2, 7.0 | 8.7, 7.7, 6.7 |
| one site, a week, p99 | 15.7, 11.2, 10.2 | 16.4, 22.0, 15.6 |
| every site, hourly, a week, p99 | 39.7, 17.2, 21.8 | 26.9, 15.0, 15.7 |
| `BenchmarkQuestions/level/week/hour` | 1.62, 1.59, 1.89 | 1.53, 1.55, 1.83 |
| the relay's `BenchmarkSamples` | 6.49, 5.46, 7.82 | 6.61, 5.44, 5.62 |

Every pair of ranges overlaps, so the record of the time that each node syncs every 2 s shows no cost here. Not measured in turn: the relay's sums, and writes and questions under a shortened hold, which take
one more barrier each. No benchmark has either. Writes there that declare took about twice as long in one run on a busy machine.
[The try at full size](bugs/storms-at-full-size.md#nearer-to-full-size) has its own figures.
