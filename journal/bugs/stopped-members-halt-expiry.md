# Stopped members halted expiry

**Found by:** An outside test of founding, membership and disk errors at f8b9c46.

**How it showed:** Three of six nodes were drained and stopped. A shorter retention was accepted, and nothing expired.

**Cause:** The horizon needed the clocks of most members, those that hold nothing included.

**Fix:** It needs those of most nodes that hold a replica, and the status warns if too few answer.

**Tests:** `TestStoppedMembersWithoutReplicasDoNotHaltExpiry` failed with the fix taken out.
