# Journal

Why Lacuna is built as it is. An entry has one decision: the problem, the options with their numbers, and why one won. Some report a test or a measurement instead.

Entries are of their time, and a later one may overrule them. "Earlier" marks a design that has since been replaced, wholly or in part. For the present, see
[the architecture](../docs/internals/architecture.md) and [the figures](../docs/performance.md). [The glossary](../docs/reference/glossary.md) explains the words.

**If you are new, read these five:**

1. [The model](model.md): how an answer says what it lacks.
2. [The main job](main-job.md): what was made fast, at the cost of what.
3. [Replication without a leader](no-leader.md): how a reading is kept.
4. [Format 3](format-3.md): how it is stored.
5. [The causes behind the bugs](bug-causes.md): what went wrong most often, counted over the files of [bugs/](bugs).

Then find your question: [answers](#what-an-answer-means), [machines and time](#machines-and-time), [feeding](#getting-readings-in), [series](#series-with-labels),
[replication](#keeping-readings-through-faults), [backups](#backups-and-restores), [storage](#storage), [speed](#answering-quickly), [overload](#overload),
[interfaces](#interfaces-and-access), [testing](#testing), [measuring](#measuring).

## What an answer means

| question | start with | then |
|---|---|---|
| How does the archive know that a reading is missing? | [the model](model.md) | [data that comes without sequence numbers](unnumbered-data.md) |
| Which wrong answers have no fix? | [two truths, one input](two-truths.md) | [an argument for each, with its second reading](two-truths); [what was fixed in expressions, rules and waits](answers-that-stand.md) |
| When does silence mean that a machine was off? | [a pause must be true](true-pauses.md) | [after a hold is shortened](shortened-holds.md); [the first release's agent](first-agents-pauses.md) |
| How is a site complete whose machines come and go? | [pools and rosters](pools.md) | |
| How does OpenTelemetry come in? | [as remote write without an `up`](otlp.md) | |
| Who should act on a wide answer? | [contacts and causes](why-an-answer-is-wide.md) | |
| What happens where the archive cannot know? | [being told, in place of guessing](being-told.md) | [readings that wait](waiting-readings.md); [the conditions that remain](last-wrong-totals.md) |
| How is a false reading taken back? | [one list of corrections](corrections.md) | [one view that applies them](view.md); [voids and replacements](voids.md); [testing them, and nights](voids-and-nights-tested.md) |
| What if a machine is described late? | [a named correction](late-descriptions.md) | [a site's own past](a-sites-own-past.md) |
| What bounds a hole once a value has broken its limit? | [broken limits](broken-limits.md) | |
| Why does every node give the same digits? | [exact sums](exact-sums.md) | [trying to break them](exact-sums-checked.md) |
| Can rounding decide a comparison? | [it never does](rulings-and-rounding.md) | [what is certain stays certain](lasting-rulings.md); [bounds that never widen](widest-bounds.md) |
| When is an incomplete answer good enough? | [tolerances, and waiting](waiting.md) | |

## Machines and time

| question | start with | then |
|---|---|---|
| Where is the list of machines kept? | [the inventory](inventory.md) | [machine ids](machine-ids.md) |
| How does a machine change its labels, site or period? | [terms](terms.md) | |
| What if the nodes' clocks are wrong? | [time that has really passed](clocks.md) | [time that was answered must not come again](time-that-was-shown.md) |
| What if a producer's clock is? | [a witness for the archive's time](witnessed-time.md) | [a clock that was ahead](producer-clocks.md) |
| What if two machines have one name? | [shared names](shared-names.md) | [a new agent under a known name](stand-ins.md); [a copy of a whole virtual machine](identical-copies.md) |

## Getting readings in

| question | start with | then |
|---|---|---|
| What path does a write take? | [forwarding and hedging](write-path.md) | [joining small writes](joined-writes.md); [a backlog's memory](backlog-memory.md); [the cost of a quiet day](quiet-day.md) |
| How is it encoded? | [a binary encoding](binary-encoding.md) | [parsing JSON](json-parsing.md) |
| How does a client number and deliver readings? | [the producer](producer.md) | [leaving a frozen node](client-failover.md) |
| Where do readings wait while a link is down? | [the spool](spool.md) | [its log](spool-log.md); [testing it](testing-spools.md); [what it remembers](spool-remembers.md); [what it has seen](seen-and-declared.md) |
| Under which labels does a relayed sample count? | [passed labels](passed-labels.md) | [a series' own value](own-labels.md) |
| What if two senders have one target? | [the second is a hole](two-senders.md) | [reading a sender](reading-a-sender.md) |
| How does a sample count that its term has no place for? | [substitutes](substitutes.md) | |
| How does the relay know that a sum of series is whole? | [sums that are told](told-sums.md) | [what broke in them](sums-tested.md); [sums without a count](untold-sums.md). Earlier: [which series feeds a source](relay-series.md) |
| How does an import know a file's zone and columns? | [it asks](importer-asks.md) | Earlier: [proof, or a flag](imports-by-proof.md) |
| How is history copied from a Prometheus? | [moving in](moving-in.md) | [trying it beside real relays](moving-in-tested.md); [covering all of the past](the-past-is-covered.md); [targets that fit their series](targets-fit-their-series.md) |
| How are jobs counted in Slurm and HTCondor? | [the commands](batch-commands.md) | |

## Series with labels

| question | start with | then |
|---|---|---|
| How can series come and go, and answers still be complete? | [a scrape is one fact](series-storage.md) | [how a target is declared](targets-are-streams.md) |
| How does a scrape reach the archive? | [gathering it from remote write](gathering-scrapes.md) | [scrapes in the spool](spooling-scrapes.md), [one record and one clock](one-record-one-clock.md) |
| What if an exporter's collector fails? | [a hole in one collector](failed-collectors.md) | [samples between scrapes](samples-between-scrapes.md) |
| Where do its samples lie? | [in the head and the files](series-files.md) | |
| How are series asked about? | [a group is a sum of rows](series-questions.md) | [making them lighter](lighter-series.md); [in PromQL](series-expressions.md); [testing that](series-expressions-tested.md); [their speed in wide federations](wide-federations.md) |
| Do the parts work together? | [series in use](series-in-use.md) | [in the seeded world](series-in-the-world.md); [repeated steps, and metrics before their term](repeats-and-uncounted-metrics.md); [checking those tails](uncounted-tails-checked.md) |

## Keeping readings through faults

| question | start with | then |
|---|---|---|
| Why has a shard no leader? | [replication without one](no-leader.md) | [conflicting writes on slow disks](rivals-on-slow-disks.md) |
| How does a node know that its disk is no old snapshot? | [markers and receipts](old-disks.md) | [trying to break them](old-disks-tested.md); [copies of a whole cluster](copies.md) |
| And that its process or its files were put back? | [stamps and marks](old-folders-and-processes.md) | |
| How could it serve after a power cut that one machine does not survive? | [witnesses](witnesses.md), which are modelled and not built | [trusting a disk by hand](trusting-a-disk.md) |
| Can a node start while a peer is dead? | [restarting beside one](dead-peer.md) | [with two sound replicas](sponsors.md); [with two that cannot read a file](two-unreadable-replicas.md) |
| How does Raft bear a lost or damaged disk? | [a voter on an old or empty one](raft-recovery.md) | [damage to its file](raft-damage.md) |
| What if a node is slow, but not dead? | [a sick node](sick-node.md) | |
| How long does a fault hold users up? | [its slowest moments](slowest-moments.md) | [catching up](catching-up.md) |
| How do nodes join and leave? | [moving replicas](membership.md) | [a move beside a lost disk](moves-beside-a-loss.md) |
| How far does a cluster grow? | [cells, and 96 nodes](growth.md) | [level homes](level-homes.md); [fewer shares, and 48 machines](even-load.md); [unequal disks](unequal-disks.md); [400,000 machines, and pages](large-cases.md); [what stopped scaling at first](scaling.md) |

## Backups and restores

| question | start with | then |
|---|---|---|
| Why is a backup no copy of the files? | [backups through the API](backup.md) | [resets travel in them](resets-in-backups.md) |
| How does a night cost only what has changed? | [the difference of its holes](nightly-backups.md) | |
| When may a backup be deleted? | [only on proof](deleting-on-proof.md) | [restores that leave nothing out](restores-that-leave-nothing-out.md) |
| What does a damaged object cost? | [that object](damaged-nights.md) | |
| Can one history count under two names? | [one yields](two-names-of-one-history.md) | |
| What stops a restore into the wrong cluster? | [the options](wrong-cluster.md) | |
| What do agents do until a lost cluster is restored? | [they wait](waiting-for-a-restore.md) | [testing restores and waits](restores-tested.md) |
| What of the readings since the last backup? | [producers send them again](kept-facts.md) | [where a later term has taken their time](kept-facts-under-a-later-term.md) |
| What of the declarations since then? | [lost terms wait for an administrator](lost-terms-wait.md) | [those that nobody can give back](overtaken-terms.md) |

## Storage

| question | start with | then |
|---|---|---|
| Why are there files for each day? | [the store](store-layout.md) | [a start that does not read them all](saved-index.md); [one with millions of streams](wide-starts.md) |
| What is in a file? | [format 3](format-3.md) | [its bytes](format-3-bytes.md); [checking it](format-3-checked.md). Earlier: [format 1](block-encoding.md); [format 2](rows.md) |
| Why is there no cache? | [the store without one](format-3-store.md) | [mapped files](mapped-files.md); [reading and merging under load](reading-in-a-storm.md). Earlier: [the cache](cache.md) |
| How are millions of gaps kept? | [holes in a tree](gap-structure.md) | [gaps in trains](trains.md) |
| How do years cost no memory? | [old holes on disk](old-holes.md) | [testing them, waits and keys](testing-years-waits-and-keys.md) |
| How is one metric kept for less time? | [retention by name](retention-by-name.md) | |
| How does a format change between releases? | [formats and versions](formats-and-versions.md) | [serving days that are not yet converted](unconverted-days.md) |
| Does expiry keep a node going? | [on full disks](full-disks.md) | [over three years](years.md) |

## Answering quickly

An `over` question reduces each source over time, and then combines the sources. A level question combines them at each instant first.

| question | start with | then |
|---|---|---|
| How is an `over` question scanned? | [where the bytes lie](in-place.md) | [cells by the batch](cells-by-the-batch.md); [without AVX-512](over-without-avx-512.md); [fusing its steps](sweeps-and-buckets.md). Earlier: [summaries](summaries.md); [side by side](scanning.md); [sweeping tiles](sweep.md) |
| How is a level worked out? | [running totals](running-totals.md), [kept in files](stored-totals.md) | [questions by labels](questions-by-labels.md); [wide questions](wide-questions.md), and [again](wide-questions-again.md); [relays and terms](levels-of-relays-and-terms.md); [where the time goes](where-the-time-goes.md); [at full size](totals-at-full-size.md); [tried from outside](speed-work-from-outside.md); [the standing mix](standing-mix.md); [from the files' totals](levels-from-files.md); [means of whole slices](whole-slices.md); [cut slices and peaks](cut-slices-and-peaks.md). Earlier: [cached totals](totals.md); [their cost](level-mix.md) |
| What can a scan leave out? | [visits to holes](regular-sources.md) | [sources that have ended](ended-sources.md) |
| What do relays and terms cost an `over` question? | [only seams and tails leave the vector path](over-for-relays-and-terms.md) | [small steps for all `over` questions](over-by-small-steps.md) |
| Where does PromQL run? | [on the replicas](expressions-on-replicas.md) | [columns of floats](columns-of-floats.md); [every kind of panel](every-kind-of-panel.md); [windows that slide](sliding-windows.md); [ranges that slide](sliding-ranges.md); [selecting and decoding series](selecting-series.md); [finding a series' own site or machine](own-label-search.md) |
| What does a question cost beside its scan? | [the floor](floor-outside-the-scan.md) | [sockets and goroutines](fixed-cost.md); [what is left](what-a-small-question-still-costs.md); [the first pass at it](answer-cost.md); [the second](serving-questions.md); [sharing barriers](shared-barriers.md). Earlier: [who writes the answer](answer-encoding.md) |
| What do the first and the slowest questions wait for? | [starts, and long tasks](first-and-slowest-questions.md) | |
| What does the compiler gain from a profile? | [guided builds](guided-builds.md) | |

## Overload

A storm is the backlog of many sites that reconnect at once.

| question | start with | then |
|---|---|---|
| Whose writes go first in a storm? | [admitting writes](storms.md) | [live readings first](live-first.md) |
| How does a cluster bear 40,000 connections? | [one for each agent](agents.md) | [clients that calm down](calm-clients.md) |
| Which question runs, waits or is refused? | [refusing at the door](the-door.md) | [yielding to small questions](yielding-to-small-questions.md); [under a quota](under-a-quota.md); [collecting garbage](collecting-garbage.md); [counting wakes](counting-wakes.md); [slots ahead of the plan](admission.md); [what wide questions wait for](wide-waits.md); [recovering from an overload](recovery.md). Earlier: [scheduling](query-scheduling.md); [busy and overloaded](overload.md) |
| What keeps requests from using up the memory? | [one account for all](request-memory.md) | |

## Interfaces and access

| question | start with | then |
|---|---|---|
| How do bounds fit into Prometheus's API? | [companion series](prometheus-api.md) | [rules and panels that know nothing of bounds](one-line-for-each-series.md) |
| What does PromQL mean when data is missing? | [expressions with bounds](bounded-expressions.md) | [levels](asking-levels.md); [a subquery's resolution](default-resolution.md) |
| How do Prometheus's rules meet `site` and `machine`? | [added labels](added-labels.md) | [counting absent scrapes once](counting-scrapes-once.md) |
| Why not Prometheus's label matchers? | [our own](matchers.md) | |
| What does a monthly report need? | [availability](availability.md) | [calendar steps](calendar.md) |
| Why does the node draw the charts? | [the web page](web-page.md) | |
| Who may do what? | [credentials in one step](credentials.md) | [sites that run themselves](site-tokens.md); [changing the CA](changing-the-ca.md); [a key for each node](node-keys.md) |
| How is the manual laid out? | [nine pages](nine-pages.md) | [by task](manual-by-task.md); [a first reading](a-first-reading.md) |
| How is the code laid out? | [folders by role](layout.md) | |
| What did each release change? | [the first five](earlier-releases.md) | |

## Testing

| question | start with | then |
|---|---|---|
| How are the promises checked on real processes? | [from the outside](fault-tests.md) | [the last check](promises-checked-last.md); [on separate machines](promises-checked.md); [on format 3](promises-checked-on-format-3.md); [on mapped reads and series](speed-work-checked.md); [on the fourth version](promises-checked-on-the-fourth.md); [with stored totals and pools](promises-checked-with-stored-totals.md); [which tests were changed since](changed-tests-checked.md) |
| How are rare orders of events found? | [one seeded world](seeded-world.md) | [fresh seeds after the fixes](fresh-seeds-after-the-fixes.md); [repeating one exactly](repeatable-worlds.md); [what thousands found](rare-worlds.md); [making it able to fail](a-world-that-can-fail.md); [what fresh seeds then found](what-fresh-seeds-found.md); [their holes and stand-ins](fresh-seeds-with-holes.md); [with day files](world-and-day-files.md); [the replicas alone](simulation.md); [whole nodes](whole-nodes.md) |
| Is the manual true? | [its procedures as tests](procedures-as-tests.md) | [its caveats, against the promises](promises-audited.md) |
| What bugs were found, and how were they mended? | [their causes](bug-causes.md) | the mending, in order: [first](mending-the-second-version.md), [second](mending-the-rest.md), [third](mending-what-was-left.md), [last](mending-the-last.md); [what the fixes cost](cost-of-the-fixes.md) |
| What can kill, stall or enter a node? | [series are weighed](weighed-series.md) | [keys, clocks, overloads and unexplained failures](guarding-the-nodes.md), [the stops that stay](stops-that-stay.md) |
| Who checks a fix? | [a review of the testers' own](mends-reviewed.md) | [changed tests](second-readings.md), and [later ones](changed-tests-second-reading.md); [answers before and after the speed work](speed-work-compared.md); [holds, time and imports](checking-holds-time-and-imports.md); [the last known losses](testing-known-losses.md) |
| How do the checks stay quick and steady? | [quick tests, and no silent skips](quick-tests.md) | [15 minutes on two cores](ci.md); [tests that failed by chance](tests-that-fail-by-chance.md) |

## Measuring

The headline is the benchmark of the main job: questions during a storm, while a node fails.

| question | start with | then |
|---|---|---|
| What is measured, and how? | [the main job](main-job.md) | [the method](measuring.md); [the headline in one command](whole-headline.md); [an asker that keeps up](asking-fast.md); [rules, dashboards, relays and terms](wider-benchmark.md); [PromQL beside a peer](exporters-benchmark.md) |
| How fast was each version on one host? | [today](headline-at-last.md); [with mapped files, three times](headline-three-times.md); [format 3 at first](headline-in-place.md) | before it: [the baseline](baseline.md); [the first version](first-version.md); [the second](second-version.md) |
| What was last measured on an earlier version? | [the earlier figures](earlier-figures.md) | |
| And on separate machines? | [where the time goes](where-the-time-goes.md); [with agents](six-machines-again.md); [format 3 at first](separate-machines.md) | before it: [six machines](six-machines.md); [full size, and 980 hosts](full-size.md) |
