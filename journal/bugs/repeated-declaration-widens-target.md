# A late copy of a declaration widened a later term's profile

**Found by** an outside test of the core at a3e1e79a.

**Showed as** a past range that went from [0 .. 10] to [0 .. 100]. 0db567d4 has it too.

**Cause.** The check for late copies looked at a stream's limits, and not at a profile's.

**Fix.** Without `seen` or `term`, a declaration gets 409 if it would widen a profile to just that of an earlier term. The Go client then repeats it with `seen`, as for a stream.

**Tests.** `TestARepeatedDeclarationSparesTheNextTermsProfile`, which failed without the fix.

**Cost.** A script that means to go back to those limits must give `term` or `seen`.

**The same mistake elsewhere.** That test also saw a late copy of a backdated first declaration bring a retired stream back in term 2, so that a complete answer became incomplete. An entry with the machine's `start` now gets the same 409 for that. `TestARepeatedFirstDeclarationRevivesNoStream` failed without it.
