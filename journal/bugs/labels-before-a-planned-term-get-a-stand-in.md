# Labels that cannot get their term leave a hole

**Found by** the seeded world, with seeds 920471, 920694, 920819, 920930 and 930038.

**Showed as.** Totals stay incomplete from the change until a later term, although every reading is stored.

**Cause.** Terms are only appended. If a later one is planned, a reset has begun one, or a write token's labels have changed again, the readings go to a stand-in. Their slots stay retracted under the machine's own name.

**Fix.** None yet. It needs a term between two others, or a void in place of the retraction.

**Test.** The list of this name in `internal/lab/chaos/testdata/open`, which is expected to fail. So is `backlog-with-two-passed-labels-gets-a-stand-in`. Two changes at a full quota [are mended](labels-wait-for-room.md).

## An attempt that failed

For a write token whose labels changed twice, we gave the first change a term that begins now, ends in the past, and has only waiting readings. The catalog takes that, and `machines admit` moves it back. With nothing else going on, agents' and relays' totals then became complete.

But such a term ends before it begins, which nothing else expects. Of 14 lists that lost the archive before the admission, all failed, and ten gave wrong answers. Treating a lost one as admitted mended six. A backup still restored it with the wrong end, a stream that was added in its time became a complete 0, and a full quota still led to a stand-in.

We undid it, since it traded wide answers for wrong ones. The next attempt should begin in the catalog, with a term that says that it waits, and with `merge.go`.
