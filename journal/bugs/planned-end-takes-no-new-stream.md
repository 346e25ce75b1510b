# A term with a planned end took no new stream

**Found by** the work on [a relay's dead targets](down-target-with-planned-end-leaves-no-hole.md). f8b9c46 has it too.

**How it showed.** A machine was to end in a week. A new stream got 409, which said that the term had ended. A relay's new metric for it waited in the spool.

**Cause.** `addStream` in `inventory/declare.go` took any end for one that had passed.

**Fix.** A term whose end is still ahead takes a stream that has a slot before it. The stream ends with the term, and carries over into the terms that are planned after it. The result is that of
the two declarations in the other order. The limit on how far an end may lie ahead does not apply again, since an administrator may have planned it.

**Tests.** `TestATermWithAPlannedEndTakesANewStream` failed before, for a retirement, a far one, two planned terms and a planned return. Two tests had pinned the refusal. `TestHistoryRetirementAndExpiry` expects it
once the end has come, and the relay's story of a dead target expects the hole under the machine's own name.

**What stays.** A stream that a later term has already, or that is backdated with a start, is taken as before: as history, for its own term alone.
