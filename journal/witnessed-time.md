# A witness for the archive's time

## Problem

A producer whose clock is steadily off shifts its readings, and answers are complete. Two tries acted on the difference from the archive's clock alone.
With nodes that were 3 s behind, [one of them](bugs/steadily-fast-clock-shifts-readings.md) left none of a right agent's 20 readings.

## Choice

The nodes say whether their time has a witness, and only then does a producer act. `TestNodesWithWrongClocksCostAnAgentNothing` is the case on which the earlier tries failed.

| question | option | result |
|---|---|---|
| who is a witness | the asked node's kernel | Chosen. Setting a clock by hand clears the kernel's flag |
| | most of the sites that were heard | Rejected on paper. After a start, the first two to call may share the nodes' time source and its fault |
| | most of all declared sites | Chosen. Sites without a producer count against it, which only costs the correction |
| what a node keeps of a site | whether it agreed | Rejected on paper. After a step of the nodes' clocks, the old votes would have moved every right producer |
| | its time less the node's uptime | Chosen, and passed to the peers once a minute |
| when a producer tells its time | with each write | The writes' path would pay for it, and a node may hold a write in its queue |
| | with `/v1/time`, every 10 minutes | Chosen. 40,000 agents make 67 requests a second |
| what a wrong producer does | retract its readings | A machine that has drifted by a period would lose them all |
| | correct the agent's clock alone | The spool dates changes of labels by its own clock, so an hour of backlog would get the wrong ones |
| | correct the spool's clock, which the agent shares | Chosen |

The first comparison came up to a second after the start, and an agent that was 12 s ahead then kept 8 of its first 20 readings. The spool now asks at once, and the agent waits for that for a quarter of a period, at most 2 s.

A tester then paused a virtual machine for 40 s. The agent took its clock to have been wrong all along, and retracted 1,500 true readings. It now retracts only from the last moment at which
a witness showed the clock to be right. Each acknowledged write carries the archive's time, so that moment is the last write before the pause, and the pause is found with the first after it.

A fast clock that has stamped readings before its first link costs what setting it right always did: the time up to its last slot is retracted, for at most ten minutes.

A real agent ran in QEMU with a clock 21 s behind, beside two right sites. All its 34 readings had the right time, with no gap, also after its clock was set 100 s on. No real time service was tried.
