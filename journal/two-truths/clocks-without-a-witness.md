# Clocks without a witness

| the history that goes wrong | the plain one with the same bytes | what ends it |
|---|---|---|
| An agent is 12 s ahead of right nodes. No kernel claims a time service, and at most half of the sites agree with the nodes | The nodes are 12 s behind, and the agent is right | A time service on the nodes |
| The same, but both kernels claim a time service | The nodes' service is the wrong one | Mending the service, which the agent's log asks for |
| An agent's clock is wrong from its boot, and is set right or rebooted before its first link | Its clock was right, and the machine took those readings at those times | A link, or a time service there |
| It is off by under 30 s until the archive next replies, or by more only in an earlier run | It was right, and has drifted or been set since | The same |
| A relay's sender on another machine is 5 s behind, and the relay cannot ask it | The sender is right, and its queue takes 5 s | Giving the relay the sender's address |
| A relay and its sender share a clock that is behind, and the archive's time has no witness | The nodes are ahead | A time service on the nodes |
| A program sends readings with times from a wrong clock | It sends the true readings of those times, a little late | That program's clock. The times are its statement |
| A relay without a link is 40 s behind its right sender. Its machine reboots, and the clock is then right | The relay was right, the sender 40 s ahead, and the reboot took 40 s longer | A link before the reboot. Afterwards, taking the retraction back |

In the first seven, the readings are shifted and complete. To doubt them would cost the plain history all its readings, which [we tried twice](../bugs/steadily-fast-clock-shifts-readings.md).
In the last, true samples are retracted and stay stored. To keep them would make a fast sender's figures complete.

A difference of up to a second, or for a sender of up to an interval, is ordinary skew, and is left alone.

**Tried.** [Witnesses](../witnessed-time.md), and the boot id beside the relay's doubt. Each ends the cases in which it brings new bytes.

**Shown by** `TestOpenAnAgentsSteadilyFastClockShiftsItsReadings`, `steadily-slow-clock-shifts-readings` and `TestOpenAClockThatIsSetAtARebootRetractsSamples`.

**A second reader** agrees with each row, by reading. One case is left that the bytes could show: a sender on the relay's own machine, without `--sender`, while a witness shows that machine's clock to be behind.
A connection from the loopback address suggests one clock, though it may be a tunnel's. A witness can also be wrong: most sites may share the nodes' fault, and a right producer without a time service then follows them.

## Slow nodes

| | history |
|---|---|
| wrong | The nodes are a minute slow. A right producer reports, somebody asks about the last 30 s, and a machine is then declared without a start |
| plain | The nodes are right. A producer and an asker that are a minute fast do the same |

The nodes get the same bytes. In the second history the machine runs from the nodes' time on, so it must begin inside the range, and `missing` must grow. To begin it later gave [complete totals without it](../bugs/fast-machine-hides-declared-machine.md).
No earlier figure can allow for that, since any number of machines may be declared. So the first answer is not called complete or exact, and warns. To refuse it would refuse every range that ends in the future.

A time service on the nodes ends it. **Shown by** `TestOpenMissingGrowsInTimeThatSlowNodesHaveYetToReach`.

**A second reader** agrees, by reading, that the nodes get the same bytes and that `missing` must grow. Two things do not follow from that. The Prometheus API could warn as the others do.
And an unbounded figure for time that the nodes have not reached would allow for any number of machines, at a cost to every range that ends in the future.
