# A lift expired before one replica had it

**Found by** a tester of the core at f8b9c46.

**Showed as.** The retirement of a machine that had been silent for longer than the retention failed, and was lifted while a replica was down. When
that one returned and the machine sent its next number, it alone showed a gap of 100 readings.

**Cause.** Expiry kept a source's last anchor but not its End fact, so no pull could pass the lift on. The returned replica took the source for ended, and dropped its anchor.

**Fix.** The floor part keeps the latest End fact or lift, and an end no longer drops the anchor. Both go when the inventory says that the term has expired.
That also covers replicas that expire between an end and its lift.

**Cost.** Two marks for each ended source whose term is still kept.

**Test.** `TestALiftOutlivesItsDay`, which fails in both ways without the fix. A first form had the replica expire before it pulled, and passed without it.
