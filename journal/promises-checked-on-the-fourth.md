# The promises, checked on the fourth version

A tester who had written none of the code recorded 382,176 requests to 0db567d4, in 11 runs on 3 to 12 nodes. Beside kills, pauses and cut links, the faults were 128 slow, full, read-only, failing or hung disks,
33 faults of zones, 15 splits or pairs of nodes down, 28 wrong clocks, and 31 faults during a conversion. Several runs crossed midnight. **No record has a lost reading or a wrong figure.** The checker caught planted errors in partial answers, agents, scraping and relays.

| promises | comparisons | result, and what is left |
|---|---|---|
| saved; once | 7.9 M; 15.4 M | held |
| verdicts; the right source; late requests; shortened holds | 34 k; 114 k; 238; 125 k | held |
| declarations; honest, bounded, monotonic and narrowing answers | 52 k; 1.5 to 3.5 M each | held. Tightness was not judged |
| never silently wrong | 4,837 partial answers | held |
| one fault; declarations go on | 168 k; 1,738 | [one refused reset](bugs/reset-fails-beside-full-disk.md). Elections were not timed |
| recovery; membership | 321; 13 changes | held |
| clocks | 22 wrong clocks, 6 jumps, and probes | **broken:** [slow clocks](bugs/slow-clocks-reopen-past.md) and fast ones, found by reading. No jump lasted until it was believed |
| retention; resets | 11 k; 404 k | held |
| backups; restores | 670 k; 11 restores | held. Restored holes were not compared |
| agents, and their changes | 3,579; 25 k | held, by site only, and with no live clone |
| the upgrade from the third version | 3, with killed conversions | held, on small files |
| series; scraping; relays | 3.0 M; 18 k; 61 k | held, with no quota or full spool |
| kept facts | 2,441 readings after two restores | held. Receipts were not tried |
| import; copy | 12 k; 31 copies | held |
| corrections; acting; alerts; years | 1.0 M; 1.0 M; 13 k; 193 k | held, with no replacement |
| nights | in a folder only | no S3, prune or `verify` |
| access | 10,508 uses of revoked tokens, 2,092 replies to sites' tokens | held. Nodes' keys were not checked |
| limits and overload | 5 limits; 150 and 900 wide askers | held at 150. At 900 small questions got 429, but all shared three busy cores |

Not tried: hourly merges, the conversion of large files, and a failed sync before a power cut. One lead: a node that starts on a disk where it cannot create files calls its sound Raft state damaged, and sets it aside.

## Again, at d8c128c0

Another tester recorded 183,831 requests in six runs on 3 to 6 nodes, with the same faults. It also compared 19,440 queries and 6,100 expressions with an exact model of the manual's bounds, on 168 random archives.

| promises | result |
|---|---|
| saved; once; bounds; series; one fault; backups | **broken** by [labels that hardly compress](bugs/container-ids-give-wrong-complete-total.md), with no fault. That came with our accounting of memory, and no load had such labels |
| narrowing | **broken** [in the last digit](bugs/late-reading-leaves-delta-bounds.md) of `delta` and `rate`. Tightness held in 17,000 cells |
| limits and overload | not judged, since clients and five nodes shared three cores |
| all others | held. Clock jumps, clones, quotas, full spools, S3, prunes and nodes' keys were not in this load |

## At 63b5a04f

A tester who wrote none of the code recorded 180 s of load under faults, and checked all 38 promises. The fixes since that commit are not covered.
The one violation of 34 was the checker's fault, by its author's account. The checker skips answers that overlap a correction, where a separate script found a wrong one.

