# A retired target made totals of a metric that it never had incomplete

**Found by** a tester of the connectors, with a real Prometheus. f8b9c46 was right.

**Showed as.** A dead machine was retired and stayed a target. After a restart of the relay, `unnamed@SITE` was a tail of a metric that
only the other machines had, and came back when it was retired.

**Cause.** A target that is down gets a source for each metric of its job. The ended term refused the new stream, and the unnamed machine
stands for whatever the archive refuses.

**Fix.** A source of a retired machine that is only due, with no reading and no sign that it ran, is not declared (`isDueAfterEnd` in `spool/ran.go`).

**Test.** `a retired target that is down is not missed in a metric that it never had`, in the relay's `TestStories`. My first version looked
for the stream in the archive, and passed on the old code, where it had been refused. It looks for that refusal, and failed before.
