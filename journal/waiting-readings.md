# Readings that wait are unknown

## Problem

An agent with a write token that starts without a link is declared only when the link comes up. The archive was told that earlier readings
wait, and `lacuna status` showed it, but a total about that time left the machine out and said "complete". So did one about a clone's first
minutes, and about the time between a retirement and the machine's return.

## Options

Once such an answer has been given, something must give: it was complete, and it was wrong.

| option | verdict |
|---|---|
| leave answers alone until an administrator admits the readings | keeps P4 for everyone but administrators, and goes on giving an answer that the archive knows to be false |
| keep the counts and bounds, and only clear `complete` | a cell with `missing` 0 is complete to every table, chart and PromQL series, and its bounds would still exclude the truth |
| refuse questions about that time | one machine's late link would fail every question about the federation |
| let a write token backdate | any site could then rewrite totals that were settled, with no person involved |
| **the time becomes a tail, and takes no readings until they are admitted** | chosen. A write token can make the past unknown, but cannot put a figure there |

This changes the question as backdating does: the inventory's version goes up, and P4 and P6 begin again.

## How

Scans, totals and summaries all go by a stream's `Start`, and already cope with an administrator moving it back. So `waiting` moves `Start`, and
only the write path knows the later time from which readings are taken. No stored field is new, and the listing is as it was.

The first version left no way out but to admit, which is wrong for a double or for a clock that was behind. Marks of no readings are therefore taken
in that time, so that `lacuna machines close` works, and `retire --at last` may end a machine where its waiting begins.

The agent used to declare first and mention its early readings a moment later. Both are now one declaration.
