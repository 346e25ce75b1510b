# What the first five versions changed

These are the long lists that the changelog had. [The upgrade steps](../UPGRADING.md) are kept apart, since they still hold.

## The fifth version (commit 448d370c)

This version only fixes bugs. [The known issues](../docs/known-issues.md) are those that remain.

### Fixed

- While a machine waited for `lost-terms.json`, totals of a metric that was added before those terms lacked it.
- If a lost machine was declared by hand with other labels, its kept readings were not sent again, and totals were complete without them. A restore under `NAME@START` could count readings that a stand-in had too.
- After several changes of a producer's flags without a link, readings could count at the wrong site, bounds could lack a wider limit, and totals an added metric. So could totals lack a clone at a full quota, or have old labels after a lost term was refused.
- An expression or a query by calendar that overlapped a replacement, a void or their reversal could mix both states. So could an expression with a retraction, a take-back or an import.
- A Go program with its own transport sent requests to a removed node. A backlog counted under a later `--label` if a copy had declared its machine first. An empty term at another site ended a void by site.
- A cell could be marked `good_enough` because of readings that its figures did not have yet.
- The importer read times without a zone as UTC beside others with an offset, `1 234` between spaces as 234, and a row such as `Cluster total` as a machine.
- A new target widened PromQL answers about the past of streams with its metric. A late copy of a declaration widened the limits of a target's later term, or brought a retired stream back. A sum of streams and series was wider in a range in which a machine's labels changed.
- A relay dropped its first reading after time that `lacuna copy` had filled. An added sum could be a hole from before its flag, and a restart could leave a stream a tail after its metric had gone to `--series`.
- If a machine changed a label that some sum has lost, expressions were refused that did not name it. `lacuna machines admit` could leave out a machine whose labels had changed in its first slot.
- Scrapes were set aside, and left a hole, when a selector was dropped, a target's labels changed or a retired stream returned.
- Readings counted under old labels for minutes after a `--pass-label` changed, and for seconds after a write token's flags did. Questions by a passed label were refused if a machine with a sum had once lacked it.
- A relay left no hole for a backlog in which a target had earlier labels, and set scrapes aside when a label of two targets of one machine changed.
- A total could be complete without an added metric whose scrapes failed. A stream whose readings waited could count as off just after a seam.
- New labels were ignored before a planned retirement, and a returning machine counted under its last labels throughout.
- With `--trust-shutdowns`, another host's exporter counted as off with the agent. A relay now retracts samples that are over an interval ahead, and a spool the time of a void that a restore has lost.
- A backlog counted under later labels if its machine was declared by hand after a loss, or its spool was upgraded with new flags before its first link.
- Readings were set aside when a metric went between a stream and `--series`, and when selectors changed together with the period.
- A kept reading was not sent again if a restore had put another epoch before it.
- A series counted twice in a bucket where its exporter began or ceased to give a label that its machine has too.
- `missing` could grow for a source whose times jitter, and in a join it depended on the range. Doubted pauses counted as `may_fill`.
- A rounded root, power or deviation could pass for exact, and the bounds of `delta` and `rate` could be a last digit too narrow. A figure such as 0.9999996 is shown as `1.00000`, and no longer as `1`.
- The page called the totals of a partial answer complete. A misspelt label of series gets a warning from expressions, `/v1/now` and `/v1/availability`.
- Long series, series that change or come and go, and patterns in profiles or waiting queries could exhaust the nodes' memory, stop backups, or stop a shard. Folders that were left crashing at each start now open. A query about very many series gets 413 somewhat sooner.
- Running agents, relays and Go clients went on trusting a removed node's certificate. Behind `HTTPS_PROXY`, they took up no new CA.
- A start on a disk that takes no new file set sound Raft state aside. Beside a dead node, a busy one said that it was not ready whenever a heartbeat was late. A hung disk freezes its node less often.
- If most nodes' clocks were slow, a machine that was declared without a start began in answered time.
- A void by site or label that had an end went on hiding a machine that had left. The Python client's `void` refuses times such as `"now"`, which it read in the wrong zone.
- A relay set whole scrapes aside after a change of `--interval` while an older one waited, and under `--alike same` if one job spelt a machine in two ways.
- The bounds of a subquery under an aggregation could miss the truth if two series had the same labels.
- One declaration with many summed labels could stall the inventory.
- In a sandbox without netlink, every local user was an administrator. A removed node could pose as a member with a shared key, or add nodes if it was removed during an upgrade. A refused `--url` showed its password. A site's token now gets 403 from `/v1/backup/…`, and from `/v1/labels` about another site.
- An emptied member could join a second archive. A disk that was lost during a replacement could stop shards, and a full one could fail a reset.
- In an overload, a week of a few hundred machines had small queries refused with it. A node heeds a cgroup's `memory.high`.
- A prune, and `backup --overwrite`, give up a backup only if a later one has all its readings and declarations. A prune prints `KEPT` and the reason otherwise; `--drop` gives the night up.
- Without `--night`, a restore also takes the nights that have what the last one lacks: after an interrupted restore, `--trust-disk` or a move. It names those that it leaves out.
- After all nodes were rebooted, and with `--repair`, a night compares what it takes over with the archive. `GET /v1/cluster` has `series` and `break`.
- A restore into its own cluster reports clashes as any other does, and every restore fails if a declaration of the backup is left over. It no longer undoes a take-back of doubts or a shortened interval, revives an expired term, or takes a machine that old disks lack for expired.
- Backups by an administrator carry revocations, and a restore repeats them. That may end the token in `admin.token`.
- S3 transfers that stall for 30 s begin again, a stray 404 is not believed, and `verify` and `--repair` treat an unreadable object as damage. A prune leaves a folder of backups within its own alone.
- After a restore, totals were complete without what a quota had refused, and under labels that only an absent agent or relay knew to be outdated.
- If an older backup was restored first, a limit that was taken back stayed wide, and two machines could swap names. PromQL counted a machine twice that a restore had split.
- After a restore, `retire --at last` ended a machine at its start if its readings had expired by name. The backup of an archive's successor needed `--merge` after the archive's own.
- A restore left out the readings that a producer's new epoch overlapped. They now fill its tails, or are set aside.
- A target's shorter retention, or a start in 1970, no longer stops backups.
- After a restore, agents and relays did not declare some machines and streams again, and did not send their saved readings.
- A failed write, a kill, a change of permissions or very large scrapes made a spool delete its saved readings. A full spool dropped more than it had to.
- Readings counted under the old labels or site after a change without a link, and in a new spool.
- The readings of a retired stream or target that returned were dropped. A relay's `up` of 0 undid a machine's retirement, and a relay undid the take-back of its retraction.
- Removing one of two exporters of a job gave its name to the other.
- Totals were complete without a relabelled target, without what a full spool had no room for, and without what a quota had refused.
- `unnamed@SITE` had one machine's limits, and a file system in an emergency counted as free.
- `lacuna machines retire --metric` could miss a term that began at the same moment.
- A selector of several names, or one under `lookback_delta`, could get the targets or the result of another.
- A series counted twice in a window if a term gave its machine a label that it already had.
- A rule at `/possible` could miss a breach, and one at `/certain` count it twice or show the wrong bound.
- Levels of series over about 100 days old failed.
- Waits ended too early for time in the future, or for a row that may have no value, and too late beside a hole outside their window.
- `__type__` and `__unit__` kept series from joining.
- One target's shorter retention hid other targets' series from the Prometheus API's lists.
- The Python client's `void` took a NumPy integer for nanoseconds, and `"2027"` for milliseconds.
- On the page, a narrow band looked exact, "Chart this machine" dropped the matchers, voided time got false reasons, and two kinds of download went wrong.
- A level of very large values could take minutes.
- During an upgrade from the third version, a complete cell could have two bounds. An upgraded node now gives 503 for such a question until each shard has an upgraded replica.
- `lacuna copy` no longer gives complete totals without a machine that was silent at `--from`, retired, or at another site, or whose first samples the old archive had lost. It heeds matchers on external labels, follows a `--pass-label` that goes or changes between copies, spells `le` and `quantile` as a relay that scrapes does, and makes no false pause when a second Prometheus fills an outage.
- History whose site or labels fit none of a machine's terms is copied as `NAME@TIME`, with the label `history_of`. One machine's conflict, or a label that is not UTF-8, no longer stops a copy. The summary names what is left out.
- A later copy can [add metrics](../docs/reference/import.md#adding-metrics) to a target. More series of a stored metric are a tail, and to find those, a repeated copy reads as much as the first. A copied series is one in queries, also where its labels come back. Series that lack a label of their `up` no longer get it back. A copy stops if it could count a machine at its old site and at its new one. If two sites have machines of one name, give `--alike distinct`.
- Every copy now reads `up` and each `--metric` from the old archive's beginning, so a short range takes longer. A target that went away before `--from` is a tail until you retire it.
- `lacuna import` leaves a tail from a machine's first row on, also after a replacement, in its terms at other sites, and for skipped short rows. A comment or title in common words no longer stops it. It takes history from before a target, and stops at rows between two terms.
- A replacement no longer counts beside a target that follows it, hides the rest of a slot, or forgets that its stream is a sum. A void by site or label ends where its machine leaves those. A void needs a matcher, so `{}` is refused.
- `lacuna machines close` leaves a source's tail open for as long as the machine's other sources have readings. `lacuna holes --format csv` has a last column, `target`.
- **Changed:** over plain HTTP, a limit or interval that was taken back, or that a later term narrowed, [widens again only with `seen`](../docs/reference/writing.md#taking-corrections-back).
- A void that is sent again hides no machine that was declared since. A void by `--match` leaves the last slot of the term before, and its preview counts whole slots. A reversed replacement no longer holds up a retirement.
- A relay lost acknowledged scrapes and sums in a backlog, after a restart, a late request or a short silence, and dropped parts that could make no sum.
- A relay stored part of a scrape as the whole after a restart, a 503, an added sum or a lost spool. It missed series that lack or override a label of their `up`, and retracted its own scrapes after a change to remote write.
- A relayed stream whose first samples were lost, or whose target was down at first, seemed to begin later. A twin's late `up` made a tail for good.
- A relay stored nothing of a sender that was away while another began for the same target. It mixed up targets that differ only in a label such as `service.name`, and made two sums under `--alike same`.
- A full disk stopped a relay whose link was up, samples that waited for an administrator stopped other senders, and one long label cost a whole request of remote write 2.0.
- One selector's limits bounded another's series. An exporter's own `scrape_` series stopped its scrapes, and one request with long labels could exhaust a relay.

## The fourth version (commit 0db567d4)

Where Lacuna used to guess, it now says unknown or refuses, and names the flag or command that tells it.
Questions are answered from the files in place, with no caches, and an overload no longer brings the archive down. Machines can have series with labels.
An archive can keep years, and back them up each night. You can wait for an answer, and undo a mistake.

### New

- [Series with labels](../docs/concepts.md#series-with-labels). A machine declares targets, whose scrapes are numbered. Questions, PromQL with `histogram_quantile`, the label endpoints, backups, the page and the clients all take them.
  Answers may then have `unseen` series, a `target` in reports, and `warnings`.
- Agents and relays scrape Prometheus exporters with `--scrape`, and store what `--series` or `--preset` selects. The relay takes series from remote write too.
- `lacuna relay --config FILE` reads its settings from a file, and reloads it. `--dry-run` lists what would be stored or refused, and why.
- [`lacuna copy`](../docs/history.md#copy-history-from-prometheus) copies history from a Prometheus or a VictoriaMetrics under the relay's names, and says how complete it was.
- [Nightly backups](../docs/reference/backup.md) go to a folder or to S3, and cost only what has changed. Any night can be verified, restored or pruned. `--with-tokens` carries the tokens too.
- Keeping years takes hardly more memory than keeping 90 days, and does not slow a start. Old holes stay on disk until a query needs them.
- `lacuna retention set --metric` or `--target` keeps the streams or targets of one name for a shorter time. Only the new `backup`, `restore` and `import` go by those horizons, and an earlier `backup` fails with `expired`, so upgrade them first.
- [`tolerance`, `settled` and `wait`](../docs/reference/acting.md) mark the answers that are good enough, end a range where all readings were due, and hold a query until it can be acted on.
- [`lacuna machines void` and `lacuna import --replace`](../docs/reference/correcting.md) undo wrong readings. `lacuna corrections` lists and reverses them, and answers name them.
- `lacuna top` shows the cluster's work by token and user, and nodes log slow queries.
- `lacuna init --node` gives each node its own key, which its removal revokes.
- [The manual](../docs/README.md) is arranged by task, and its examples are tested. Most pages have new names, so update your links.
- New slices are placed by their streams and targets, and a large site's are spread over more nodes. Slices that exist stay where they are.
- `deploy/` has a Grafana dashboard of the cluster itself, and a container file.
- Selectors may name several metrics. Functions of a range run on the replicas, which makes `deriv` about six times as fast.
- Files of [format 3](../docs/internals/format-3.md) hold hourly figures and totals. A large archive is answered several times as fast in under a third of the memory, and a restarted node is as quick as a running one.
- Questions [wait for a slot](../docs/internals/scheduling.md#overload) before they are planned. Users behind one token divide its share by `Lacuna-User` or `X-Grafana-User`, and `Lacuna-Timeout` sets a deadline. The Go and Python clients send these, and the metrics `lacuna_questions_*` show the queue.
- After an outage, agents and relays save their live readings first, and are told when to send the rest. An ordinary day takes less processor time and far fewer writes to disk.
- A Prometheus data source's address can end in `/certain`, `/possible` or `/observed`. [Unchanged rules and panels](../docs/asking.md#keep-the-dashboards-and-rules-that-you-have) then get each series once.
- Agents and relays keep saved readings for two days, and send again what a restore or old disks have lost. They log how far their clock is from the archive's.
- Acknowledgements carry a receipt. The Go client sends it back, and nodes on old disks stop when they cannot honour it.
- Listings and backups have each machine's `corrections`, with its resets and take-backs.
- `lacuna bench full` runs the whole headline at full size, `lacuna bench overload` offers up to ten times the archive's capacity, `lacuna bench years` compares five years with 90 days, and `lacuna bench agents` times an ordinary day and the agents' return.
- The Prometheus API answers an instant query for a subquery, and lets vmalert replay rules.

### Lost readings

- An old disk beside a wiped one, or founders on old disks, no longer lose readings unnoticed.
- A relay keeps the parts of a sum that is unknown, and the samples of twins that it cannot tell apart.
- A spool keeps the unsaved readings of a lost term that it cannot give back. They go to a stand-in machine.
- After a restore, a spool keeps the readings of a stream that a lost term had brought back. It sends kept readings again to a stand-in, and to a term that only a newer backup has.
- An agent that takes a spare name just after a change of `--period` no longer leaves readings out without a hole.
- A restore saves the rest of a run in which one reading conflicts.
- A relay no longer drops acknowledged samples that wait for an administrator. An agent no longer drops a new stream if a term begins while it declares that.
- A machine that an administrator had changed is restored whole, also if its agent reaches the new cluster first.

### Wrong answers

- A relayed sum is not complete without an exporter that is down, a series that is silent, or a part that a spool has lost. An exporter's `replica` label no longer passes for twins.
- A clone no longer passes for an original without a link, and readings that waited in its spool are not stored under two names. An import beside a relay no longer counts each machine twice.
- No restore brings back what a reset has dropped, or undoes a take-back. Reports name the right machine and term after either.
- A machine no longer counts twice for one hold after a term that a restore or a stand-in has put under another name.
- A backup keeps a gap in time for which readings wait. After a restore, its machine counted as off there.
- The same facts give the same bits from any node, so bounds no longer move outwards by a last digit.
- A node that had missed a `former_hold` leaves no false pauses, and writes without a `hold` no longer make `missing` grow.
- No machine begins in time that was answered, after a small step back of the clocks or a crash on full disks.
- The importer no longer misreads zones, the order of dates, silent or repeated days, or several series as one.
- Rounding no longer decides a comparison. The first version's agent no longer claims a pause when it is stopped.
- A relay no longer undoes a label that was set by hand just after it declared the machine, after a lost reply, or when the machine gains a metric.
- A comparison within a last digit of a quantile is no longer wrongly `certain`. One that was `certain` stays so, also when a reading arrives at its limit, or the truth lies within a rounding error.
- The bounds of `deriv` and `predict_linear` only narrow as readings arrive, and are mostly under half as wide.
- A quotient of two subqueries is right across sites with different periods. `rad` and `deg` of huge values are finite.
- The page's heat map judges completeness as the verdict does, and an old answer no longer looks live.
- Under systemd 257, the agent's unit no longer measures a private tmpfs.

### Stops

- Questions no longer wait for seconds when a lost node or zone returns. A lost leader of the inventory is replaced within a second.
- A node with more clients than it may keep connections makes new ones wait, and breaks no request.
- After a long stop of all nodes, writes are taken at once if some machine has not rebooted.
- Two replicas that each cannot read one file repair each other, if the days differ.
- The page marks months and repeated hours, keeps the focus, scrolls to what was chosen, and names the nearest site to a mistyped one.
- A process that crashes or is restarted beside an absent peer comes back without `--trust-disk`.
- With one node down, two conflicting writes on slow disks no longer take their votes back together again and again.
- A long question no longer gets 503 while many machines are being declared. A write no longer panics beside a restore that renames its machine.
- A node no longer plans with a container's memory limit that is above the machine's memory.
- An agent keeps its name when a restore brings its own retired machine just as it declares it.
- Flushes no longer wait for merges, and a wiped node is rebuilt about three times as fast.
- An agent leaves no twin when its period changes and changes back without a link, and retires its spare name also after a change of flags.

## The third version (commit 4ed53717)

This version adds no features. It mends lost readings, wrong answers, crashes and stops.

### Lost readings

- A reset keeps the past on the replicas. It may be repeated, interrupted, or run beside producers.
- A write is acknowledged only for the source that the current inventory names.
- A late or repeated request undoes no later decision on the retention, a node, a region or a token.
- No jump of the clocks, however long it lasts, deletes a day within the retention unless it is confirmed.
- A read error that passes loses nothing. A file that was set aside is kept while it may be the last copy.
- Founders on old or empty disks find the cluster that outgrew them, or exit once it calls. An acknowledged change survives a lost disk beside a fenced-out node, and the loss of a zone.
- A backup is whole and of one archive, or it fails. Older ones may lack sources: run `restore --check` on those that you keep.
- A spool survives a removed folder, a full disk, a change of site and a failed conversion. A relay's samples are stored, or leave a hole.

### Wrong answers

- Peaks, floors and percentiles are right for machines with many terms. A failed read costs only its own question.
- A complete sum is right where its terms cancel, in queries and expressions. Questions about a metric with negative values can take longer.
- A retracted slot is a tail in every kind of question, and the bounds of `over` only narrow.
- Spans, `waiting`, availability, the silent list, PromQL's aggregations and the `machines` commands allow for every term. A silent machine or stream is listed until its `end`.
- `lacuna check` does not blame the archive for an agent that took no sample. A cell with readings and no value does not say that none was taken.
- A "certainly" rule fires only when its condition is certain, and does so about the present too.
- A write may name its `archive`, `term` and `hold`, and agents, relays and `Producer`s do. So no change of period, and no restore, makes a false pause.
- A relay that gets `up` does not take an exporter's `replica` label for that of a twin.
- A relay's `sum` adds up exporters whose scrapes are aligned to within some milliseconds, and stores no part of them. It stays unknown while an exporter that is down gets other labels or another `job`.
- An agent beside a relay no longer counts twice. One wrong clock, at a node or a producer, moves no start and no "now".
- Clocks that go back, while nodes run or after a stop or a crash, let no machine begin in time that was answered as complete, and cut no steps off a range.
- An agent that is restarted with a longer period leaves a tail for the time that it was down.
- A backup from before a reset leaves the reset's term as it is.
- A retraction that the second version left across a seam holds on both sides once the upgrade ends.
- A restore that runs over midnight leaves out only the day that expires. `lacuna check run` takes up a new CA or token.
- Backups of one archive restore in any order and any number of times, and each reading counts once. Late readings close a restored hole that begins at a seam.
- An import vouches for no time to come, and an agent can follow it. It reads more of `sar`'s reports, and zones in headings.
- `lacuna bench` and `sim verify` do not take a lost reading for an unsent one, or the reverse. A finished `sim load` leaves a machine at the site `receipts`.
- The page reads zones and clocks as the nodes do, and names a token's sites on every tab. In its CSV, a label with a column's name gets `label_`.

### Crashes, stops and security

- Replicas that find files of different days damaged at their start repair each other.
- A machine with a planned end takes new streams, and agents and relays store a new metric before a planned term.
- Agents and relays keep to the period of the running term, however many are planned. An agent's own backlog from
  before several seams does not pass for a rival's, and the dispute of a stream that it has dropped ends.
- A stop does not fence out a peer whose disk is only slow.
- A node's heap stays level over years of machines that come and go.
- No write of marks or of a dense day, no percentile and no crowd of questions that list holes exhausts a node's memory. A node that one has killed starts again.
- A voter that returns just as another crashes is not forgotten, with what was declared meanwhile, when the leader loses its disk. This holds once all nodes are upgraded.
- After a fork, `/v1/ready` says to keep the odd node's folder, and [how to get its readings back](../docs/reference/backup.md#readings-in-a-folder-that-was-set-aside).
- A node drops a change to the inventory that the voters have lost, and joins again, unless its replicas have acted on it.
- Neither the leader nor Raft panics after a pause, a snapshot or a full disk. Elections end on slow disks and starved cores.
- Of three nodes, one that is stopped beside a frozen one does not block declarations. A restart while a silent node's replicas move does not wait for that node.
- An address can change without a leader. A crashed node is fenced out in about a second. A node catches up over a slow link.
- In a storm, wide questions have a share of the cores, large requests get their turn, and the live readings of a returning agent, relay or `Producer` do not wait as backlog.
  Backlog drains more slowly beside wide questions, and an asker whose small questions starve another's wide ones may wait or get 429.
- A node that loses many packets asks again, and says that it is not ready.
- A node whose syncs or reads hang is replaced, and one whose syncs hang gives its vote away. Its peers can restart without it.
- A node with more clients than connections breaks fewer requests: near the limit, replies end their connections.
- A shorter retention frees disks that declarations have filled, and drained members do not halt expiry.
- A revoked token gets nothing from any node, and its reply under way is broken off. A write token can put no figures into the past,
  and an administrator can take back its retractions, wider limits and shorter intervals with `take_back`.

## The second version (commit f8b9c46)

### Asking

- `then` gives the mean, integral, floor, peak, last value or a percentile of a group's total, with bounds and
  `coverage`. CSV of a level ends with a `coverage` column. In PromQL, `avg_over_time(sum(load)[1h:])` asks for a level,
  and so does the dashboard.
- [PromQL](../docs/reference/promql.md) has bounds through operators between series, filters, top-k, nested aggregations,
  subqueries and rates. `lacuna eval` and `/v1/eval` ask it natively, and say which series certainly or possibly pass.
  `deploy/site-alerts.yml` has rules for silent sites.
- `lacuna now` and `/v1/now` give the newest instant that has settled, and on request an estimate.
- `lacuna availability` and `/v1/availability` [report](../docs/reference/monthly-report.md) the shares of time reporting, off, lost
  and unknown, the holes that were given up, and long-silent machines.
- `step=day`, `week`, `month` and `year` follow the calendar of the zone `tz`. The API and the commands take plain
  dates, such as `2027-01-05`.
- A [Python client](../docs/reference/clients.md#python) gives pandas frames with bounds.
- [The page](../docs/reference/page.md) asks expressions, the state now and the availability report, and keeps time in a zone. Its
  charts share a scale, or one chart, and can be read by touch and keyboard. It dims an old answer while a new one
  loads, and says when a range has no data or is in the future.
- `lacuna query` answers the range as given, so `--exact` does nothing. The page moves relative times outward, by a
  fiftieth of the range at most.
- A misspelt metric is answered with the nearest name.
- Machines that were retired before a question's range count against neither its limits nor its cost.
- New limits, with 413: regular expressions of over 250,000 characters with repeats written out (lists of names are
  exempt), and queries of over 20 billion sources times buckets. A `match` of over 1 MiB gets 413 instead of 400.
- A list of machine names in a `match` is fast whether or not its dots are escaped. A long caseless list selects no
  extra machines, and a brace inside single quotes is accepted.
- The Prometheus API takes windows that begin before 1970, and vmalert's `step`. An average of finite values is finite.

### Machines

- A machine can change its site, labels, periods, holds and limits, or return from retirement, by beginning a
  [term](../docs/reference/terms.md), as with `lacuna machines change`. Agents and relays do so when their flags change. `lacuna
  machines` shows terms, and its CSV ends with `hold`, `term` and `since`.
- A stream may declare the `interval` at which readings are due, and the importer and relay do. `missing` is then about
  the readings that were due. A producer can retract time that it got wrong, which is listed as a tail with `epoch` −1.
- A machine can be retired at a time that has expired, and one stream can be ended alone.
- The inventory's size is limited, and more tightly for a write token and its site: see [its
  limits](../docs/reference/limits.md#machines).
- Revoked tokens, and sites and metrics whose machines have expired, no longer count against the limits on those. Tokens
  and metrics have no limit for the cluster's life.

### Speed and size

- Storage format 2 takes a fifth to a half fewer bytes, and is faster to scan. A node starts from a saved index.
- Writes and large answers take less processor time. Small writes that come together are replicated together.
- `lacuna serve --cell-label` founds a cluster in [cells of nodes](../docs/reference/cluster.md#divide-a-large-cluster-into-cells), which keep each region on a few.
  `lacuna status` shows their load, and `lacuna spread` gives a region more of them.
- New machines and moves spread the work of questions more evenly over the nodes, and nodes exchange fewer packets.
  Newly declared machines of a site are stored side by side, in whatever order they arrive.
- Questions, writes and backlog work around a [slow node](../docs/internals/scheduling.md#a-slow-node), and prefer near replicas. A backup slows
  down while questions are being asked.
- Every request draws on one account of the node's memory, shared fairly between askers. What can never fit gets 413.
- A node no longer limits new connections to 100 a second a core, and questions on a new connection pass a crowd of
  producers. At the limit on descriptors, the longest idle connection is closed.
- Memory, disk and the time of a start stay level while machines come and go. An idle node spends less on retired
  machines, and on metrics without readings.
- The program in a release archive is stripped of debugging data.

### Faults

- No saved reading is lost when a replica moves beside a lost or old disk. The shard waits for the former holder if it
  must, and `/v1/ready` names it. `--trust-disk` covers only the replicas that the node has when it starts.
- A node that is stopped just after a peer died, or its disk filled, starts again without that peer; the stop may take
  some seconds longer. A disk that is full for 30 s counts as a dead node. With four or more nodes, one that was away
  returns although another has died meanwhile.
- Two nodes that are cut off just as a replica moves no longer miss a declaration that was acknowledged meanwhile.
- A damaged `raft.db` or `identity` no longer stops a node. A rolling restart gives no 503 from an old connection.
- A disk may be restored from a snapshot taken at any moment, the middle of a start included.
- A node that cannot save the inventory no longer answers on an old one. A copy of the data folders reaches the
  original only if its `--peers` names it, and nodes can change their addresses any number of times.
- A jump of the nodes' clocks deletes nothing, and lets no fact of the future in, until it has lasted or `lacuna clock confirm` is run. That
  command and `lacuna machines reset` free an archive or a machine that is stuck in the future. One slow clock refuses
  no good reading.
- Days expire, and the retention can be shortened, when all disks are full: a node holds a little room back for it.
  `lacuna status`, the log and a new alert warn a week ahead.
- A source with a period of many days no longer keeps its whole shard from expiring.
- `/v1/ready` says 503 on a node that reaches no second replica of any shard. A healed link is used at once.
- `lacuna status` shows versions, the retention and warnings. It no longer calls a moving shard too short to serve, and
  `/v1/cluster` marks those that are as `stopped`.
- Nodes, agents and relays outlive SIGHUP and the reader of their log.

### Security

- Tokens can expire, and a read token can be limited to sites. A site's write token can close and retire its silent
  machines. `lacuna token show` describes the token in use, and `token list` has a new last column.
- A revoked token changes nothing at a node that missed the revocation.
- `lacuna init --change-ca` replaces the CA while the cluster serves. Renewed `node.pem`, `--token-file` and `--ca`
  files are read without a restart.

### Agents and relays

- The agent claims a pause only for a suspension, or with `--trust-shutdowns` for a shutdown. Its other absences are
  holes. **Agents of the first version go on claiming false pauses** until they are upgraded, and those already saved
  stay.
- The agent makes an unmounted `--disk` a gap, counts CPUs at each reading, uses the right block size, and reaps orphans
  as process 1. It keeps a command's value even if a process that the command started holds the output open.
- Two agents on one machine make its totals incomplete, and never count it twice.
- A machine whose name is in use is declared under another, and one clash no longer stops a relay's other declarations.
  A clone is a tail from its first conflict on, however soon it stops.
- Readings from before a declaration wait until they expire, and their time is a tail. `lacuna status` shows them, and
  `lacuna machines admit` takes them in.
- Agents, relays and `Producer`s resume after a clock that was ahead. Spools forget expired machines, and declare again
  those that a restore has lost. `GET /v1/time` is new.
- The relay stores samples that come out of order, never mixes series, takes either of a pair of senders, and leaves a
  hole for what it cannot store. It takes remote write 2.0, selectors and sums, logs a `--metric` that matches nothing,
  and rereads its certificate and secret. A probed URL is no longer cut to `https`.
- `lacuna relay --pass-label` gives machines chosen labels of their series. The relay has a systemd unit.
- The relay asks the archive whether an old sample is a retry, and repeats its retractions after a restore.

### Imports and backups

- The importer and the relay declare holds, finer periods and intervals. Where they leave out a row or a sample, they
  retract what it shows to be wrongly complete.
- The importer follows a pace that changes, finds regular losses, and takes later files that are finer. An empty value
  is now a tail, not a gap.
- The importer reads `sadf -d`, `sar`, `pidstat -h`, `vmstat -t`, `rrdtool fetch` and InfluxDB, follows a second header,
  joins PM and zone columns, takes newest-first files over a clock change, and works behind a 1 MiB proxy. `--where`,
  `--date` and `--short-rows` are new, and `--machine-column` may be repeated.
- Backups are now of format 2, which the first version cannot read; format 1 still restores. A name with U+FFFD no
  longer fails a backup, and a source that ends during one keeps its end.
- A restore works behind running agents, after a limit was widened, from a backup that was made during an import, and
  beside other backups of the archive in any order. Days that had expired before the backup get 422 until an older
  backup or `lacuna machines vouch` covers them.
- A restore keeps both of two sites' machines of one name, and leaves a hole for one that may be its namesake. Any token
  may declare a machine from a start between a restored backup and the new archive's beginning.

### The Go client

- An agent, and any Go client that writes seldom, keeps one connection to one node, leaves a slow one, and moves back
  later.
- It prefers the nodes that reply quickly, stays in the nearest data centre, and asks other nodes after a partial answer.
- It reads large JSON answers about four times as fast.
- `Producer.Declare` declares a machine with holds. A `Producer` keeps readings that are refused as `future`.

### Simulator and check

- `lacuna bench growth --begin` measures capacity from several hosts, and `--grid-weights` makes a grid popular.
- `lacuna sim agents` and `lacuna bench --agents` give each machine its own client.
- `--hosts` may exceed the number of sites, and `lacuna sim load` outwaits an overloaded archive.
- The simulator declares holds, and `lacuna sim verify` takes `--then`. `lacuna bench` makes each run twice, the second
  time with level questions; `--mix over` makes it once. `lacuna bench peers` loads eight days, asks only new questions,
  and measures a mix at saturation.
- `lacuna bench` first sends all that an earlier run left unsent, so it no longer calls right answers wrong.
- `lacuna check` fails an agent that claims a pause while its machine ran, gives a relay samples out of order, and with
  `--restore-to` checks backups. If you switch an agent's machine off during a check, add an `off` line to its log.

## The first version (commit ff3dba6)

The replicated archive, its HTTP API and Go client, the agent, relay and importer, the Prometheus API, the page, backups,
and the simulator, benchmark and checker. Every stored format is version 1.
