# The last check of the promises

Somebody who wrote none of the features recorded what clients sent and got back, while real nodes failed under load. **No saved reading was lost, and no answer had a wrong figure.**
The first run, at 94ea62a0, found [a list of series that left out whole sites](bugs/list-of-series-omits-sites.md). The table is of a second run with the same seed, 9417, after that fix.
That program is 1b984185 without b4766189, which changes only `lacuna copy`.

**The same ten loads ran once more on the final code** (e5e9563e), with seed 5521, and found no violation. One load still counts as failed: of its 15 kinds of planted error, "take a gap for zeros" had only one line to go into, and was not caught there. We did not find out why, or run it again.

## Method

Ten loads ran on three to five nodes, three at a time on eight cores. Each had 25 to 150 s of faults.

- **Two ledgers** hold each answer between the least and the greatest state that the writes allow.
- **A twin** without faults got every change too. It ran c3b05317, which is from before the last speed work, with that one fix. Repeated and sliding questions had to get its answers, straight after each acknowledgement.
  The archive had 4.5 million readings of 476 machines over up to 112 days, so it used stored totals and families. For the sites without corrections, a script also worked out the true figures.
  Its 1,134 changes were late and live readings, voids, reversals, retractions, take-backs, given-up time, terms, ends, late machines, and wider and broken limits.
- **Three relays,** for remote write, scrapes and a pool, and **ten agents** were killed, frozen, cut off and given other flags. Their clusters were lost and restored.
- **The fifth version** was upgraded node by node in four loads, and to and fro in three of them.

The nodes' faults were kills, stops, reboots, pauses, cut and one-sided links, empty, old and damaged disks, joins and removals, and 191 files of totals that were damaged, cut, swapped or put back.
In four loads, one node in three ran without AVX-512, and in some of those without AVX2 too.

| promises | comparisons | violations |
|---|---|---|
| saved; once | 353,601; 723,734. The other ledger had 766,839 readings and 28,433 answers | 0 |
| verdicts; the right source; declarations; late requests | 9,351; 4,488; 2,482; 32 | 0 |
| honest; bounds; monotonic; narrowing | 44,203; 23,794; 68,047; 68,047 | 1 in the other ledger, below |
| never silently wrong; shortened holds | 133; 6,955 | 0 |
| one fault; declarations go on; recovery and membership | 7,345; 126; 28 | 0 |
| repeated levels; levels by labels; `over` | 1,619; 1,397; 1,985 with the twin, and 18,397 with the truth | 0 |
| expressions and sliding ranges; look-ups; readings and availability | 2,391; 169; 207 with the twin. Another 270 lists and counts of series were held against the truth | 0 |
| retention; resets; years | 238; 24,044; 7,303 | 0 |
| backups and restores | 34,981 | 0 |
| agents; changes of flags | 193; 18,939 for relays, and 1,810 series of agents | 0 |
| series; scraping; relays and their kept facts; pools | 165,894; 7,123; 14,547; 6,601 | 0 |
| no relay stalls | 509 looks. The longest lag was 7 s | 0 |
| import | 430 | 0 |
| corrections; acting; alerts | 58,531; 18,335; 1,200 | 0 |
| limits and overload: 2,800 connections of one user, beside 12 of each of two others | 37,155 wide answers or refusals, 57 small questions and 57 live writes. The three got 372, 259 and 259 answers | 0 |
| the fifth version's folders, and its upgrade | 4,284 answers with a twin of that version, 14,140 cells with the truth, and 1,023 answers with those from before | 0 |

**The one violation** is a reply of `/v1/readings` that was not `complete`, though `missing` was 0. Its range ended 130 ms after the request began, so that is right. But the manual says that a warning explains it, and that reply has none. We did not change the check, and the manual now says that lists of readings have no such warning.

**The checks can fail.** All 152 errors that were planted in the records were caught, and so were 776 changed figures in the twin's loads.
A build whose stored totals had neither holes nor parts in their proof gave 761 violations.

**Not reached:** wrong clocks, a missing sync, full or hung disks, a midnight, pages, S3 and prunes, tokens and keys under faults, `lacuna copy`, replacements, quotas, failed collectors, and real senders. The scripts of earlier bugs have some of those.

## What it found

| what | now |
|---|---|
| [A list of series left out whole sites](bugs/list-of-series-omits-sites.md). The twin had the fault too, so it showed only by chance | Mended |
| [A dead connection stalled a relay for minutes](bugs/dead-connection-after-an-outage-stalls-a-relay.md). One of its two causes takes just the 70 s that the check before could not explain | Mended |
| [One name that could not be translated cost an OTLP batch](otlp.md), and two series could become one | Mended |
| In the first run, an agent got another label just before a planned term, and 4 s went to a stand-in. Its bounds held | It was [listed](../docs/known-issues.md) already. The second run did not meet it |

While the speed work landed, 184,929 answers of 36 runs on 16 commits were compared with a twin. Apart from the differences below, all were equal.

## Changes to the scripts

All but the last followed a failure, and each was made before the first run above. A second reader has read this table, but not the scripts, and finds each reason sound.

| what failed | the change | as strict? |
|---|---|---|
| `stddev_over_time` differed from the twin's in the twelfth digit, and in the fifth for values of up to 2⁴⁴ that differ by a third | Deviations may differ by 10⁻¹⁰ of their size, and by 10⁻³ for that metric. Other expressions may by 10⁻¹², as before | Less |
| `timestamp` of a stream is certain more often, and has a lower `missing`, since the replicas evaluate it | It has left the twin's questions. Instead, 1,806 of its points were held against the truth once | Less |
| `missing` of a source with an interval differs from the fifth version's, as `UPGRADING.md` says | In the upgrade, only whether it is 0 is compared. The truth still bounds it from below | Less |
| A look-up left targets out, with a warning, while two nodes were away, as the manual says | That counts as a refusal, and it is asked again | Yes |
| An answer about a range that had not ended was not `complete` | That is allowed if it has the warning, as in the check before | Yes |
| An agent's conflict with its own past declared a second name, and retired it, as the manual says | A second name is allowed if it has ended empty | Less |
| A node logged a question that failed because its replica had just stopped serving | That line is no longer taken for a panic | Yes |
| A shrinking retention overtook every backup, so there was none to restore | If so, one is made after the load | Yes |
| The flood's users sent one question, so a modest user's went into the lane of repeats after one refusal. And one small question used a connection from before a restart | Each question differs, and connections are new | Less: equal questions got 142 answers to the flood's 920 |
| A planted error lay in cells whose tightness is not judged | It is planted in further lines until one is caught. In this run, the first three were | Yes |
| The end of an upgrade was told by a sign that the fifth version has already | It goes by the set of features | Stricter |

## The scripts of earlier bugs

Of 128, 125 hold at 94ea62a0. Five of those need a step:

| script | step |
|---|---|
| `certain-rule-counts-breach-twice` | a wait for the range's end |
| `titles-and-remarks-refused` | a time zone |
| `prune-removes-repaired-night` | passing over an object's twin |
| `night-keeps-readings-of-lost-past` | `--trust-disk` and `--through` |
| `old-void-hides-a-moved-machine` | stopping all nodes of the fourth version for the upgrade |

`key-removed-in-upgrade-admits-node` upgrades the third version node by node, which is no longer offered. The two scripts that put a virtual machine back were not run, for want of a guest's kernel.
