# A term decides once what its pauses are worth

**Problem.** A term shortens a hold, and a producer that states none keeps its pace. Its readings then claim that the machine was off between them.
The [earlier answer](bugs/shorter-hold-saves-refused-and-repeated.md) had each such write declare its own holes doubted before it was saved. That put a change of the
inventory in the way of a write, and it raced with everything. About a dozen notes in `bugs/` are about it, and seven scripts still showed it: two false pauses through a
node that had missed a former hold, three ways for `missing` to grow, one write in eight refused beside slow disks, and a longer hold that had expired with its term.

**Decision.** The term decides when it begins. It either doubts all its time, or requires each write to state its hold. A write reads that, and changes nothing. No node can
know the term without its decision, so a stale node cannot be wrong about it. A late former hold doubts its whole term, so it does not matter what is in flight.

| option | gains | costs | |
|---|---|---|---|
| go on mending the race | the narrowest answers | several mends had made the next bug | no |
| always doubt | no refusal | the true pauses of every agent that ever shortened its period, for good | the default |
| always require | exact answers | stops a script that followed the manual | on request |
| require until the first write without a hold | no choice to make | the same race, once for each term, and it spoils the whole term's past | no |
| keep in each fact whether it stated a hold | exact, with no declaration | a new format for the log, the files and repair | not now |

**The decision is no stored field.** A doubting term has one doubted correction from its seam to the greatest time, and a requiring term has none. So backups, merges, take-backs and the
previous release's nodes all understand it as they are. `require_hold` in a listing is derived.

**What it costs.** In a doubting term, a producer that does state its hold loses its true pauses, up to the former hold. In the script with 300 gaps, `missing` went from 300 to over 300 before, and
now goes from 2,400 to 2,100. The write beside slow disks is saved 80 times of 80.

## What could not be deleted

I had expected to delete every declaration from the write path, and the scan's second barrier. Three small parts are left.

| part | why |
|---|---|
| a backlog doubts its own time first (`ingest/holds.go`) | A term that is open at an upgrade doubts from then on, so that no complete answer turns incomplete. A producer that was offline has readings from before. A 503 would stop it until somebody doubted the whole term. Doubting from its last span on would widen months of a producer that states its hold. The same lines serve while two releases run, when no term may require anything |
| a second barrier (`query/doubts.go`) | Doubt can still be declared later: by that backlog, by an earlier node, or by `machines doubt-pauses`. A slow scan could read the fact and miss the declaration. It no longer notes which time it has trusted, but only that it has, and sends its plan back. Doubting all shortened holds while two releases run would need no barrier, but would turn complete answers incomplete for that time |
| two answers to earlier nodes (`ingest/earlier.go`) | Without them, a write without a hold fails at an earlier node once a shard's other replicas are upgraded. An answer of "all is a hole" could loop: an earlier leader cuts the span to the true holes, and the node asks again |

## Earlier agents and relays

They state their holds, but cannot ask for `require_hold`, and send nothing that names the program. With the default they would lose their pauses for good. So the archive goes by how their
streams are declared: a machine's `feeder`, or the period and hold that a relay derives from its interval. That is a guess, but only between two safe choices. If it is wrong, a write gets a 503 that
names the mend, or bounds are wider. An earlier agent in a container has no feeder, so its terms doubt until `machines change --require-hold`.

The first version's agent claims a pause whenever it is stopped, under any hold, and takes over a declared machine without a word. Its writes look like the simulator's. So it is refused only where
it can be told apart: on a machine that a later agent has fed, when one write has all three of an agent's metrics without a hold. Elsewhere [its pauses alone are refused](first-agents-pauses.md).

## An expired term

Nothing tells a stream whose longer hold has expired from one that was only relabelled ([the note](bugs/expired-longer-hold-leaves-false-pauses.md)). Doubting them all without asking would make every pause of a
long-lived fleet unknown, and take it off the cached totals. So at first the upgrade and the restore both asked, and a waiting upgrade kept the previous release's features.

That was wrong for the upgrade. A tester reproduced the complete 2 for 8 while it waited, and the wait also kept every other fix of the release off, on any cluster where some agent had changed a
label over 90 days ago. Refusing those level questions would have stopped dashboards at the moment of an upgrade. Now the upgrade doubts at once, and `--trust-pauses` takes that back. It deletes the
wait, and the leader's memory of a word. A former hold of 367 days marks the streams that have not been decided, so it needs no stored field.

## Found on the way

The slow twin had never had a doubted pause, since only writes made them. Once terms doubted by default it needed their definition, and that showed a flaw: after retracted time, the former hold ran from
the last stored reading, although the retracted slots may hide a later one. They now count as a hole there.
