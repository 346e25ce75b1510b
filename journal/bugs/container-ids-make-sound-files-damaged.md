# Labels that do not compress made sound files pass for damaged

**Found by** an outside test of series at d8c128c0.

**Showed as.** All three replicas called a sound file damaged, and its shard stopped.

**Cause.** That of [the wrong total](container-ids-give-wrong-complete-total.md): two reads shared a buffer.

**Fix.** The same: each has its own.

**Test.** `TestNamesOfAnySizeComeBackFromAMerge`.
