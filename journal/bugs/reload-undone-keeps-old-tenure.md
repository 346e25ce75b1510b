# A reload that was undone hid an exporter that is down, or stopped a sum

**Found by** a tester of the relay at b750d412, with a real Prometheus and vmagent.

| story | showed as |
|---|---|
| a reload renames and breaks a job, is undone, and is made again | a complete 5 for 8. So it was at 3c7cd51 |
| a relabelling is undone, and a dead job is added | no sums while that is down. A regression |

**Cause.** A target that returned kept the time at which it first came. So it was too old to be an heir, or to fill a vacancy.

**Fix** (`relay/heirs.go`). It begins another tenure if it has missed a scrape, and either had a stale marker or another target came meanwhile.
A silence alone does not count, since a job with a longer interval would then begin one at each scrape. Nor does the first report of a twin that is late: my first version took that for a return, which gave short sums in the seeded history 525. If twins lag by more than the change lasted, no scrape is missed, and this does not apply.

**Tests.** The quick reloads `one is undone, and made again` and `one is undone, and a dead job added`, in `heirs_test.go`. Both of the tester's scripts hold.
