# A new site took a target's first downtime

**Found by** a second reader of [an earlier fix](restart-forgets-a-target-that-was-down.md).

**Showed as** a complete 0 at a relay's former site, for a machine with 3 jobs. Its exporter was down from the start, no other of its job gave the plain `--metric`, and the relay got another `--site` before the exporter came up. Another `--label` did the same.

**Cause.** Nothing can be declared before the metric is known, so the machine had no source, and only sources note that flags change. The stream then began at the first failed scrape, under the flags of the moment.

**Fix** (`Tx.KnownSince`). The note of a downtime has the time at which the relay made it, and the spool remembers its flags from then on. A new source gets the spells that it would have got at that time, and from there on it is like any that ran without a link.
If another job has declared the machine at the new site meanwhile, the downtime gets a stand-in at the former one. With a token that is not for that site, the downtime is a tail at the new one, and the log asks for a token for both.

**Rejected.** To date every new machine's backlog by the flags of its time. A relay that was first started with a mistyped label, before any sender had connected, would then put the sender's whole backlog under it.

**Test.** `TestAFirstDowntimeLiesUnderTheFlagsOfItsTime`, `TestAFirstDowntimeAtAForbiddenSiteHoldsUpNothing`, and the script of this name.
