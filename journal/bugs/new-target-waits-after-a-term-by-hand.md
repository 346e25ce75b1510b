# An administrator's token needed an admission

**Found by** the seeded world.

**Showed as.** An agent got a target without a link, and an administrator began a term. The scrapes from before that waited for `lacuna machines admit`.

**Cause.** A new stream was declared in the latest term alone.

**Fix.** The spool first offers it to each earlier term in which it has readings.

**Test.** The list of this name in `internal/lab/chaos/testdata`.
