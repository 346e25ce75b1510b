# Mending the rest

This follows [Mending the second version](mending-the-second-version.md), from 2bba2f6 on. That commit had 41 scripts of open bugs, and 13 bugs without one.
[bugs/](bugs) has a file for each bug. [Second readings](second-readings.md) has the old changes to tests, and [the audit](promises-audited.md) the documents' caveats.

## How it went

Three new testers, of the core, of the clients and of the operator's tools, found 25 bugs at 2bba2f6. One lost readings: a late copy of a reset. The unexplained refusal in the
earlier record is probably a write beside a revival, which now has a script. Their five recorded runs, with 1.13 million readings and 72,600 answers, showed no loss and no wrong answer.

All ten storms were mended, and so were sums that cancel, pauses under a shortened hold, late requests without a ticket, and most of the heap's growth.
Eight more testers then read the fixes, and **found 37 bugs, of which about two thirds had come with a fix.** The worst of the others was an old one: a voter that was added beside a crash could be
forgotten, and an acknowledged declaration lost with one disk. The model had shown that run, and nobody had tried it on processes.

What the regressions teach:

- A repair is as likely to break something as a fix. The doubt under a shortened hold went through four rounds. The third stopped every released agent with two metrics under such a hold,
  because no test had two sources on one machine, and the test's inventory did not validate what it was given.
- Exactness costs most where nothing cancels. One reading of -1 among idle machines sent a whole question on a second trip. Limiting that trip then took values from complete points.
- "All my links lose packets" is true of every node when the network loses them, so all left the load balancer together.
- An exemption needs evidence, not a shape. The importer let whatever looked like a date pass, and switch ports look like dates. It now asks whether the column agrees with the row's time.
- Two fixes can exclude each other. A new relay cannot tell a first backlog from one whose start was lost with a spool. We stored it, got a wrong complete sum, and went back to the hole.

The repairs that followed the last testers have had no tester of their own: a3c693c and all later commits but 471c9e4.

## Changed tests

Testers who had not made them read the changes up to 471c9e4. They found several weaker than before, which were tightened, and one flaky, whose cause was in the client. Two remain weaker: no case of the model
shows that a handover's leap is needed, and `TestFullBufferLeavesAGap` allowed up to four readings on their way where it had allowed one, which [hid a bug](bugs/full-buffer-keeps-oldest-readings.md).

These have had no second reading: the agent's seeded recoveries and two stories of the relay (stricter, by their author), `TestANodeWithARevisionThatTheVotersLostIsKeptOut`, which raced the dropping of a branch,
`TestANodeIsLossyOnlyIfAllItsLinksAre`, the tests in `protocolmodel/voters`, two tests of the recount's limits, and the importer's case of a text that wanders, which was taken out when such a text began to stop an import.
The outside recorder's rule at a seam was changed to the manual's new one.

With the machine's load above 100, thirteen scripts under the race detector did not get their clusters ready within a minute. Four tests of `e2e` timed out likewise at a load of 200.
None was changed, and all pass at a load of 50. The cause was not traced further.

## What the fixes cost

Old and new ran in turn on 32 cores of a shared host. The figures are in the order of the runs.

The headline run with 10 days of one metric and one day of the others, `--warmup 15s`, and each program's own `lacuna bench`. No request failed, and no answer was wrong.

| p99, ms | f8b9c46 | da1f734 |
|---|---|---|
| one site or machine | 17.9, 14.3, 16.5 | 16.9, 17.0, 19.5 |
| one site, a week | 38.0, 22.4, 27.2 | 24.9, 36.1, 29.3 |
| every site, hourly, a week | 79.6, 77.2, 66.5 | 77.1, 57.5, 69.0 |
| the same, until now | 94.6, 79.4, 83.0 | 81.4, 66.3, 106.5 |
| any labels | 41.8, 33.2, 40.5 | 39.4, 47.9, 56.5 |
| every source, all days | 77.7, 57.8, 86.0 | 52.9, 73.6, 71.9 |
| a live write, saved | 16.1, 14.4, 20.8 | 15.2, 14.9, 24.6 |
| cores in use | 7.5, 6.5, 7.2 | 6.8, 7.1, 7.6 |

Every pair of ranges overlaps. Questions with labels may be a fifth slower. The host held back the cores in the first and third runs of the old program, and in the third of the new.

| | 2bba2f6 | after |
|---|---|---|
| `bench growth` as before, at 37477f5: a question of the level mix, ms of processor time | 2.47, 3.02, 2.75 | 2.58, 2.65, 2.47 |
| the same, 1,000 readings of backlog | 0.13, 0.11, 0.17 | 0.12, 0.26, 0.19 |
| `BenchmarkQuestions/level/week/hour` at bd0d587, ms | 3.9, 4.4, 3.2 | 4.6, 2.9, 2.6 |
| `BenchmarkQuestions/week/offset`, ms | 8.4, 9.1, 5.6 | 9.0, 6.0, 8.8 |
| `BenchmarkDecodeJSON/live`, ms | 3.7, 5.8, 3.9 | 5.9, 5.7, 5.0 |
| the relay's `BenchmarkSamples`, ms | 5.2, 9.0, 5.7 | 10.7, 10.7, 8.6 |

The last four rows are noisy: the same program varied by 70%. Still, the relay and the cost of backlog were slower in most runs, and may really be. These data have no negative values, so they do not show the cost
of exact sums, which is in that bug's file. Not measured: the fixes one by one, a cluster with tokens, and the headline run with all 90 days.

## The outside scripts

At 2e6309d, 269 of the 279 scripts outside the storms held, some as the copies with an added step. Two more held as such copies in a run of their own. Six are listed open bugs. The set-ups of
`hold-skips-forgotten-days` and `passing-read-error-deletes-sound-files` failed as before. The storms' scripts and the cases of gray failures were run with their fixes. The older cases were not run as a whole.

Two more scripts pass only as copies that nobody else has read. That of the forgotten voter restarts the crashed node if the declaration waits for it. That of a stop after rivals gives its question the 40 s that its write has.
