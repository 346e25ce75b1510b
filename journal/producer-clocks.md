# A producer's clock that was ahead

## Problem

After a few seconds a year ahead, an agent waited a year for its next free slot. The jump was also claimed as a pause, which, once saved, made every
later reading conflict. A `Producer` dropped whatever a slow node refused as `future`.

## Choice

A step forward now begins a new epoch. That alone keeps the present free: an epoch may begin before a later one, so even facts that are saved in the future block nothing.

Going back is the risk. A clock behind the last slot may have *become* wrong, as at a boot without a battery, and readings stamped by it would fill old tails with
today's values. So one clock is never enough. A source is rewound on either of two proofs:

| proof | needs | covers |
|---|---|---|
| the wall clock is back at its old distance from the time since boot | nothing | an agent's jump of any size, without a link |
| this machine and the archive agree on the time, and the source is over 10 minutes ahead of both | a link | a first start, a reboot, a relay's sender, a spool that is stuck already |

The readings of the wrong time are dropped. Stamping them anew from the time since boot was rejected: it works only within one boot, and some may be saved already.
Waiting for a jump to last before taking readings was rejected too, since the commonest step forward is the correction after a boot.

The `Producer` has the second proof in the form of a refusal: `future`, for a reading that its own clock has since stepped back from. Any other `future` waits.

A spool believes `expired` only of readings that are over a day old by its own clock, since no archive keeps less.

## What is left

A jump of under 10 minutes is accepted by the archive. If it lasts longer than a period, its readings are saved at the wrong time, and stand.
