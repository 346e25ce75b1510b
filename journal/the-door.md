# Refusing at the door

## The problem

At ten times its capacity in small questions, a cluster answered an eighth of it. A refused question had been parsed, accounted and queued, and the gate
passed over its whole queue several times for each. The queue stood, so at 1.6 times no answer was prompt. Rules and polls failed as often as the dashboards
that came with their token. This entry replaces most of [slots ahead of the plan](admission.md). [The manual](../docs/internals/scheduling.md#overload) has the rules.

## One rule for shares

**Nobody holds more than a multiple of what it leaves free.** The account of memory already worked so. Applied to lanes, askers and users, and to both slots and places,
it replaced the spare slots beside a large user and beside a large asker, the slots kept for brief questions, "whoever has most loses the oldest", newest first in a flood,
the flood of new tries, the volley, the wide flood that gave way to its own small questions, and the backups' exemption from that. Priority is only a weight in it, so no lane can starve.
Each step at the gate takes constant time.

A flood's queue is as long as its slots are many. That needs no cost of a question and no target for the wait.

A rule is told from a panel by what it asks: one instant or one bucket. That is read from the address, and only while some question waits.
