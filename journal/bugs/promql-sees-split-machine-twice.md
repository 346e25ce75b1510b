# Open: PromQL sees two series of a machine that a restore has split

**Found by** reading the rules of the restore.

**Showed as.** `count(last_over_time(jobs[2d]))` is 2 for one machine.

**Cause.** A term that a producer has written past is restored as `NAME@START`, and the name is a label.

**Fix.** Readings are stored by term, and the two names may be on different shards, so no node can make one window of them. Such a window is now refused, as a bucket of `over` already was.
Terms with other labels are two series anyway, and stay answered. That goes for a spool's stand-ins too.

The new test also found `count(jobs)` to be a certain 2 just after the backup's time. The split term's last reading was held beyond what the restore had retracted under the name. The retraction now covers that hold.

**Test.** `TestPromQLCountsNoSplitMachineTwice`.
