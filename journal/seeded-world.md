# One seeded world for the whole system

## The problem

Seeded tests stopped at the replicas. Around them stood hundreds of stories, each pinning one heuristic, and in the last
fixes of 4ed53717 17 of 32 new bugs were regressions. The episodes in `lab/chaos` had real nodes and a judge, but no agent,
relay or restore, and their seed fixed only the faults. Nor could any test tell a fix from "always answer unknown".

## Choices

| question | options | chosen, and why |
|---|---|---|
| how to drive the product | build agents and relays from their packages; run processes; call the commands in one process | the commands. Processes cannot share virtual time. The packages' settings changed in most fixes of this round, and a mend is named as a flag. It took three fields on `cli.Console` |
| what the truth is | model slots, holds and terms again, as the judge does; or make the truth independent of them | independent. A value stands for 10 s, every period divides that, and every producer reads in the first slot. So the level is known whatever the archive has declared, in 50 lines. The price: no truth for `over=sum`, `over=avg` or groups by a label that changes. Those are only held to never going back, and to being the same on every node |
| what "exactly the lost" means | a share of complete cells; decode the acknowledgements; excuses | excuses. Each action states the time that it may cost. A lost spool excuses just the readings that the archive had never shown. Acknowledgements would be a little stricter, but tie the harness to the encoding |
| where a run lives | goroutines of one test; a process for each | a process, on one core. A node's panic then ends one run, and can be shrunk like any failure |
| what is replayed | a seed; a list | a list. Each line draws its own chances from its text, so dropping one changes no other |

An idle cluster of three costs 0.5 s of a core for each virtual minute, nearly half of it in the replicas' ticks. A seed takes 7 s on
an idle machine and 13 s on a busy one. A run on old disks may wait 20 virtual minutes for a spool to look for holes, so only one seed in eight draws one.

## What it finds in 4ed53717

The harness of "Allow for a return that only a lost spool knew of" ran on that release's source. That needed the commit "Let tests run commands on a network
and a machine of their own", an unused field for the hardware, and two small additions to `lab/chaos` for crashes and old disks. The demands for kept readings and exact sums were off, since almost every seed would have stopped there. Of seeds 1 to 80, 27 failed. These were shrunk:

| bug | seed | shrunk list |
|---|---|---|
| a clone passes for its cut-off original: a complete 33.94, where the truth is 82.47 | 10 | `start a3`, `heal`, `unlink a3`, `clone a3 spool`, and waits |
| a sum omits a job that was never up | 27 | `start r1`, `exporter e1 gpu down`, `wait 25s` |
| an older backup undoes a take-back | 17 | `fleet 4`, `retract f1 2m 10s`, `backup`, `take-back f1`, `restore 2` |
| a term is only planned when the cluster is lost, and the restore fails or splits the machine | 35, 56 | `start a1`, `flag-period a1 5s`, `backup`, `backup`, `lose-cluster` |
| the oldest backup first, around a reset of a planned term, leaves that time a hole for good | 34 | `start a1`, `heal`, `plan a1 2m`, `write-ahead a1 3m`, `backup`, `reset a1`, `backup`, `lose-cluster`, `restore 1`, and waits |
| a sum differs between askings, so bounds move outwards. With the demand for exact sums on | 2, 4, 5 and 6, of 2 to 7 | not shrunk |

Lists that were written from the known issues show two more there: totals of the present lack a machine after a restore, and nodes on old disks lose readings for good.
The first passed until the harness also asked about the present alone. Its questions had all begun in restored time, and were rightly refused.

## What it found in the fixes

| bug | list in `testdata` |
|---|---|
| with the older backup first, a reset machine was split, and its kept readings were stored twice | `oldest-first-splits-reset-machine` |
| kept readings came back after one restore, but not after a second | `cluster-is-lost-twice` |
| when twins' backlogs reached a new relay together, a sound sum was retracted | `twin-begins-in-a-backlog` |
| a restart just after a restore put off the search for lost readings, by up to an hour | `relay-restarts-after-restore` |
| a spool that was copied before its first reading got a stand-in on the same hardware | `spool-is-copied-before-its-first-reading` |
| after an admit, one slot stayed a tail before a relay's declared start. 4ed53717 has that too | `admitted-relay-readings-join-the-start` |

All but the first give no wrong figure. Only the demand for exactness shows them.

## Wrong guesses

- The first drawing chose every argument at random. Most lines named a machine that had never started, and 64 seeds found two bugs of 4ed53717.
  Keeping to running machines, and drawing whole plots such as "retract, back up, take back, restore", made 24 of 80 fail, a few by faults of the harness.
- Most early failures were the harness's own. Each became an excuse only where the manual says the same: a tail begins where the last reading's slot ends; a pause across a seam is
  a tail; a write token cannot backdate a lost term; nobody knows of a machine whose only witness was a lost spool.
- The operator needed mends that no list had foreseen. A cluster that is lost twice leaves spools waiting for an archive of which there is no backup.

## Left out

Wrong clocks on agents and relays, moves between sites, expiry, a spool that is full or torn, and questions in the middle of an operator's command. False readings are always reset before their time comes.
The episodes and the packages' own tests cover most of these, each alone. Goroutines are not scheduled by the seed, so two failures of some twenty did not show again when shrunk.

## An excuse that is wider than it need be

Once a lost spool has taken part of a scrape, the operator never gives that relay `--whole-before`, and its later backlogs of sums
may stay holes. The flag has no lower end, so it would be a lie about that one scrape.
