# A restore reopened an empty term

**Found by** seed 9200671 of the seeded world.

**Showed as** 40 s of an agent's readings that counted without its new label, in complete totals.

**Cause.** The label came just as a planned term began, so that term was left empty, and the next took its time. A backup from before had the planned term open.
After the restore, the spool matched its remembered terms with the listed ones by asking whether one begins within the other, and nothing begins within an empty term. So it did not give that term its end again, and the archive refused the next.
For the same reason it took the open term for somebody's later decision, and gave the readings no stand-in.

**Fix** (`beginsIn`). Terms that begin together match too.

**Test.** The list of this name.
