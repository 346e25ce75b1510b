# A new agent under a name that has been fed

## Problem

A machine with 8 jobs lost its link, and a clone of it booted. The clone began a new epoch under the name, and the total was a complete 8
where 16 ran. To the archive and to the agent, that is the same history as a machine that is restored from an image.

An earlier trial kept a spare name as a tail, and was taken out, since every new installation then waited for an operator. A wrong figure is
worse than a question, so it is back, with a way to ask less often.

## Who is asked

| identity | verdict |
|---|---|
| `machine-id`, or an id in the spool | is cloned with the image |
| the board's id | only root can read it, the shipped unit is not root, and cheap boards share one. It is added where it can be read |
| the disk's serial number | is what changes when a broken machine is installed again |
| all network cards together | a card that is added, or whose driver loads late, would make a stranger of the machine |
| any one card's permanent address | chosen. The feeder has a hash of the first, and the successor compares it with each of its own |

The feeder had 11 of its 64 bytes left, so the hash has 60 bits. Earlier agents read the feeder with `Sscanf`, which ignores the rest.

The spool stores the same hash. That finds the commonest clone, a copy of the whole disk, which keeps the stamp's inode and time and so passed for the
original.

A name with readings and no feeder was fed by a relay, a program or a first-version agent. Those can be cut off too, so they get a stand-in. An import
cannot, and says so in the feeder, since an agent that takes over from one is the usual way to begin.

## What stands in

My first design kept the spare name of a [dispute](shared-names.md) open. It was wrong on paper, and was not built:

| | the spare name | a stand-in |
|---|---|---|
| stands for | this machine, whose readings were refused | the predecessor, since this machine's readings are saved |
| has the limits and labels of | this machine. With an original of 64 CPUs and a clone of 8, the upper bound is 16 where 72 may run | the predecessor |
| says `maybe_double` | by a proof that takes the rival's next reading, and a label cannot change later | never |

| option | gain | cost |
|---|---|---|
| hold the readings until somebody answers | every group is right, also by a label on which the two differ | a machine on new hardware reports nothing, and loses that time with its spool |
| declare the stand-in only when the first reading is sent, and no rival was seen | an ordinary clone leaves no extra entry | a clone that lives under two periods leaves no trace |
| declare it at the start | chosen | one retired entry for each ordinary clone. One that stops during its dispute leaves two tails |

## What stays

- [A copy that differs in nothing](identical-copies.md), whose original has saved nothing since, looks like a reboot. [A test](testing-spools.md) found the other clones with one card address.
- A new spool asks for no term, so its readings count under the name's labels, not those of its flags.
- A copy of a running machine's memory goes on without a start, and shows only by conflicts.
