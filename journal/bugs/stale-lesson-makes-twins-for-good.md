# A label that had once been a sender's made twins for good

**Found by** a tester of the relay at b750d412, with a real Prometheus. Its external label `replica="0"` was renamed while the relay was stopped.
An exporter's own series `replica="0"` and `replica="1"` then passed for twins: a complete 5 for 8. At 3c7cd51 the restart made that a hole.

**Cause.** The spool had begun to keep which labels are a sender's, and nothing took that back.

**Fix** (`relay/lessons.go`, `leanOn`). Such a lesson is dropped if series have come with the label for an interval and 20 s, and no `up` has. If they then prove to be rivals, what was stored meanwhile is retracted.

**Test.** `a label that was the sender's is the exporter's once no up confirms it`, in `ownlabels_test.go`. The tester's script holds.

**Cost.** If the shard with a twin's `up` stalls for longer than that just after a restart, a few scrapes are a hole, as they were at 3c7cd51.
