# Journal

One file for each key decision: the problem, the options with their numbers, and why one won. Figures here
are those of their time; [docs/performance.md](../docs/performance.md) has the current ones.

[bugs/](bugs) has a file for each bug of the second version. [Mending them](mending-the-second-version.md), [the rest](mending-the-rest.md), [what was left](mending-what-was-left.md) and [the last](mending-the-last.md) have the account as a whole, and [what the fixes cost](cost-of-the-fixes.md).

Most bugs that were left after that were guesses. [What ending them took](being-told.md) has the account of the whole, and what it cost.

| area | decisions |
|---|---|
| being told | [one list of corrections, and the catalog](corrections.md); [one view of facts](view.md); [relayed sums and twins](told-sums.md); [clones](stand-ins.md); [old disks](old-disks.md); [facts that are kept](kept-facts.md); [lost terms](lost-terms-wait.md); [resets in backups](resets-in-backups.md); [waiting for a restore](waiting-for-a-restore.md); [time that was shown](time-that-was-shown.md); [shortened holds](shortened-holds.md); [imports](imports-by-proof.md); [exact sums](exact-sums.md); [a subquery's resolution](default-resolution.md); [the first agent's pauses](first-agents-pauses.md); [identical copies](identical-copies.md); [sums that nobody told of](untold-sums.md); [rounding and comparisons](rulings-and-rounding.md); [lost terms that others have overtaken](overtaken-terms.md) |
| testing that | [the seeded world](seeded-world.md); [that world and day files](world-and-day-files.md); [holds, time and imports](checking-holds-time-and-imports.md); [exact sums](exact-sums-checked.md); [restores](restores-tested.md); [old disks](old-disks-tested.md); [spools](testing-spools.md); [the relay](sums-tested.md); [the testers' own mends](mends-reviewed.md); [the last known losses](testing-known-losses.md) |
| decided, and yet to be built | [how to store series](series-storage.md) |
| format 3 | [the design](format-3.md); [its bytes](format-3-bytes.md); [the store](format-3-store.md); [scanning in place](in-place.md); [levels](levels-from-files.md); [all but the scan](serving-questions.md); [means of whole slices](whole-slices.md); [cut slices and peaks](cut-slices-and-peaks.md); [`over` without AVX-512](over-without-avx-512.md); [reading in a storm](reading-in-a-storm.md); [checked](format-3-checked.md); [the promises, checked on it](promises-checked-on-format-3.md); [the headline without caches](headline-in-place.md) |
| storms | [slots ahead of the plan](admission.md); [clients that calm down](calm-clients.md); [live readings first](live-first.md); [a quiet day](quiet-day.md); [the slowest moments of a fault](slowest-moments.md); [catching up](catching-up.md); [two unreadable replicas](two-unreadable-replicas.md) |
| goals | [the main job](main-job.md); [the baseline](baseline.md); [the first version, as measured](first-version.md); [the second](second-version.md); [six machines, old beside new](six-machines.md); [full size, and 980 hosts](full-size.md); [how it is measured](measuring.md); [the whole headline in one command](whole-headline.md); [an asker that keeps up](asking-fast.md); [how the promises are checked](fault-tests.md); [the promises on separate machines](promises-checked.md); [whole nodes under seeded faults](whole-nodes.md); [the manual's procedures as tests](procedures-as-tests.md); [all checks on two cores](ci.md) |
| the model | [anchors, holes and bounds](model.md); [numbering data that has no numbers](unnumbered-data.md); [which series feeds a source](relay-series.md) |
| storage | [day files](store-layout.md); [expiry on full disks](full-disks.md); [three years of passing machines](years.md); [block encoding](block-encoding.md); [rows of 64 sources](rows.md); [sweeping tiles](sweep.md); [regular sources](regular-sources.md); [the cache](cache.md); [the gap structure](gap-structure.md); [starting and converting](saved-index.md); [unconverted days](unconverted-days.md); [limits broken by expired readings](broken-limits.md) |
| replication | [no leader, and the draft that failed](no-leader.md); [restarting beside a dead peer](dead-peer.md); [returning through one survivor](sponsors.md); [a move beside a lost disk](moves-beside-a-loss.md); [rivals on slow disks](rivals-on-slow-disks.md); [sharing barriers](shared-barriers.md); [the seeded simulation](simulation.md) |
| writing | [forwarding and hedging](write-path.md); [admission in a storm](storms.md); [joining small writes](joined-writes.md); [parsing JSON](json-parsing.md); [the memory of a backlog](backlog-memory.md) |
| asking | [scanning](scanning.md); [summaries](summaries.md); [ended sources](ended-sources.md); [levels from totals](totals.md); [the cost of the level mix](level-mix.md); [scheduling](query-scheduling.md); [overload](overload.md); [memory and connections](request-memory.md); [matchers](matchers.md); [who writes the answer](answer-encoding.md); [what a question costs beside its scan](answer-cost.md); [the Prometheus API](prometheus-api.md); [one line for each series](one-line-for-each-series.md); [PromQL with bounds](bounded-expressions.md); [the page](web-page.md); [availability](availability.md); [calendar steps](calendar.md); [levels in PromQL, and holds for old streams](asking-levels.md) |
| the cluster | [the inventory](inventory.md); [machine ids](machine-ids.md); [terms](terms.md); [a Raft voter on an old disk](raft-recovery.md); [damage to its file](raft-damage.md); [moving replicas](membership.md); [credentials](credentials.md); [sites that run themselves](site-tokens.md); [changing the CA](changing-the-ca.md); [clocks](clocks.md); [copies and forks](copies.md); [formats and versions](formats-and-versions.md); [folders by role](layout.md); [backups](backup.md); [a restore into the wrong cluster](wrong-cluster.md); [a sick node](sick-node.md); [scaling](scaling.md); [cells, and 96 nodes again](growth.md) |
| clients | [the binary encoding](binary-encoding.md); [failover](client-failover.md); [40,000 agents](agents.md); [the producer](producer.md); [the spool](spool.md); [its log](spool-log.md); [true pauses](true-pauses.md); [machines that share a name](shared-names.md); [readings that wait](waiting-readings.md); [a producer's clock](producer-clocks.md); [batch commands](batch-commands.md) |
