# The manual's caveats, against the promises

The manual of f8b9c46 had 67 caveats that promised less than the users had asked for, and 28 places where two documents disagreed. Each was read against
the present code, the manual and [bugs/](bugs). The real program was run for the rows that say so; the other verdicts rest on reading, and on those files.
A name is a file in bugs/. "Known" means a row of [the known issues](../docs/known-issues.md) at the time of writing.

Three were still bugs, and are fixed: wrong clocks that lasted deleted days, questions that list holes exhausted a node, and a relay took two series for twins.

## Losses

| | the caveat | outcome |
|---|---|---|
| X1 | a wiped disk beside an old one gives wrong answers | no fix where no node can notice: `wiped-disk-beside-old-disk`. Known |
| X2 | `--trust-disk` on a snapshot loses readings | no bug: the operator's word. It is refused where a node knows better: `trust-disk-believed-on-empty-disk` |
| X3 | two disks that lie about fsync | no bug: two replicas lose data, and the promise covers one |
| X4 | going on after two lost disks drops what only they had | no bug: the shard stops until the operator accepts the loss |
| X5 | a wipe counts as a second loss while a sound disk is rebuilt, or beside a former holder's loss | the first is mended: `sound-disk-discarded`. The second is two lost disks |
| X6 | the model had a failing case, and leaves some faults out | mended: `sound-disk-discarded`. What it leaves out is a stated limit of a test |
| X7 | backlog beside a slow peer lies on only two disks | no bug: two are promised |
| X8 | wrong clocks that last delete days within the retention | **fixed here**: `lasting-wrong-clocks-delete-days` |
| X9 | a reset deletes a machine's past and copies it back | mended: `reset-beside-cut-link-wipes-history`. Dropping the future is what it is asked to do |
| X10 | a shorter retention deletes, and a restore leaves out what is too old | no bug: it needs `--yes`, and the restore counts them. See `longer-retention-restores-nothing-more` |
| X11 | a copied data folder takes a stopped node's place; forks get in | no bug: the operator must point it at the real cluster, as in a move. Forks: `copy-undoes-a-change`, `forked-inventory-stops-shards` |
| X12 | the relay acknowledges from its spool, which drops samples when full | mended: `k6-full-spool-drops-acknowledged`. The relay is the producer, and what it cannot save is a hole |
| X13 | an agent drops readings when its spool is full or damaged | no bug: none was acknowledged, and each is a hole |
| X14 | a `Producer` keeps nothing on disk | no bug, for the same reason |
| X15 | `retire` and `close` cannot be undone | no bug: they need `--yes`, and a machine can return in a new term |
| X16 | the first version's backup program leaves fields out | no fix: that program is released. The changelog has the step |

## Wrong answers

