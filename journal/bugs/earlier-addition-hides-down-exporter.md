# An exporter that was added earlier passed for the successor of one that is down

**Found by** a tester of the relay at b750d412, with a real vmagent. An exporter with a part of 3 was down. One reload added another with a part of 1, and the next renamed the first.
The sum was a complete 1. At 3c7cd51 it was unknown.

**Cause.** To allow for a twin that reloads late, a successor could begin up to two minutes before the old target left.

**Fix** (`relay/heirs.go`). A tenure keeps which sender opened it, and the last reports of two senders. Two targets that one sender has scraped side by side are not each other's successors.

**Tests.** The quick reloads `one is added, then one that is down moves` and `or one that fails from then on`, in `heirs_test.go`. The tester's script holds.

**Cost.** About 35 bytes for each target in a sum's record. If a job is renamed by adding the new name first and removing the old one later, its vacancy stays open for five minutes. That matters only if a dead target is added in that time.
