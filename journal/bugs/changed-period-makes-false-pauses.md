# A write did not say what its producer believed

Shown by `changed-period-makes-false-pauses`, `change-of-period-halves-totals`, `new-spool-without-link-makes-false-pauses` and
`relay-backlog-after-new-interval-makes-false-pauses`, and by `agent-refused-term-makes-false-pauses`, in which an agent took its own term for refused.
That script waited for a sync that Raft's log no longer makes, so it was rerun, three times, as a copy that waits for one fewer. [restore-under-agent-loses-its-term.md](restore-under-agent-loses-its-term.md) has the same cause.

**Found by** outside tests of the producers and of the operator's tools, and a tester of the core, at f8b9c46.

**How it showed.** An agent read 8 jobs every 2 s, and an administrator gave its machine a period and hold of 1 s. The total was 4,
complete, until the agent was restarted. A new spool without a link gave 2.667, and a relay's backlog from an earlier term 3.

**Cause.** Consecutive numbers claim a pause, and beyond the hold a pause says that the machine was off. The archive applied whatever hold
it had by then. It took the write, so the spool never looked at the listing again.

**Fix.** A fact may name the machine's latest term and the hold under which it was numbered. The node refuses a mismatch as `outdated`
before it saves (`ingest/beliefs.go`).

- The spool stores that hold with each entry. After such a refusal it lists the machine, and sends each reading that was numbered under a
  longer hold in an epoch of its own. The agent takes up the new pace, and the relay joins samples by the hold of their own term.
- A `Producer` learns the hold from the refusal, and does the same.
- A producer that names no hold is never refused, since released ones drop or stall. Where a term has shortened the hold, the node saves each
  reading of an epoch from before that seam in an epoch of its own, and passes over its marks.
- A node of f8b9c46 answers 400 to the new fields, and the client then sends the write without them.

**Tests.** `TestAnAgentLearnsThatItsBeliefsAreOutdated` (agent), `TestABacklogIsJoinedByTheHoldOfItsOwnTerm` (relay),
`TestAFactClaimsNoPauseThatItsProducerDidNotMean` (ingest), `TestAProducerTakesUpAShorterHold` and
`TestAWriteGoesWithoutBeliefsToANodeThatKnowsNone` (client). Each failed with its part of the fix taken out.

**What went wrong on the way.**

- The relay first joined two samples by the hold of the earlier one's term. That left a tail at the seam to a longer interval, which
  `TestChangedFlagsBeginATermAndLeaveNoHole` showed. The later one's term decides.
- The seam of the last cut was first a field of each stream. That took a stream past the 160 bytes that the inventory's size counts for it, so the
  time is the machine's, and the stream has a flag.
- Working out the cut from the term before needs no field. But that term expires, and facts that f8b9c46 had saved would conflict with
  converted repeats. So only a term that is begun once the second set of features is on is marked.
- Backdated terms were marked too at first. `lacuna check`, also that of f8b9c46, carries an epoch through such terms with ever other holds, and
  found its readings restored under other numbers. It follows the manual, so a term that begins in the past is left alone.

**Cost.** A write from a spool has about 20 more bytes, and a bundle 4. A new term costs each of its spools one refusal and one listing. At a node of
f8b9c46 each write is sent twice. A producer that names no hold, and keeps an epoch over such a seam, gets tails for its gaps and pauses, and costs
the replicas one hole in memory for each reading, until it begins an epoch.

The epochs of their own have since been replaced: see [shorter-hold-saves-refused-and-repeated](shorter-hold-saves-refused-and-repeated.md).
