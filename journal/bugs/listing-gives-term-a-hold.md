# A listing gave a hold to a term that had none

Also `zero-hold-accepted` and `restored-stream-carries-on`.

**Found by** an outside test of terms, and a tester of the operator's tools, at f8b9c46.

**How it showed.** Term 1 had a hold and term 2 none. Declared in another cluster, the listing gave term 2 the hold too, so its pauses
were trusted, and a wrong level was complete. And `"hold": "0s"` got 200, and made a stream without a hold.

**Cause.** An omitted hold carries over, and nothing could say "none". A zero could not be told from an omitted length.

**Fix.** `no_hold` says it, and the listing has it where a hold would carry over. A released client could not have read `"none"` as a
duration, so it is a field of its own, which needs the second set of features. A period, hold or interval of zero is refused when
the JSON is read. A stream that only an added earlier term has is listed with its end, since it would carry over too.

**Tests.** `TestAListingSaysWhatDoesNotCarryOver` and `TestAStreamRefusesALengthOfZero`.
