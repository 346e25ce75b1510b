# Labels that cannot get their term leave a hole

**Found by** the seeded world, with seeds 920471, 920694, 920819, 920930 and 930038.

**Showed as.** Totals stay incomplete from the change until a later term, although every reading is stored.

**Cause.** Terms are only appended. If a later one is planned, a reset has begun one, or a write token's labels have changed again, the readings go to a stand-in. Their slots stay retracted under the machine's own name.

**Fix.** None yet. It needs a term between two others, or a void in place of the retraction.

**Test.** The list of this name in `internal/lab/chaos/testdata/open`, which is expected to fail. So are `labels-refused-twice-get-a-stand-in` and `backlog-with-two-passed-labels-gets-a-stand-in`.
