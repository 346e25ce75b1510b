# Three stops that have no fix

**Found by:** An outside test of founding, membership and disk errors at f8b9c46.

**How it showed:** In `crash-beside-fresh-silence`, `fenced-out-node-cannot-return` and `first-and-last-stopped-do-not-serve`, two
sound replicas run, and everything gets 503 while the third is away.

**Cause:** A node may start on an old copy of its disk, and nothing on the disk says so. In each case, serving would let one such
start hide a saved reading.

**Fix:** none. For each, the rule that would serve is a variant of the model, and has a counterexample:
`go -C protocolmodel run . -run NAME`.

## A crash beside a fresh silence

C falls silent. A crashes 2 s later, and restarts. A and B cannot tell these apart:

1. C has lost power, and A's disk is current.
2. C was only cut off from B. A and C saved f, whose messages to B were lost. A starts on a copy from just before f.

To start from B alone is to answer without f in the second (`without/15-copy-from-both`). Only a fence-out before the crash helps.
Fencing out after 1.5 s of silence would pass the script, but leaves a window, and turns each short pause into the next case. It is
done only where a pause is unlikely or costs little: [after a crash](crash-beside-fresh-death.md), at a stop, and
[before a move](restart-in-move-waits-for-former-holder.md).

## An outcast beside a dead survivor

A and B exclude C. B goes silent, and C returns. Suppose that A lets it in. Later C is away, and A starts beside B. Those two cannot
tell these apart:

1. A was down for a minute, and its disk is current. They must serve, or no node could restart beside a dead one.
2. B was cut off for that minute. A let C in, saved f with it, and starts on a copy from before.

The model's `without/26-reading-the-pardons` is the second; it needs `-bits 27`. A lease on B's word would end it, but the first
too, for any restart that outlasts the lease. It takes a witness outside the shard, which a fourth node gives.

## The first and the last of three that were stopped

C, B and A stop in turn. A and B must be able to start from each other, since C may be dead. The rule that was tried lets A sponsor C
on the operator's word that its disk is current. It loses a reading although that word is true (`limit/sponsor-after-resigning`):

    A and B have resigned and stopped, A has its disk copied, and both exclude C
    A is vouched for, and as a sponsor, excludes B
    C rejoins with only A, and they save f
    A starts on the old copy
    A and B rejoin with only each other, and both lack f

In the last step A and B have the very disks with which they stopped. So no rule lets both pairs start, with or without the operator.

## The remedies, on processes

| case | `/v1/ready` says | done | result |
|---|---|---|---|
| fresh silence | wait for C, or restart with `--trust-disk` if the disk is certainly current | `--trust-disk` on A | served in 4 s |
| the same | the same | C on an empty disk | served in 1 s |
| outcast | on C: bring B back, on an empty disk if its own is gone. On A: check whether the others run | B on an empty disk | served in 1 s |
| first and last | on both: bring B back, on an empty disk if its own is gone | B on an empty disk | served in 1 s |

Each run then had all 2,880 readings, half of them saved while C was away, and took a write and a declaration.
