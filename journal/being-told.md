# Being told, in place of guessing

## The problem

Commit 4ed53717 listed 10 ways to lose a reading and 26 to get a wrong answer. Most entries ended "this looks just like", and about half of the latest were
regressions of earlier patches: two scripts would pull opposite ways, and each patch for one broke the other. The code was guessing something that it could be told, or
that it could record when it happened.

## The decision

Sort the bugs by what is guessed, and replace each guess by a record or a refusal that names the mend. No new guess counts as a fix.

| what was guessed | what replaces it | what users pay |
|---|---|---|
| which targets belong to a sum; which senders are twins | [the selector, the sender's count, and flags](told-sums.md) | a selector for each sum |
| whether a disk is current | [a marker outside it, receipts](old-disks.md) and [kept facts](kept-facts.md) | one `--trust-disk` after a reboot beside a lost disk |
| whether a reset or a take-back lies between two backups | [corrections](corrections.md) that [travel in them](resets-in-backups.md) | a flag at a clash |
| which machines exist | [waiting](waiting-for-a-restore.md), and [stand-ins](stand-ins.md) | a vouch after a restore; `--replaces` after reinstalling a virtual machine |
| whether a step of the clock is noise | [the latest time shown](time-that-was-shown.md) | no answers about the present while no disk can be written |
| whether a write knew its hold | [a decision for each term](shortened-holds.md) | wide pauses in a doubting term |
| a file's zone, dates and series | [proof, or a flag](imports-by-proof.md) | more flags |
| whether rounding matters | [exact sums](exact-sums.md) | processor time |

## What it cost

The commits 4ed53717 and 3bdaed0 ran the headline in turn, three times each with no untimed run, on an otherwise idle virtual machine of 32 AMD EPYC cores. The command is
in [the manual](../docs/performance.md#the-headline-run). Waits are p99 in milliseconds, for each run in order. None failed, and none was wrong.

| | `over`, before | `over`, after | levels, before | levels, after |
|---|---|---|---|---|
| one site or machine, up to 24 hours | 18.1; 17.0; 18.3 | 20.1; 21.9; 20.0 | 13.5; 14.9; 11.6 | 13.5; 14.9; 12.4 |
| one site, a week, or its holes | 37.7; 38.5; 26.0 | 37.6; 39.1; 43.9 | 37.1; 28.0; 30.5 | 40.4; 35.4; 28.6 |
| every site, hourly, a week, on the hour | 87.0; 103.6; 93.0 | 137.2; 77.6; 106.2 | 66.1; 86.5; 91.3 | 90.5; 57.6; 86.0 |
| the same at any offset | 139.6; 226.0; 191.6 | 319.6; 168.8; 222.7 | 84.6; 76.7; 95.9 | 102.8; 54.9; 70.6 |
| any labels, range and step | 67.4; 64.4; 62.9 | 88.2; 53.0; 84.0 | 110.7; 98.7; 93.0 | 70.9; 79.0; 80.7 |
| 40,000 sources, 90 days, 13 million gaps | 210.6; 337.1; 308.0 | 501.3; 187.9; 292.4 | 109.3; 58.4; 66.3 | 130.3; 146.2; 155.4 |
| a live reading, saved | 15.0; 17.2; 15.0 | 15.7; 18.1; 16.0 | 12.9; 12.9; 12.5 | 13.9; 14.6; 13.4 |
| a live reading, saved and visible | 19.8; 21.4; 18.0 | 22.2; 20.4; 24.6 | 17.6; 23.5; 19.0 | 22.0; 24.8; 18.6 |
| the same, smallest sites | 17.7; 28.2; 19.7 | 20.7; 33.1; 18.8 | 16.6; 15.6; 15.6 | 17.7; 19.5; 17.1 |
| longest stall | 148; 148; 156 | 146; 155; 167 | 155; 149; 166 | 148; 147; 131 |
| failed node, start to ready, s | 0.7; 0.7; 0.7 | 0.7; 0.8; 0.7 | 1.1; 1.0; 0.9 | 0.9; 0.9; 1.0 |
| cores in use | 9.9; 9.1; 10.0 | 10.3; 11.5; 11.1 | 6.1; 6.1; 5.7 | 6.2; 6.6; 6.2 |

`over` takes 12% more cores by the medians, and its ranges do not overlap. Its smallest class waits a tenth longer, and now misses its goal. Levels take 2% more cores, their class of 90 days
waits twice as long, and live writes beside them a millisecond longer. The other ranges overlap, apart from level questions by labels, which were quicker for no reason that we know. The fixes were not timed one by one here;
[benchmarks of the scan](exact-sums-checked.md) put most of the cost on exact sums. A few small gains there, and the testers' later fixes, came after 3bdaed0.

## Wrong guesses

**That the code would shrink.** The designs were expected to delete some 9,500 lines. About 11,000 lines of source did go, some of them only to other files, and 20,000 came. A guess is
short, since it goes on. Its replacement has to keep what it cannot judge, remember why, name the mend, and take the matter up again once told. The relay, the spool and the restore all grew.

**That "refused until told" is done once the refusal exists.** Testers who had not written the code found wrong answers in the moments around the refusal: an upgrade that waited for a word and
answered as before meanwhile, totals that were complete for 30 s after a wait was ended, samples that waited and were then dropped for room. Ask of each such state what is answered during it, what
happens when it lasts, and what is answered just after it.

**That a proof is a proof everywhere.** A marker proved a folder current on the host that had written it, although the node had since run on another. A network card's address proved a machine the same, although
a cloned virtual machine has it too.

**That stories guard a fix.** [The seeded world](seeded-world.md) found six bugs in the new code that every story had passed.
