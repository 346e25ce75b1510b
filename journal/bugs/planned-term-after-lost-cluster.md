# An agent brought back a planned term for the running one

**Found by** a tester of restores at 3c7cd51. With f8b9c46, the restore fails there.

**How it showed.** A term was planned for next week, the cluster was lost, and the agent reached the new one before the restore. With an administrator's
token it declared only the planned term, and nothing was stored until the restore. With a write token that term began at once, and `restore --merge`
split the machine in two.

**Cause.** The spool kept the number and the `since` of the latest term alone, and declared a lost machine with those.

**Fix.** While terms are planned at its site, a source also keeps the `since` of those before, back to the running one. A lost machine is declared with the
term that runs then (`termAt` in `spool/beliefs.go`). The plans come back with the restore.

**Tests.** "an empty archive gets the running term, and none that is planned", in `TestAnAgentLearnsThatItsBeliefsAreOutdated`, got term 3 without the
fix. `TestGoldenRecords` has the new field.

**Cost.** A source's record has one more optional field, which is written only while a term is planned. Earlier programs cannot read a record that has it.
