# An agent in a container with its own boot id counted its host twice

**Found by** reading the fix of [agent-and-relay-count-twice](agent-and-relay-count-twice.md).

**Showed as.** Two agents of one name ran on one kernel. One had its own network and mounts, with a file mounted over the boot id, as LXC and systemd-nspawn have it.
With real processes the total was a complete 16 for 8. With the fix it is 8 to 16, and incomplete.

**Cause.** Different boot ids were the proof of two machines, and the other sign of a twin, an abstract socket, belongs to a network namespace.

**Wrong guess.** That such a container shows nothing that a virtual machine would not. A kernel has one boot id, so a container gets another only by a mount, and that file
is on another device than its folder.

**Fix** (`agent/kernel.go`). Such an agent knows no kernel. So it neither gives nor finds a proof, and the loser of the name is a `maybe_double`.

**Test.** `TestABootIDFromAnotherFileSystemNamesNoKernel`, which fails without the comparison of devices.

**Cost and limits.** Two such containers of one name wait for `machines admit`, even on different hosts. A sandbox that brings its own kernel counts as a machine, as a virtual one does.
