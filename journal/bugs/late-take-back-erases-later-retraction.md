# A late copy of a take-back erased a later retraction

**Found by** a tester of the core, at 2bba2f6. No release has it.

**How it showed.** `machines apply` with `take_back` stalled on one link, and succeeded through another node. A producer retracted ten minutes. The first copy then
arrived, and the false readings were complete again.

**Cause.** Declarations are hedged and repeated because a repeat changes nothing. That did not hold for `take_back`.

**Fix.** Each term has the version in which a declaration last changed it. A take-back names the version that its sender has `seen`, and is refused if it would
change a machine that was changed since. A copy that changes nothing succeeds. The client fills the version in.

**Test.** `TestALateTakeBackErasesNoLaterRetraction` failed before.

**Weighed, and cost.** Naming the spans to drop fails if the same span is retracted again. Tickets would make each retraction one of the 1,024 remembered
decisions. The fix costs eight bytes a term, and a listing before each take-back.
