# A running spool did not notice a restore

Shown by `restore-under-agent-loses-its-term`, `restore-under-relay-forgets-down-target`, `restore-under-returned-machine-hides-it`,
`restore-undoes-agents-move`, `restore-undoes-widened-limit` and `restore-revives-retirement`.

**Found by** outside tests of the producers and of restore, at f8b9c46.

**How it showed.** A backup was restored into a new cluster under a running agent or relay. Whatever that had declared since the backup stayed
lost. A longer period gave a total of 4 for 8, complete. A move counted at the old site, a wider limit bounded nothing, a target that was down
vanished, and a machine that had come back from retirement was a complete 0.

**Cause.** A spool declared a source once, and again only after a refusal. The restored archive took its writes. A term was asked for once, and
then counted as applied.

**Fix.** `GET /v1/time` gives the archive's id, and each write of a spool names it. Another archive refuses the write as `outdated`. The spool
then declares every source again, also those with nothing to write (`spool/beliefs.go`). If the listing has fewer terms than the spool knew, each
flag in which the two differ counts as not applied, so the usual path asks for a term. A lost return is asked for from its remembered `since`, or
from the listed end if several terms are lost.

**Tests.** `TestAnAgentLearnsThatItsBeliefsAreOutdated` (agent) and `TestARelayDeclaresEverySourceAgainInANewArchive` (relay). Both failed with
the spool's part taken out. They pass without the node's check, since a young spool soon asks for the time by itself; `TestAFactClaimsNoPauseThatItsProducerDidNotMean`
(ingest) has that.

**What went wrong on the way.** The first fix passed all six scripts. A test of two moves in a row then showed the machine turning into
`NAME@SITE`: the restored archive has it only at the old site, where the spool did not look. The spool keeps the machine's start from its second term
on, and knows its machine by that.

**Cost.** After a restore, each spool lists all its machines once. A source in a later term takes up to 17 more bytes in the spool.

**What is left.** A change that an administrator made after the backup is lost with the archive; the spool repeats only what its flags say. Readings
that are taken before the term is begun again count at the old site, as after any move without a link.
