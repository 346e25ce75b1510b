# A relay that takes nothing forgets when its flags changed

**Found by** the seeded world, with seed 932781. It fails at a3e1e79a too.

**Showed as.** A relay got a label and was stopped at once. After its next start, the sender's backlog counted under the former label, in complete answers.

**Cause.** From the code: `dateFlags` notes the time at the start, but only the next commit stores it.

**Fix.** That cause was a wrong guess. See [the true one](idle-relay-forgets-its-flags.md).
