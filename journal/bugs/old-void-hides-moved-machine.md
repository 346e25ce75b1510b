# A void by site from before the upgrade hides a machine that moves (open)

**Found by** an outside test of the upgrade at 63b5a04f.

**Showed as** a complete 3 for 10 at the machine's new site.

**Cause.** Until every node is upgraded, a void does not record its match. Its entry is then the same as that of a void by name, which must follow its machine.

**Fix.** None. The changelog has the step: reverse and repeat such voids.

**Test.** It has no expected failure yet.
