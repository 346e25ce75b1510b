# A series under twins seemed to stop at a relabelling (a delay)

**Found by** a tester of the fixes to the relay, as a lead. A run with f8b9c46 showed such a stop too.

**What happens.** One twin takes up the new labels before the other, so two series overlap, as those of two disks would. The relay stores neither
until the new one has been alone for 2 minutes, and then stores what came meanwhile.

**Seen.** Two Prometheus scraped 24 targets every 2 s. Reloaded together, 3 targets stopped. Reloaded 5 s apart, all did. After 140 s all were
back and filled in, but for the one to four scrapes of the overlap. The run that gave the lead relabels a machine several times. A second overlap
within those 2 minutes begins the wait again, and [dropped what was held](second-relabelling-under-twins-drops-samples.md).

**Not changed.** The old series' marker could end the wait. But it does not show that no third series is left, whose samples may be delayed, and
storing one of several is a wrong answer. That was not tried. docs/reference/relay.md states the wait.
