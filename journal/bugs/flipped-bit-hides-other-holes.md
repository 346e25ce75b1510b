# After one failed read, other sources' holes vanished

**Found by** an outside test of damaged day files at f8b9c46.

**How it showed.** A read failed for a source with a retraction. Later `over` questions at that node, about other machines, had
`missing` 0 for buckets in a tail, and the hourly summaries kept those cells.

**Cause.** The scan returned the error while buckets of its sieve were still set, and its worker went back to the pool. The sieve
trusted its user to have zeroed them, and took a set bucket for one that was listed already.

**Fix.** The sieve zeroes what it lists when it is reset. More generally, the memory of a task that fails or panics is never used
again: `sched.Rooms` does that for scans, warming, gists and merges, and a store's reader for itself. Failures that are no
refusals are logged as errors, at most one a second after the first ten.

**Test.** `TestAFailedReadLeavesNothingForLaterQuestions` fails each read of a question in turn. My first version passed without
the fix: its second source had a tail so long that the scan counted it among the silences, without the sieve.

**Cost.** A task that is cancelled or refused also gives up its memory, so the next one allocates.
