# A spool whose folder was removed dropped all that it acknowledged

**Found by** an outside test of the agent, the relay and the Go client at f8b9c46 (`removed-spool-drops-everything`).

**Showed as.** A relay with its link up answered 204 to 30 samples, and saved none.

**Cause.** Commits went to the open, unlinked file. Reads opened it by name, and took its absence for damage.

**Fix.** Each commit checks that the head still has its name. If not, the folder, the lock and the head are made again from the
open file, and every source is stored anew. If another file has taken the name, commits fail.

**Test.** `a spool that is removed is made again`, in the relay's `TestStories`. It failed before.

**Cost and limits.** Two calls of `stat` for each commit. Readings in removed files other than the head are lost, and are a hole.