| | the caveat | outcome |
|---|---|---|
| X17 | bounds trust a limit until a value breaks it | no bug: a limit is its declarer's word, and none is guessed |
| X18 | an interval makes bounds too narrow | mended: `retracted-values-are-trusted`. Only `missing` goes by the interval, which the operator gives |
| X19 | evenly lost rows, and disputes, pass for complete in an import | mended: `k12-even-losses`, `skip-leaves-dispute-complete`. `--accept-pace` and `first` are the operator's word. No row is due before a last row's next multiple |
| X20 | a cut last value is taken as whole | mended: `k12-cut-last-cell` |
| X21 | a relayed sum lacks a series that is unseen or silent | mended where the sender tells: `relay-first-sum-lacks-other-exporter`, `relay-sum-takes-failed-exporter-for-zero`. No fix otherwise: `sum-goes-on-without-silent-series`. Run; known |
| X22 | other samples pass for retries, and other series for twins | mended: `k11-other-value-passes-for-retry`; **fixed here**: `relay-takes-exporters-replica-label-for-twins`. No fix without `up`. Run; known |
| X23 | the relay misses a dead target without `up`, and only logs an unmatched `--metric` | no bug: it has then heard of no such source. Machines that are declared beforehand are holes |
| X24 | a machine that is not declared counts in no answer | no fix: nothing tells of it. Its time becomes a tail once it is heard: `missing-grows-after-declaration`. Known |
| X25 | a clone passes for an original that has no link | no fix: `k13-brief-clone-leaves-no-trace`. Known |
| X26 | a rollback makes a false pause | mended: `k14-rollback-to-suspension-passes-for-pause`. `--trust-shutdowns` is the operator's word |
| X27 | the first version's agent claims false pauses | no fix for that program. Levels distrust them by default: `hold-trusts-unseen-pauses`. `over` counts readings, and none was taken |
| X28 | a `Producer` guesses that skipped slots are pauses | mended: `producer-stall-passes-for-pause` |
| X29 | `close`, `retire` and `vouch` make unknown time complete | no bug: that is their purpose, with `--yes` |
| X30 | a restored archive lacks later machines in complete totals | mended up to the restore, by the vouch: `restore-loses-retraction`. Open after it: `unvouched-present-lacks-machine`. Known |
| X31 | a restore loses later retractions | mended by the vouch: `restore-loses-retraction` |
| X32 | a restore takes a wrong cluster for its own; a pipe is restored in part | mended: it needs `--merge`. What a pipe did not bring is a hole, or refused |
| X33 | a shared queue, or a wrongly admitted double, counts twice | no bug: the operator declares both. See `admit-by-site-counts-twice`, `slurm-recipe-gives-zero-when-scontrol-fails` |
| X34 | a refused run over a seam is saved in part | no bug: each part is a run of its own, and stored once. The reply promises less than was done |
| X35 | with unequal calendar steps, cells are newer than totals | no bug: each is true of its moment, and `complete` is never too kind. See D7 |
| X36 | a node without a quorum gives partial answers from an old inventory | mended: it gives 503 |
| X37 | summaries, long lists of holes and PromQL lack some reports | no bug: the asker chooses that, and `/v1/query` counts gaps and tails for each source by default |
| X38 | groups that had ended are left out to keep a limit | no bug: they add nothing to the range. Those with a broken limit stay if they fit |
| X39 | an expression's bounds hold only if the point is there | no bug: `presence` says whether it is |
| X40 | the Prometheus API answers for an earlier instant, or with a warning | no bug: points have their true times, and nothing uncertain is a plain series |
| X41 | sums overflow, cancel, and differ in their last digits | mended: `sum-overflows-or-cancels`, `moderate-terms-cancel`. Open: `sum-differs-between-askings`. Known |
| X42 | `over` is no total; pandas skips NaN; a joint chart shades no holes | no bug: `over` is not the default, and the others have their bounds beside them |
| X43 | a site's token gets its site's totals | no bug: answers name the sites. See `readings-do-not-name-sites` |

## Counts and bounds that go back

| | the caveat | outcome |
|---|---|---|
| X44 | backdating, or a wider limit, lets the promises begin again | no fix, since the earlier answer was false: `missing-grows-after-declaration`. Known |
| X45 | a write token can retract, or shorten an interval, for good | the same. An administrator can take it back: `write-token-retracts-for-good`. Joined spans only say unknown |
| X46 | any token can make past time a tail, or backdate after a restore | the same; and `write-token-puts-figures-in-past` |
| X47 | a level changes when its group's earliest source expires | no bug by the definition of a level, which has none before that start; counts stay. A mean over the bucket of a return does change. Keeping it would mean keeping every machine's labels for ever |
| X48 | `over` bounds widen with an interval or a retraction | mended: `retracted-values-are-trusted` |
| X49 | one value beyond a limit makes a bound infinite | no bug: the narrower bound rested on a false limit |
| X50 | a restored archive knows less | no fix: the backup has no more. What it lacks is a hole |
| X51 | a gap or pause across a seam is a tail | no bug: wider than needed, and never wrong. A restore [left such a tail open](bugs/restore-loses-mark-after-seam.md) |

## Stops, leaks and security

| | the caveat | outcome |
|---|---|---|
| X52 | a crash just after a peer's death waits | mended for a crashed peer: `crash-beside-fresh-death`. Known for a silent one |
| X53 | of three nodes, a fenced-out one cannot return beside a dead one | `fenced-out-node-cannot-return`. Known |
| X54 | three nodes that are stopped in turn, or beside a frozen one | mended beside a frozen one: `stop-beside-frozen-node-blocks-declarations`. Known in turn: `fenced-out-node-cannot-return` |
| X55 | a restart in a move waits for the former holder | mended for one that was silent before its seat moved: `restart-in-move-waits-for-former-holder`. Known if it dies afterwards, beside a crash |
| X56 | questions fail in a storm beside a dead node | mended as far as one machine shows, and not run again at full size: `backlog-starves-wide-questions`, `storms-at-full-size`. Known beyond the limit on connections: `crowd-at-the-limit-breaks-writes` |
| X57 | questions fail during a rebuild, after a restart and at 1,000 a second | not reproduced on one machine, and open at full size: `storms-at-full-size`. Known, as is `overload-keeps-some-questions-waiting` |
| X58 | a lossy node gives 503, and a cut-off one says that it is ready | mended: `lossy-node-gives-503`. See D9 |
| X59 | new readings get 503 after all clocks jump, or a long stop | no bug: they wait, for seconds after a stop, where a guess would block sources or drop readings |
| X60 | a write waits for a retirement, and a question for a declaration | no bug for the write, which is sent again. Known for the question: `half-done-declaration-stops-queries` |
| X61 | a node without a quorum refuses all tokens | no bug: a refusal is allowed in a partition, and it cannot know of revocations |
| X62 | a node panics in an impossible state | no bug: its peers survive that as a crash |
| X63 | a write waits a minute on a dead connection, or for a hung disk | mended: `k24-write-hangs-on-dead-connection`. A node with a hung disk is the one that is down |
| X64 | the heap rises over years | mended: `heap-rises-over-years`. Memory for holes ends with their retention |
| X65 | expired days wait for a broken limit; sites and the inventory have limits | no bug: the wait is about a minute, and the limits are stated. See `sources-outgrow-the-quota` |
| X66 | a shared key, no encryption, trusted local users, a revoked `admin.token` | mended: `revoked-token-answered-at-cut-off-node`, `local-user-is-administrator`. The key and local writers are known. The rest are stated limits |
| X67 | the recorded check leaves some things out | no bug of the program: a stated limit of a test |
| K38 | a damaged spool of format 1 hangs its conversion | mended: `damaged-format-1-hangs` |
| K43 | some memory is not limited, or is counted late | mended: `sources-outgrow-the-quota`; **fixed here**: `listed-holes-exhaust-the-asked-node`. Run |

