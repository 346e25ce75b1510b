# The store: day files without a log of their own

## The problem

A node holds 26 billion readings. Late data lands anywhere in 90 days. A flipped bit must never be
served, also one that flips after the file was opened. The whole thing has to run inside a seeded
simulation, and a 90-day question visits 3.6 million source-days in under a second.

## Decisions

**Our own files, not an embedded key-value store.** Pebble would have given us a log, merges and
checksums. We did not measure it. We set it aside because it runs its own goroutines and clock, which a seed cannot replay, and
because a scan wants to read small, separately checksummed pieces of a day ([block-encoding.md](block-encoding.md)).

**Only confirmed facts.** Pending and settled facts stay in the replica and its log. Whatever the store holds is
therefore true for ever, can be copied from any replica at any time with no fence, and need not be thrown
away when a disk turns out to be old. The store has no goroutine, so the simulation drives the real code.

**A reading is in exactly one place.** Duplicates are cut out when a fact is applied, by the timeline.
Scans then never merge or sort: count, sum, least and greatest add up over files in any order. It also
makes copying simple. Files of one day from one replica never overlap, so a replica that has none for that day installs them as they are.

**`pread`, not `mmap`.** With a mapping, a truncated file is a signal, and checking a page once would miss
later damage, so each read must run the checksum anyway. On hourly sums at an
offset the system call is 5% of the profile and checksums 2%. We accept that
for a file-system interface that the simulated disk can implement.

**Expiry keeps one anchor.** Deleting a day deletes anchors, and then a machine that was switched off for
a month across the edge would look like a month-long gap. Each source's last anchor therefore stays as a mark. Our first
plan missed periods that do not divide a day: the last expired reading's slot can reach past
midnight, and without the reading that slot is a false gap. Such a day now waits. The test uses periods of 83 s and 7 h.

The same test showed that a horizon which deleted no file was never written down, so after a restart the replica
did not pass it on to one that copied from it. It is now committed by itself.

**Salvage by page.** Dropping a damaged file whole would lose data for good if two replicas were hit in the same
day. Keeping its sound pages narrows that to the same 64 sources.

## What untuned inputs showed

The layout was measured on the federation: 30 s periods, 90 days, long runs. Scripts that used only the
HTTP API, on a busy machine, found two places where that had hidden a cliff.

**Sending again.** One source had over a million one-reading gaps, and a request of 50,000 small runs came a
second time. Each check of a repeated fact scanned the source's whole head or, once that was flushed, decoded all the
segments of its day. The request got 503 after 10 s, and held up the shard for longer. The head now has an index by
time, in levels that merge like a binary counter, so that a snapshot is still a plain copy. Checks keep their last
128 pages open. The request now takes 0.7 s from the head and 0.2 to 0.4 s from files.

**One file a day.** A source with 20,000 days of history was not serving 40 s after a restart. Our first guess was the
20,000 fsyncs in a row, and they now go in groups of 64; the shard still never came up. The cause was the limit of 20,000 open
files, and a failed flush that was tried again without a word. With 48 shards, 420 days reach that limit too. Files beyond
half of it are now opened for each read, which needs no eviction and leaves the store unchanged. That start takes 5 s.
Copying the 20,000 files to a wiped node still takes 28 s, since each is a request of its own.
