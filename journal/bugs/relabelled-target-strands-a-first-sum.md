# New labels in a spool's first seconds stranded a sum

**Found by** the seeded world.

**Showed as.** A sum of which every part and count had come waited for `--whole-before`.

**Cause.** The series with the new labels could have been a sibling's, whose earlier scrapes a lost spool had taken.

**Fix.** They are not, once the counted target has a stale marker and has never been scraped beside them.

**Test.** The list of that name, and `a target that gets another label in a spool's first seconds strands no counted sum`, in `TestEvidence`.
