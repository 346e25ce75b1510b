# A later backup brought back a refusal

**Found by** seeds 8300494 and 9300815 of the seeded world.

**Showed as** refused questions about a site whose producer had long been declared, after two backups were restored in turn.

**Cause.** A spool ends its refusal again when it notices a setback. A second restore is no setback, and its backup had the refusal too.

**Fix.** For an hour after a setback, a spool that has ever been refused repeats every 10 s that it no longer is. That changes nothing in an inventory that knows.

**What stays.** A restore after that hour, or after the producer's next restart, still needs `lacuna machines vouch --refused-at`, which the refusal names.

**Test.** The list of this name.
