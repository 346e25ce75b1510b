# A copy with --from hid a silent machine

**Found by** an outside test of copies, imports and voids at 0db567d4.

**Showed as.** A machine that was silent at `--from` began with its next scrape. Until then the total was a complete 10 for 30.

**Cause.** The survey read nothing before `--from`.

**Fix.** The survey reads from the old archive's beginning, and the plan is cut to the range afterwards. A machine that went away earlier is a tail too, as in a copy of everything.

**Tests.** `TestAllThatACopySeesIsCovered`, in `silent-as-the-range-begins`.
