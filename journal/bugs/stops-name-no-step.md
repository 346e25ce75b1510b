# Three stops did not name the step that ends them

**Found by** following every known stop of the nodes to its end, by its messages alone.

| stop | it said | it now adds |
|---|---|---|
| A zone is lost, and the other nodes reboot | Bring the zone back | `--trust-disk` on one voter |
| Wrong clocks have put a machine's facts in the future | Begin a new epoch, which does not help | `lacuna machines reset` |
| Full disks have no room held back | Shorten the retention, which waits for ever | Free 2 MiB on each |

**Cause.** The manual had these steps, and the scripts ended as soon as they had shown the stop.

**Test.** `reboot-beside-lost-zone-never-leads`, `clocks-long-ahead-block-source` and `full-at-upgrade-stays-full` now look for the step, take it, and check the result.
