# `retire` and `change` passed by what was planned

**Found by** an outside test of the operator's commands at f8b9c46.

**Showed as.** In `retire-misses-present-term`, a machine with a move planned for next week was "retired", and stayed expected for that week. In
`change-skips-machine-with-planned-end`, one of two named machines was not moved, with status 0.

**Cause.** Both took any `end` for a past one, and skipped such a term in silence.

**Fix.** They change the machines that they can, name each of the others with the reason, and fail.

**Test.** "what is planned is not passed by in silence" in `TestMachinesCommandsKnowOfOtherTerms`. It fails at f8b9c46.

**Not done.** An end that is still ahead cannot move, so such a machine cannot be changed before it. Its End facts are on the replicas already.
