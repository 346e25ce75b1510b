# A site's own past

**The problem.** Only an administrator could declare the past. A relay learns of a target from its first sample, so every new target had readings that waited for `machines admit`.
Spools had a fallback for each kind of change, and those made most of the holes in seeded worlds with write tokens. [An earlier entry](waiting-readings.md) rejected this right. But a token could already make its site's past unknown, and fill its holes.

| option | result |
|---|---|
| Let a write token backdate anything at its sites | One line. It also grants voids, take-backs, quotas and restores |
| Check the right in each place that asks for `backdate` | About 20 places, each with its own idea of which time it opens. Not built |
| **Compare the terms before and after, and judge the time that newly takes readings** | One check, which also covers whatever is added later. The same comparison finds [late descriptions](late-descriptions.md) |
| The archive cuts a declaration off at the span, and lets the rest wait | Spools would need no fallback. But a declaration would no longer apply whole or not at all, and a stream would need a new field for time that waits inside a term. Not built |

What changes the meaning of stored readings is refused where it is declared: `entry.amends` against `entry.backdate`. Each refusal is a 403, which is what earlier spools expect before they let readings wait.
That goes for a start in the future and for a double too, or those spools would have given the machine up.

**Spools admit their own time.** The right alone left readings waiting that lie before a start which somebody else declared, or between two terms. Even an administrator's spool waited for those.
So a spool now sends the entries that `machines admit` would, cut off at the span. A backlog of ten days counts for seven, and three wait.
Cutting was not trivial. Every term lists the time that waits before the stream's start, and a cut time that lay after the start would have moved a later term back over a retirement.

**What it mended.** Five open lists pass on each of 30 schedules, as do one open test and one open script. The seeded world's operator no longer admits.

**What could not be deleted.** We had expected to delete about 460 lines of fallbacks, and deleted none. Time beyond the span, nodes that are not yet upgraded, and terms at a site for which the token is not all still need them.
Without the fallback of a change of labels, an outage of eight days would end in a stand-in, and in totals that stay incomplete for good.
What did end is the second path for old time. Lost terms that are too old to date used to wait for `machines apply --backdate lost-terms.json`. They now come back with all their past waiting, for `machines admit`.
That file remains for terms that the archive refuses in any form. The right of any token to declare what began since a restored backup remains too, since a backup may be older than the span.

**Not done.** Guests of a cluster without tokens may not backdate. Backups do not hold the span.
