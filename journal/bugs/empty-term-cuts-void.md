# An empty term elsewhere cut a void by site

**Found by** an outside test of corrections at 63b5a04f.

**Showed as** 18 readings that still counted, as complete, after a void of their site had succeeded.

**Cause.** The machine had been moved and retired at once, and later came back. The void took that empty term for the machine's leaving, and ended there.

**Fix.** A term without time ends no void.

**Test.** `TestAnEmptyTermElsewhereEndsNoVoidBySite`.
