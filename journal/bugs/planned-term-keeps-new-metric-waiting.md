# A new metric waited for a planned term

**Found by** a tester of the fix for [planned ends](planned-end-takes-no-new-stream.md). f8b9c46 has it too.

**How it showed.** A machine was to move in a week, and its agent got one more metric. Its readings waited in the spool until `machines admit`. That printed the year 292278994, and a restore
said that it had admitted readings, though it changed nothing.

**Cause.** A spool declared a new stream in the latest term, the planned one. The command had no time to print for an entry that moves nothing back. The restore counted the entries that were not refused.

**Fix.** A spool declares the stream in the term that runs now and in those after it (`spool/declare_entries.go`). If that is refused, as by nodes of f8b9c46, it goes to the latest term as before.
The command prints the time from which readings wait, and the restore counts the machines for which that has changed.

**Tests.** The relay's story "a new metric is stored before a planned term" and `TestReadingsThatWaitBeforeAPlannedTermAreAdmittedFromTheirTime` failed before. The script passes, and so do real agents
with either kind of token, before a planned term and before a planned return.

**What stays.** Producers of f8b9c46 name the planned term, so theirs wait for `machines admit`.
