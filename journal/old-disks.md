# Telling an old disk from a current one

## The problem

A disk from a snapshot has the same bytes as that disk had when the snapshot was taken. So no rule that looks only at disks can tell it from a power
cut, and [two](bugs/wiped-disk-beside-old-disk.md) [notes](bugs/old-founders-serve-the-past.md) had proved that there was no fix. Two scripts showed the
cost: an answer of 1,440 readings, called complete, where 1,500 were saved. A third showed the other side of the same doubt: a process that
crashed beside a silent peer waited for an operator.

Both proofs assumed that nothing else is kept. Two things are: the machine's memory, and the producers.

## What was built

| step | what it ends, by itself | what it costs |
|---|---|---|
| a marker in memory | Old founders in the same boot. Four stops that waited for an operator after a mere restart of a process: beside a silent peer, beside a former holder, beside a lost zone, and beside an unreadable file. Their scripts now hold unchanged | one locked store to memory for each sync, 16 KB for three nodes, and one small file written at each start |
| no copy from an unproved disk to one that has lost data | The wipe beside an old disk, also after a reboot. In the model, that case holds over 2,689,182 states; without the rule, a counterexample comes at depth 21 | a lost or damaged disk beside a reboot needs one `--trust-disk` |
| receipts | Old founders after a reboot, from the first receipt on | a header, and three keyed hashes for each write |

The order matters. Without markers, the second step stopped five of the simulation's stories that had needed no operator. With them, such a
story stops only if it has a reboot, or a seat that is changing hands. The simulation fails if a replica asks for the operator in any other case.

In 10 of about 5,600 seeds the word was needed twice: the replica served, and found another damaged file before its peers had finished starting. No seed lost a fact.

## The marker

| option | why not |
|---|---|
| `/run` | only root can make a folder there |
| `$XDG_RUNTIME_DIR`, or else something | a login has it and cron does not. Two starts of one node would use two markers, and the stale one would prove a stale disk. So the default is one path for each user, and the unit names its own |
| any folder, with the boot's id in the file | a folder on the data disk comes back with the snapshot, and then proves it. Requiring a tmpfs rules that out, and needs no id |
| one marker for each path | the folder is copied, runs at its new path, and the first is started again: proved, and old |
| one for each disk id | an empty disk gets a new id, so the marker of the disk before it would stay true to that disk |
| a `write` for each note | it can fail after the sync has succeeded. A mapped file that has its pages cannot |

Wrong guesses, in the order in which they fell:

1. *Reaching the marker is enough.* A process that starts on an old disk after a reboot makes a marker that this disk reaches. If it crashes, the next
   one is proved. So each part also notes that it has caught up. `TestAProcessThatNeverCaughtUpLeavesNoProof` holds this.
2. *Positions can be compared.* Only within one history. Two copies of a folder both grow. Hence the number that each start puts in both places.
3. *The log can always be noted.* A start on an old copy begins new segments. Those outran the latest folder, which then looked old when it was put back,
   as the message had advised. The simulation found it. The log is now noted only while there is a proof to keep.
4. *A proof can simply be `--trust-disk`.* That flag also accepts a loss, which a proof must not. And it serves after 1.5 s whoever is there, which drops
   an exclusion that rests on one disk. A proved survivor that started first would have kept a rebooted one out. So a proof waits while it hears nobody, or while one peer's word is enough.
5. *An old disk can be treated like a damaged log.* That drops its votes. After snapshots of running nodes, settled votes may be all that is left of acknowledged facts. So it keeps them, like a damaged store.

Raft's state does not only grow, so its cell holds a digest, and the digest of the write that is under way. A mismatch there means unproved, never old.

A copy of an old folder at another path could be called old too. It is not, since a rehearsal on the same machine is just that.

## Receipts

A receipt names only a revision that is spread. One that is merely committed can be lost within the promises, and its receipt would stop a sound cluster.
The leader finds out what is spread, and probes carry the number. Having each node ask all others would cost a message between every two nodes for each change.

The hard case is the rehearsal. A copy has the key, and its history is a fork, exactly as the lost past is a fork of the old founders'. A producer that had met
the copy would stop the real cluster.

| option | why not |
|---|---|
| a new key when all addresses change, as they do in a rehearsal | snapshots that are restored on new machines change all addresses too, and would then ignore every receipt |
| ignore a receipt that was given while this cluster was running | old founders that run while the real cluster is only cut off would ignore its receipts |
| **ignore a receipt whose givers had their last break later than this cluster** | chosen. The side that began on copies has the later break, in both cases |

It rests on clocks only as far as it compares two starts, which are usually days apart. If the real cluster has a power cut after the rehearsal began, the two
cannot be told apart, and a receipt from the copy stops it until one `--trust-disk`.

At first a node asked its peers once, at its start, how long they had run. A test that rebooted the nodes in turn showed that the answer can come before the
oldest peer is in reach. Now every probe carries the time.

To go on from old disks, the cluster must forget the receipts for what it has lost. A list of forgiven branches would grow, and could not name those that
have not come yet. A new key voids all at once, and changes the first field of each receipt, which tells producers to look for holes.

## What stays

Rebooted old disks serve the past until the first receipt for a change that they lack. [The promises](../docs/concepts.md#the-promises) state that as a condition.
A node that has run on another machine in between leaves a marker that is true to a stale disk. [Its peers overrule that](old-disks-tested.md), unless it ran there with `--trust-disk`.
