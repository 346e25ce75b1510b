# Two targets took turns at one slot

**Found by** a fresh seed of the seeded world.

**Showed as** ten terms, and a scrape that was not stored. A new relay with a write token got a sum without a link, and `lacuna copy` ran before the admission.

**Cause.** A scrape that was open at the restart was sighted for the old target and for the new one. Each sighting had its target resume at that slot, in place of the other.

**Fix** (`spool/resume.go`). A sighting does not displace a listed target that was sighted from the same slot. Only the scrape itself does. The machine now gets two terms.

**Test.** `terms-take-turns-before-a-copy.list`. It was not repeated on the real programs.
