# Small profiles exhausted all nodes

**Found by** an outside test of guards at 0db567d4.

**Showed as.** Nine targets with patterns such as `m\pL{900}` killed nodes of 1 GiB, and again after each start.

**Cause.** The library's one-pass form gives each step a copy of its class, so a profile took 110 MiB. The cache kept 1,024
profiles of any size.

**Fix.** Patterns are compiled without that form, at their first use, into a cache of 64 MiB. A write token may give a site
half of that. See [the entry](../weighed-series.md).

**Test.** `TestShortPatternsTakeLittleMemory`, `TestASitesPatternsAreLimited`, and the script
`e2e/known/scripts/limits/small-profiles-exhaust-all-nodes.py`.