| promise | how it was checked | checks | violations | known bugs shown | not covered |
|---|---|---|---|---|---|
| 1 Saved | readings that were saved in an overload are shown; saved readings are shown; saved readings count; stored counts what was saved | 619,315 | 0 | old-disks-serve-the-past | a missing fsync, since a reboot is a kill without the marker |
| 2 Once | a reading comes back as sent; nothing is repeated or invented; stored counts only what was sent | 1,247,475 | 0 |  |  |
| 3 Verdicts | a refusal has a cause; at most one rival is saved; the rival that is shown has won | 2,881 | 0 |  |  |
| 4 The right source | nothing is saved beyond an end; retirements: a complete cell is the truth; retirements: bounds hold the truth | 8,563 | 0 |  |  |
| 5 Declarations | a declaration is whole; later requests see a declaration; nothing begins in answered time; terms: a complete cell is the truth; terms: bounds hold the truth | 9,294 | 0 |  |  |
| 6 Late requests | a late change gets its verdict; a late retraction undoes no take-back | 33 | 0 |  |  |
| 7 Honest | complete means that nothing is missing; every hole is listed; missing is that of the holes; only holes are listed | 89,830 | 0 |  |  |
| 8 Bounds | PromQL's bounds hold the truth; streams: a complete cell is the truth; streams: bounds hold the truth; the same bits from each replica | 56,123 | 0 | steadily-slow-clock-shifts-readings |  |
| 9 Monotonic | counts never go back | 150,191 | 0 | missing-grows-after-declaration |  |
| 10 Narrowing | bounds never widen | 150,191 | 0 |  | tightness |
| 11 Never silently wrong | a partial answer is true, and says what it lacks; every group is answered | 727 | 0 |  |  |
| 12 Shortened holds | no false pause | 14,848 | 0 | step-beyond-hold-passes-for-pause |  |
| 13 One fault | served beside one fault | 12,071 | 0 | first-and-last-stopped-do-not-serve, rivals-on-slow-disks-time-out |  |
| 14 Declarations go on | a declaration is saved within 2 s of the leader's death; changes go on beside one fault | 191 | 0 | crash-of-all-on-slow-disk-delays-declarations, half-done-declaration-stops-queries | the limit is 2 s for an election and a declaration together |
| 15 Recovery | the cluster becomes whole | 144 | 0 | fenced-out-node-cannot-return, lost-declaration-keeps-node-out, reboot-beside-fresh-silence, reboot-beside-lost-disk-waits, reboot-beside-lost-zone-never-leads, reboot-beside-unreadable-file-waits, reboot-with-former-holder-in-move |  |
| 16 Membership | a removed name cannot return; joins, drains, removals and replacements run under the checks of 1, 2 and 15 | 4 | 0 |  |  |
| 17 Clocks | nothing begins in answered time (all wrong); nothing begins in answered time (one wrong); one wrong clock moves no default start; one wrong clock refuses nothing; saved readings count; the past stays true, and does not expire | 5,774 | 0 | clocks-long-ahead-block-source |  |
| 18 Retention | only what is before the horizon is refused | 522 | 0 | full-at-upgrade-stays-full | a midnight |
| 19 A reset | a reset keeps the past; resets: a complete cell is the truth; resets: bounds hold the truth | 32,041 | 0 |  | a start in the future |
| 20 A backup | a backup succeeds beside one fault; a night has all that was saved | 67,444 | 0 |  |  |
| 21 A restore | a new cluster gives 422 until the vouch; a restore succeeds | 5 | 0 | early-vouch-lacks-move | holes, several backups, damage and clashes |
| 22 Nothing that reached the spool is lost | an agent's absence is no pause; an agent's value is stored once | 379 | 0 | lost-spool-alone-knew-machine | a full or damaged spool |
| 23 Changes | a reading counts under the labels of its flags; no false pause, and no machine counts twice; totals hold the truth beside a clone | 4,562 | 0 | whole-vm-copy-passes-for-cut-off-original | write tokens |
| 24 Nodes upgrade one at a time | a node may go back; a node starts with the new program; bounds hold the truth; saved readings come back as sent; the other nodes refuse nothing in a rolling upgrade | 16,936 | 0 |  | features that wait for the end |
| 25 Folders, spools and backups of all earlier versions open whole | an earlier backup opens whole; an earlier spool opens whole; earlier agents and relays go on working; earlier folders open whole; the third version's backup is refused at a void | 574 | 0 |  | the first two versions, whose programs are not here, and --trust-pauses |
| 26 Series | a scrape comes back whole; series: a complete cell is the truth; series: bounds hold the truth | 262,796 | 0 |  |  |
| 27 Scraping | a failed or cut scrape is never an absence; only whole scrapes are stored | 2,135 | 0 |  | quotas |
| 28 Relays | a whole scrape that got 204 is stored; bounds hold for scrapes, sums and HA pairs; only whole scrapes and sums count | 4,859 | 0 | admit-leaves-relabelled-scrapes, clock-set-while-relay-is-off-retracts-samples, lost-first-samples-pass-for-filter, undeclared-sum-passes-for-series, unheard-target-is-not-in-sum | a full spool |
| 29 Kept facts | another archive gets nothing before its restore; kept readings return after a restore; nodes on old disks stop at a later receipt | 515 | 0 | roll-back-drops-uncounted-tail |  |
| 30 Import | an imported row is stored once | 1,062 | 0 |  | bad files |
| 31 Copy | a copy succeeds beside one fault; bounds hold, and what is not whole is a hole; each whole scrape is stored once, and no other | 723 | 0 | backlog-under-copied-label-stays-a-tail |  |
| 32 Corrections | other time keeps its readings; retracted time is a tail; retractions: a complete cell is the truth; retractions: bounds hold the truth; voided time has no readings; voids: a complete cell is the truth; voids: bounds hold the truth | 98,056 | 0 |  | replacements |
| 33 Acting | a wait gives a true reason; a wait returns within 1 s; a wait returns within 4 s beside one fault; good enough is within the tolerance; good enough stays so | 57,973 | 0 |  |  |
| 34 Alerts | certain is true, and true is possible **(FAILED)** | 1,285 | 1 | import-of-history-resolves-alert | equality with Prometheus |
| 35 Nights | --repair makes a whole night; a night succeeds; verify names a damaged object | 3 | 0 |  | S3 and prunes |
| 36 Years, and retention by name | an expired range is refused | 14,165 | 0 |  | the scrub |
| 37 Keys, tokens and local users | a new token works at once; a removed node serves nothing; a removed node's key admits no node; a site's token changes no other site; a site's token sees no other site; no node serves a revoked token; only the named local users are admitted | 2,587 | 0 |  |  |
| 38 Limits and overload | a request over a limit is refused, and the limit is named; answers in an overload are true; askers get equal shares, within a factor of two; large questions get 200 or 429; live readings are saved; small questions are answered | 15,444 | 0 | sparse-days-make-a-file-each |  |
