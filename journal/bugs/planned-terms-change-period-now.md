# A spool knew only a machine's last two terms

**Found by** a tester of restores and a tester of producers, at 3c7cd51. f8b9c46 has it too.

**How it showed.**

- Two terms were planned, of which the first had a period of 5 s for 1 s. An agent took 4 readings of 20 at once, and a relay
  acknowledged 20 samples and stored none.
- An agent without a link numbered past a seam at the old period, and another term followed. Its own readings conflicted twice, so it took
  itself for a clone, and nothing was saved until an administrator decided.

**Cause.** `presentLife` chose between the last two terms. With two plans, it took the first for the present. With two seams behind it, it
took up the new period without marking the readings as numbered at the old one.

**Fix.** A source is numbered by the term of its last slot, or by the latest before that which has its period. It keeps all later terms, and
turns at each seam in order (`spool/seam.go`).

**Tests.** In the agent's `TestTerms`: "terms that are planned change no period before their seams" and "what it numbered past a seam starts no
dispute, though another term follows". Both failed without the fix.

**What went wrong on the way.** The second test first passed on the old code. It had several readings in one new slot. Only with a single one, under a
number for which the longer period has no room, did it start a dispute.

**Cost.** None in formats. A sample's path has a loop where it had a test.
