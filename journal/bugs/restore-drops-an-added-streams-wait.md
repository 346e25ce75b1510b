# A restore dropped the wait of an added stream

**Found by** lists that we wrote for the seeded world, to try [another fix](labels-before-a-planned-term-get-a-stand-in.md).

**Showed as.** A write token's labels changed without a link, and a stream was added later. The archive was restored before any admission. The stream's total was then a complete 0, for the time in which its readings waited.

**Cause.** They waited both before the stream's start and before the term's seam. A listing has one `waiting` for both. A restore took it for the first kind alone, and so did a spool that declared the term again.

**Fix.** Both also give the term its tail, if that time lies after the end of the term before.

We then crossed four pairs of changes with four kinds of loss, for agents and relays, and 18 of those 32 lists still failed. A spool did not count the wait before a lost term as that term's time. So `lost-terms.json` could be invalid, and a stand-in or a term that began anew could leave that time out. All three now have it.

**Test.** The list of this name in `internal/lab/chaos/testdata`, and those that begin with `lost-term-drops`. Each fails without the fix. For the stand-in, `open/lost-wait-gets-a-stand-in` must fail only for having one.