## Documents that disagreed

"The contract" is the description of the API from which the project began. It cannot change, so a departure from it is noted here, with its reason.

| | the disagreement | outcome |
|---|---|---|
| D1 | the README promised narrowing without the model's exception | the README names it |
| D2 | the model lacked resets and recalled horizons among what corrects the past | it has them. **Departure:** the contract lacks those, and retractions, intervals and waiting readings. Refusing them would keep a false answer complete |
| D3 | the promises hold "whatever the clocks say", yet clocks gave 503 and deleted days | no jump deletes: X8. **Departure:** the 503 stays, for the reason of X59, and the model says so |
| D4 | bounds only narrow, except for `over` and a broken limit | the first is mended: X48. The model names the second |
| D5 | `in_tail` counts slots, or intervals | **Departure:** intervals, for a source that declares one. Its fine slots would overstate what is missing many times over |
| D6 | a run is refused whole, except over a seam | the API's page names the exception, which the contract has too |
| D7 | cells and totals agree, except with calendar steps | **Departure:** unequal buckets take several scans; [calendar steps](calendar.md) has the reason. The API's page says so |
| D8 | only an administrator changes the past, yet any token can | **Departure:** a token may only make past time unknown, or name a start that a restore lost. Otherwise a producer could not tell the truth unattended |
| D9 | "ready" means all shards, or some | it means caught up on all, and a second replica in reach for one. The pages say so. **Departure** in that last part: otherwise one stopped shard would take sound nodes out of a load balancer |
| D10 | a declaration replies with the new version, or a later one | every later answer sees it: X36. **Departure:** it need not be the first that holds it, since a node may declare again after losing the leader |
| D11 | queries succeed with one replica down, yet fail in a storm | the promise stands. The cause that one machine shows is mended: X56 |
| D12 | a failure in a move costs nothing more, yet the former holder matters | the page on membership says that it counts as a replica |
| D13 | memory stays level, or does not | mended: X64 |
| D14 | a jump of the clocks blocks nothing, yet gives 503 | the changelog is corrected |
| D15 | a copy never reaches the original, yet can take its place | the changelog is corrected |
| D16 | a restored archive has holes for all that it lacks, yet time passed for complete | mended: X30, X31 |
| D17 | an import retracts all that is wrongly complete, yet `first` does not | the page says what each choice does |
| D18 | files go in any order, yet some in one command; nothing is guessed, yet a cut row was | the page says which files. Run. The guess is gone: X20 |
| D19 | `skip` leaves a gap, or a tail | a gap among the files, and a tail against the archive. Run; the page says so |
| D20 | Telegraf always gets 204, yet a full spool gives 503 | it gets 204 only in place of 400, as the page says |
| D21 | the agent claims only true pauses, yet a rollback made one | mended: X26 |
| D22 | both machines of a name count, or only one | the page says when each holds: X25 |
| D23 | `history` named no administrator | the API's page says that it needs `backdate`. Run |
| D24 | the two APIs differ in unknown parameters and the size of a form | the native rules point to the other's. Run |
| D25 | a cluster may grow sixfold, or 36-fold | the pages call one the advice, and the other the ceiling |
| D26 | levels named one case of wider bounds, and terms another | levels names both |
| D27 | no node answers a revoked token, yet one answered `admin.token` | mended: X66 |
| D28 | two losses stop a shard, or give wrong answers | they stop it if the replicas know. The pages say so, and point to X1 |
