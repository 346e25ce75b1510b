# A machine whose first samples were lost was missing from a total

**Found by** the seeded world.

**Showed as.** Only the `up` and the count of its first scrapes reached the relay. The total of a plain `--metric` was complete without it.

**Cause.** A stream began with its first sample, whatever the counts before that said.

**Fix.** A short scrape makes the stream due, [unless a filter explains it](short-scrape-invents-stream.md).

**Test.** The list of this name in `internal/lab/chaos/testdata`.
