# A cgroup's memory.high was ignored

**Found by** an outside test of limits.

**Showed as.** Under systemd's `MemoryHigh=`, a node sized itself by the machine's memory.

**Cause.** The library that finds the limit reads only the hard one.

**Fix.** The least `memory.high` of the node's cgroup and its parents counts too.

**Test.** `TestTheLeastMemoryHighOfACgroupAndItsParentsCounts`, on files that stand in for the kernel's. It was not run in a
real cgroup.
