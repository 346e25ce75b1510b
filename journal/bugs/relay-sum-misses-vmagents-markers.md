# With vmagent, a sum was unknown whenever a series left it

**Found by** a run of the mended sums against real senders (`own/vmagent sum with changing series`).

**Showed as.** Under a real vmagent, with a series that changed every third scrape, f8b9c46 lost one such sum in a run. In one run
of the mended relay every bucket was unknown. A real Prometheus lost none.

**Cause.** vmagent's markers seem to be dated by its clock, some milliseconds after their scrape, so the series was still expected
in that one. I inferred this from the pattern, and did not capture the requests.

**Fix.** A marker counts from an eighth of an interval before its time.

**Test.** `a marker may be dated a little after its scrape`, in the relay's `TestStories`. It failed before.
