# The causes behind the bugs

[bugs/](bugs) has 418 files, from the testing and mending of the second version. **In a quarter of them, the code guessed something that it
could not know.** In another seventh, it missed a case in a machine's life.

A model gave each file one label, from its title and the first lines on its cause. Nobody has checked the labels, and many files would fit two.
The counts are of files: some hold several bugs, and a patch that broke something has a file of its own. They also show where the testers looked,
and say nothing of how grave a bug was. [bug-causes.tsv](bug-causes.tsv) has every label: `cut -f1 journal/bug-causes.tsv | uniq -c` counts them.

A file says "open" as of its own time. [The known issues](../docs/known-issues.md) have what is open now.

## Guesses: 105 files

Two histories gave the same signs, and the code chose one. A patch for the first then broke the second.
[Being told](being-told.md) is the decision to replace each guess by a record, or by a refusal that names the mend.

| label | files | what was guessed | an example | what came of it |
|---|---|---|---|---|
| `guess-relay` | 43 | which series make up a sum, and which senders copy each other | [a healthy exporter stopped a sum](bugs/healthy-exporter-added-stops-mended-sum.md) | [sums that are told](told-sums.md) |
| `guess-import` | 40 | a file's time zone, dates and columns | [a forecast settled the order of dates](bugs/forecast-settles-date-order.md) | [proof, or a flag](imports-by-proof.md) |
| `guess-restore` | 18 | what happened between two backups, and which machine is which | [a new stream hid a reset](bugs/new-stream-hides-reset-oldest-first.md) | [resets travel in backups](resets-in-backups.md) |
| `guess-agent` | 4 | whether a rival is the same machine | [a container counted its host twice](bugs/container-with-own-boot-id-counts-twice.md) | [stand-ins](stand-ins.md) |

## The other 313

| label | files | cause | an example | read on |
|---|---|---|---|---|
| `terms` | 61 | A machine's life is a row of terms, each with its own declaration. Code missed a planned or ended one, the seam between two, or what a reset, restore or expiry does to them | [a new term dropped a retraction](bugs/new-term-drops-retraction.md) | [one list of corrections](corrections.md), [one view of facts](view.md) |
| `cost` | 34 | Work or memory had no bound, was counted wrongly, or was shared unfairly | [one write exhausted three replicas](bugs/marks-exhaust-all-replicas.md) | [one account of memory](request-memory.md), [slots](admission.md) |
| `slip` | 34 | A local mistake, such as an empty value taken for none, or a false message | [an empty flag meant all sites](bugs/empty-site-gives-all-sites.md) | |
| `partial-fault` | 31 | A disk or link was slow, full, hung or failing, while the process lived | [a node whose reads hung was never replaced](bugs/hung-reads-are-never-replaced.md) | [a sick node](sick-node.md), [full disks](full-disks.md) |
| `quorum` | 26 | The rules for who may vote or serve missed an old disk, a copy, or an order of stops | [a wiped zone elected a leader](bugs/wiped-zone-overwrites-declaration.md) | [old disks](old-disks.md) |
| `clock` | 25 | A clock was wrong, or stepped | [a step back reopened the past](bugs/clocks-stepped-back-reopen-the-past.md) | [time that was shown](time-that-was-shown.md) |
| `race` | 24 | Code acted on stale state, or on a request that came late or twice | [a late request undid a later decision](bugs/abandoned-retention-deletes-later.md) | [the seeded world](seeded-world.md) |
| `hold` | 15 | A hold says how long a reading stands. Producer and archive went by different ones, so a silence passed for a machine that was off, or too much was doubted | [a write did not say what its producer believed](bugs/changed-period-makes-false-pauses.md) | [a decision for each term](shortened-holds.md) |
| `rounding` | 15 | Floats were taken for exact, or allowing for them cost too much | [bounds missed a sum whose terms cancel](bugs/sum-overflows-or-cancels.md) | [exact sums](exact-sums.md) |
| `release` | 15 | An earlier release's data or program lacked what the code relied on | [its backup dropped fields](bugs/released-backup-drops-doubted-pauses.md) | [formats and versions](formats-and-versions.md) |
| `not-the-product` | 15 | A test, a checking tool or the manual was wrong, or the file reports no defect | [the manual's remedy did not work](bugs/no-restore-after-two-lost-disks.md) | [procedures as tests](procedures-as-tests.md) |
| `access` | 11 | A token or user could do too much, or too little | [a revoked token was answered](bugs/revoked-token-answered-at-cut-off-node.md) | [site tokens](site-tokens.md) |
| `library` | 7 | The Raft library or bbolt misbehaved after a fault | [a panic after a second snapshot](bugs/raft-panics-after-second-snapshot.md) | [damage to Raft's file](raft-damage.md) |
