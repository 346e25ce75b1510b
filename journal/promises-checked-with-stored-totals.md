# The promises, checked with stored totals and pools

Somebody who wrote none of the code recorded what clients sent and got back at 97d88382, while real nodes failed under load. **No answer had a wrong figure, and no saved reading was lost.**
Four of the ten loads [failed at first](#what-failed-at-first). We put each down to our scripts, changed those, and ran the same seed again, which passed. [A second reader](#a-second-reading) found two of those changes less strict, and **one stall of a relay is still unexplained.** The table is of the first run, except for pools.
All ten loads [passed at the first try at 014b3d6f](#again-at-014b3d6f). [The last check](promises-checked-last.md) covers later commits, and has found two causes of such a stall.

## Method

Ten loads ran on three to five nodes, three or four at a time on four cores of a busy host. Each had 40 to 100 s of faults.

- **Two ledgers** hold each answer between the least and the greatest state that the writes allow.
- **A twin.** A second cluster without faults got every change first, and ran 4fd1e827, which is from before stored totals, families and PromQL on columns. Repeated questions had to give its bytes, straight after each acknowledgement.
  For the sites without corrections, a script also worked out the true figure. The changes were late readings, terms, voids, retractions, take-backs, ends, histories, holds, intervals, broken limits and expiry.
- **Real agents and relays,** whose flags changed with and without a link, a copy from a real Prometheus, and a cluster that was lost and restored.
- **Pools** of a cloud, of an HA pair, of Slurm and of agents, whose members all give one known value.

The faults were kills, stops, reboots, pauses, cut and one-sided links, empty, old and damaged disks, joins and removals, wrong clocks, and 186 files of totals that were damaged, cut, swapped or put back.

| promises | comparisons | violations |
|---|---|---|
| saved; once | 300,368; 622,939. The other ledger had 181,095 readings and 5,488 answers | 0 |
| verdicts; the right source; declarations; late requests | 2,050; 6,385; 2,013; 32 | 0 |
| honest; bounds; monotonic; narrowing | 38,379; 21,377; 61,288; 61,288 | 0 |
| never silently wrong; shortened holds | 63; 6,550 | 0 |
| one fault; declarations go on; recovery and membership | 6,069; 107; 27 | 0 |
| repeated levels, `over` and availability | 3,117 with the twin, and 467 with the truth | 0 |
| expressions; sliding ranges; the present; pages | 981; 876; 533; 5 | 5 refusals, below |
| clocks | 4 wrong clocks and a jump of all, under the other checks | 0 |
| retention; resets; years | 244; 19,168; 6,334 | 0 |
| backups and restores | 20,659, and over 9 restores | 0 |
| agents; changes of their flags | 760; 80,462 | 4 that were late, below |
| series; scraping; relays | 129,377; 28,182; 100,984 | 0 |
| kept facts, after a lost cluster | 760 | the same 4 |
| import; copy | 299; 186 | 0 |
| corrections; acting; alerts | 53,336; 23,752; 1,216 | 0 |
| limits and overload: 1,200 connections of one user, beside 12 of each of two others | 4,502 wide answers, 28 small ones and 28 live writes. The three got 188, 192 and 191 answers | 0 |
| pools | 895,241, in the second run | 0 |
| the fifth version's folders, and its upgrade node by node | 3,744 answers with a twin of that version, and 991 with those from before. Its agents, relays and backups ran throughout | 0 |

**The checks can fail.** All 171 errors that were planted in the records were caught: 143 of 49 kinds in the ledgers, and 28 of 14 kinds for producers. So were 303 changed figures in repeated questions.
A build whose stored totals had neither holes nor parts in their proof gave 443 violations in 40 s.

**Not reached:** a missing sync, full or hung disks, a midnight, tightness beyond the first ledger's, S3 and prunes, revoked keys and sites' tokens, clones, replacements, quotas of series, vmagent, and nodes without AVX2.

## What failed at first

| what | verdict |
|---|---|
| An agent with a period of 4 s had not sent four kept readings again, 30 s after its last start. They showed as a tail | We first took this for a loss, since it showed again in 5 of 72 agents. But an agent audits its kept facts within ten periods of a start, and each restart begins that wait anew. Given more time, 72 of 72 sent everything. The load now waits 50 s |
| `/v1/now` got 422 while all clocks were 400 days behind | [As the manual says](../docs/reference/clocks.md#jumps). The twin's clocks were right, so such answers are no longer compared |
| A pool's relay sent nothing for its last 70 s, and the readings stayed in its spool | We blamed the script's proxy, which kept a dead connection open. With that mended, the same seed passed. [That does not explain it](#a-second-reading) |
| Nodes of the fifth version were refused in an upgrade that went to and fro | The script had removed the one node that held the upgrade back, so that had rightly ended. That fault is now left out of this load, whose second run checked 13,274 answers |

One check was changed beforehand. It demanded `complete` wherever `missing` is 0, and now allows for a range that ends after the request began, if the answer says so.
It still failed 4 times in 190,000 answers of other runs. In the two that we traced, a node that had just started called a range unended that had ended half a second before. No figure was wrong.

## Found on the way

While the speed work landed, 237,160 answers of 38 runs were compared with the twin, beside 1,751 spoilt files of totals. Most runs had other periods, and values near the edges of 16, 32 and 52 bits.
Stored totals, families and the new arithmetic gave no wrong answer. `stddev` and `stdvar` differ in their last digits, as does the room for rounding in their bounds. The groups of a top-k over series can come in another order.

| what | now |
|---|---|
| [An agent's first reading without a link kept its old labels](bugs/first-reading-without-a-link-keeps-old-labels.md) | Mended |
| [A refusal at one site shortened silences at the others](bugs/refusal-elsewhere-shortens-a-silence.md) | Mended |
| A list of names, or a label that the relay has too, left a pool out of a complete total | Mended |
| After a restore, a pool vouched again for time in which it had had a member that the archive had lost | Mended |
| An end before all of a machine's streams was refused with the wrong start | Mended |

Of 98 scripts of earlier bugs, 92 held at 97d88382. One more held when it was run again: at first its node was not ready in 90 s, and we have no log to say why. Four more hold with one step: a wait for the range's end, `--timezone`, passing over an object's twin, and `--trust-disk` with `--through`. The last upgrades the third version node by node, which is no longer offered.

## Again at 014b3d6f

A second reader ran the ten loads once, with the changed scripts and the new seed 7741, on four cores of a busy host. **There was no violation, and no load was run twice.**
That covers 18,526 answers of the recorder, 11,672 lines of the other ledger, 9,441 comparisons with a twin, 711,350 checks of pools, and 4,844 wide answers or refusals in a flood.

## A second reading

The second reader also read the changes to the scripts, and tried each explanation on the program.

| change | as strict? | could it hide a fault? |
|---|---|---|
| `/v1/now` is not compared for 8 s after all clocks jump | **No.** It passes over every such answer, and every report of availability, though only 422s had failed | It has not. With only the 422s excused, 2,565 replies of `/v1/now` in 12 jumps equalled the twin's. Reports of availability do differ, since they go by the node's clock. Some get 400 for lying in the future. Of 51 that we opened, 40 ended earlier and said so, and 11 differed only in the silent sources |
| The proxy of the pools ends dead connections | The checks are the same, but a fault has left the load | **Yes.** A connection that swallows a write, a declaration, a listing or a question for the time costs a relay 10 or 11 s, and not 70. And with the former proxy rebuilt, the same seed passed 6 times of 6 at 97d88382, so the passing rerun shows nothing. Another 29 freezes of relays stalled none. The failed run's folder is gone, and **the cause is unknown**. No figure was wrong in it |
| The upgrade to and fro has no joins or removals | **No.** Those are now left out altogether, where it needed only to spare the last earlier node | Not in this case. Of five nodes with two earlier ones, removing one kept the feature set at 4, as did stopping the other. Removing that too gave 5, and the fifth version then refused a folder. Changes of members amid an upgrade's other faults are no longer checked here |
| The load of the sites waits 50 s for kept readings | It is 20 s more lenient, but the manual promises only five minutes. The code looks within ten periods, which is 40 s | No loss, since each reading is still demanded |
| `complete` may be false where `missing` is 0 | Yes, for what is promised. It needs the warning, and a range that ends after the request began | No. It excuses only an answer that calls itself incomplete |

## Four late changes, tried from outside

These ran on real nodes at 014b3d6f.

| change | what was tried | result |
|---|---|---|
| Refusals below the HTTP server | 29 sequences over TLS, each on a connection that had just had such a refusal: writes, rules, pipelines, split heads and bodies, a body that looks like a question, chunks, `Expect`, HEAD, HTTP/1.0, and other, bad and missing tokens | Every reply was right and in order. But the change hid TLS from the handlers, which **switched off the joining of a large answer's records**: 251 to 280 writes of the node for 3.5 MB, against 50 to 105 before. a385004c mends that, and no test would notice it again |
| A relay's note of a target that is down | 19 stories with restarts | **Three kinds of wrong answer,** besides the listed one of a lost spool. [Two are mended, and one is listed](bugs/restart-forgets-a-target-that-was-down.md) |
| The hole in a slot that a stream and a target share | 32 machines that the fifth version counted twice, in both directions and with other periods and holds | All bounds of levels held after an upgrade, a restore over it, and a restore into a new cluster |
| One voucher for a sliding range | 1,817 ranges with 173,962 reused steps, beside 305 late writes and 21 retractions, which raced with a range 264 times | Each range showed one state of each source, with all that had been acknowledged |
