# Witnesses: a marker that outlasts a reboot

**Only the model exists.** The product has no witnesses. This entry has the rules, what failed, and the plan.

## Problem

A reboot loses the [marker](../docs/internals/replication.md#the-marker). So after a power cut in which one machine stays down, no disk is proved, and shards stop until the operator restarts
nodes with `--trust-disk`: six times on nine nodes. The same happens if a disk returns empty from the cut, or a host dies while a pod moves.

Three disks cannot do better. B is cut off, A and C save a fact, C dies, and A boots from an earlier snapshot. A and B then hold exactly the bytes of a power cut. So somebody else must remember how far A had got.

## The rules

A node's *panel* is three or four other nodes, its *witnesses*. A *note* says how far the node's folder reaches. A folder *has* a note if it has every sync that the note names.
To *act* on a sync is to let anything outside the process depend on it. The last column is the shortest run that the model finds without the rule.

| | rule | without it |
|---|---|---|
| 1 | A node acts on a sync only once two witnesses have synced a note that names it. That goes for the log, a handover, the ledger and the Raft state. | The one witness is silent, and the others prove an old folder. With a handover unnoted, an old former holder serves beside a peer that missed the move. With Raft unnoted, a majority lacks a committed entry. |
| 2 | A start is proved once all of the panel but one have shown notes that the folder has. The proof covers the parts that had caught up, and the folder records that for each part. | Of four, the two that were not told prove an old folder. With one flag, a wiped node whose replica has caught up votes on an empty Raft log. |
| 3 | An empty witness counts as silent. A start that may yet be proved gives it no note. | A witness is wiped, an old folder fills it, and is then proved by its own note. |
| 4 | A node replaces a note that its folder lacks only after it has durably *given up* its proof, and started again. | An old folder overwrites the evidence against itself. So does a process that was put back with its memory. |
| 5 | A note names the note that it replaces, and a witness that holds another refuses it. | A dead life's note arrives late, and takes a witness back. |
| 6 | A life that witnesses have proved first tells all of them but one. A start beside its machine's own marker must still hear two. | A pod moves and saves. The folder that it left behind is proved by the marker there. |
| 7 | A change of panel is a sync. Until two of each panel have it, both panels count, for notes and for proofs. A node that had no panel has no proof from witnesses until then. | The former panel proves a folder from before the change. Or two copies of a folder go on, each with one panel. |
| 8 | A witness on an old disk has lost data until each of its notes is rewritten. It erases the notes of nodes whose panels it has left. | Nobody writes to a former witness again, so its old note proves an old folder at any later time. |
| 9 | As today, peers overrule the proof of a folder that lacks a life which caught up from them. | A copy serves with no panel, and the folder from before is proved. |
| 10 | A folder that has given up its proof may take any panel, or none, without telling the former. It does so in a new life, with a new ticket. | The peers cannot tell a copy of the same life from the node, so rule 9 misses it. |
| 11 | While a panel is whole, silence alone fences a node out, or drops its vote, only after `--replace-after`. | A goes first and is excluded, and C then stays down. A's proof is worthless, and the shard stops. |
| 12 | A start takes a proof whenever it comes. | The first node to get power hears nobody, and has no proof when the others arrive. |

Rules 1 to 10 are for safety, and 11 and 12 for serving again. Rule 10 is the way out for an empty disk, and for a panel that is gone for good.

## What was checked

`go -C protocolmodel test ./witnesses -v` prints every count and counterexample, in about 22 s of processor time. `-large` adds the cases that are marked. The search compares whole states, on one thread, so every run is the same.

| model | case | states |
|---|---|---|
| panel | Three witnesses that are silent, wiped or old, with late notes and machines' own markers | 145,939 |
| | Four, the same without late notes; four with late notes alone | 45,163; 73,417 |
| | A witness is replaced, back and forth, beside old witnesses | 1,653,734 |
| | Three become four and back, with markers (`-large`; without markers by default) | 1,620,500 |
| | No panel and back, with markers and wipes | 752,232 |
| | The process is put back with its memory, beside three witnesses | 8,569 |
| cluster | Three and a witness: a fact, an entry, a wipe, an old disk and any number of power cuts | 1,047,456 |
| | A move among four; among six (`-large`; without wipes by default) | 750,297; 4,036,430 |
| | Five voters among six (the same) | 5,418,612 |
| drills | A power cut with a dead node, with an empty disk, or in stages; power that returns in stages; a host that dies while a pod moves; a death during a reboot | up to 272,910 each |

Each drill runs on six nodes and on three with a witness, with every node in each role. Every run ends with the shard and the inventory serving. On three nodes without witnesses, each drill has a run that stops.
The model has no clock, so it says nothing of how long this takes.

**The panel model has no budget.** An earlier one numbered each sync, and took 1.4 to 9.7 million states for three starts and two swaps of folders. But the rules ask of a note only which folders have it.
With two bits for that, any number of syncs, starts, swaps and faults fits in fewer states.

**What it leaves out.**

- There are two copies of a folder at a time, never three. A change of panel is not combined with late notes, nor a panel of four with the replacement of a member.
- The three models are joined by argument. The panel model shows that a proved folder has all that was acted on. The main model assumes just that, in its step "crashes, resumes on its disk".
  The cluster model takes a save, a commit and a usual start as one step each, and has no rivals, pardons or changes of voters, apart from the drop that rule 11 forbids.
- Rule 9 is assumed, and not derived from tickets.
- A machine's own marker may prove a folder although a copy has answered a fence elsewhere, in a start that never served. That is so today too.

## Notes on messages that travel anyway

A write waits for three syncs in a row: A's vote, B's settlement and A's settlement. A prototype that waited for two witnesses after each took a write from 2 ms to 5, and lost 40 to 45% of small writes.
The write model tries each way, with a power cut in every state.

| way | syncs in a row | result |
|---|---|---|
| Wait for two witnesses after each sync | 6 | Safe |
| Notes ride on the offer and the HAVE, and nothing waits | 3 | **Unsafe.** Only B knows of A's vote. B falls silent with the fact settled, and A's old folder is proved and votes for a rival |
| They ride, and only the acknowledgement waits for two | 4 | **Unsafe,** by the same run. The harm is done before anything is acknowledged |
| They ride, and each message waits for one other witness | 5 | **Unsafe.** No message follows A's last sync. A is put back to its vote, and answers with C without the fact |
| The same, and the acknowledgement waits for two | 6 | Safe. It saves two notes of six, and no time |
| A note goes ahead, while its sync runs | 3 | Never wrong, but **useless.** A power cut between the two leaves a sound folder behind its note |
| The last note goes ahead, with the records of its sync | 5 | Safe. Those records are a batch's name and masks |
| All go ahead with their records, riding or not | 3 | Safe. A start that lacks only that sync finishes it from the note |

**So riding alone is not safe.** The messages that travel anyway go to the partner, and the partner's silence is the very case that witnesses are for. Some third node must sync before each message leaves.
Only going ahead hides that wait. Its price is that a witness keeps one group of each node's log, readings included, and that live readings cross the network up to twice more.

Going ahead is checked for one write only, and not in the panel model. One thing is open: a silent witness may hold a note whose sync the power cut undid, and which the proved start never saw. By rule 4,
that witness is unusable until the node starts from its peers. The folder could record that it passed over that sync. Model that before building it.

## Other options that failed

| option | counterexample |
|---|---|
| Order notes by serial numbers, and compare the folder with the highest | The prototype. Two copies of a folder count on from the same number, so the highest note need not contain the others |
| A witness takes notes only on the node's latest connection | It stops late notes. But a process that was put back holds the latest connection, and overwrites the evidence. Rules 4 and 5 replace it, and need no connections |
| Any start writes its note, marked as not caught up | The earlier design, and safe. But the first node to get power then loses its proof, against rule 12. So the flag moved from the note into the folder, which needs rules 3 and 4 |
| An old witness has caught up once the node has written to it | True for members only. The earlier model never let a former witness catch up, and so never tried the run of rule 8 |
| A panel of three, one in each zone | Rule 6's first half would go, since two are then all but one. But a zone that is restored from snapshots holds an old folder and an old witness, which is the first limit below |

**My wrong guesses.** I gave a folder one flag for having caught up, and the model broke that in four steps. I also demanded that a proved folder have the fences which any other copy had answered.
That is too much: an old or empty folder answers fences during its start, and the latest one is rightly proved without them.

## Limits

| limit | why |
|---|---|
| **An old folder beside an old witness can be proved** | If the partner is silent too, answers lack a fact. Today that shard would refuse. It takes two old disks at once, which the promises exclude, so a witness must share a shard with the node or be counted as a replica. A node that is a [suspect](old-folders-and-processes.md) should answer as an empty witness, which leaves only block snapshots |
| **Two silent witnesses of three stop a node's writes** | On three nodes with a witness, that is a node and the witness together. Today the other two go on. If they go one after the other, rule 7 empties the panel in between |
| A zone stays down after a power cut | Two of four witnesses are silent. The loss of a zone alone stops nothing |
| A process that is put back is not always stopped by four witnesses | The two that it reaches may have missed the later notes. Three witnesses always stop it before it saves, unless one is wiped or old |
| Rule 11 delays exclusions | A disk that is lost within `--replace-after` of another node's death waits for the operator. Rivals still fence a silent node out after 3 s, and the old stop then returns |

## The plan for the product

Each step can land alone. Nothing is sent or waited for until all nodes have a new feature set.

| | package | change |
|---|---|---|
| 1 | `base/marker` | The file `life` becomes a record: the last 64 lives, each with the cells at which it ended, the panel, the former panel, whether a change is under way, and each part's flag for having caught up. A note is the life, a count, the cells that changed, and a checksum of all cells. A folder has a note if it lists that life and reaches those cells. An unknown life counts as a note that it lacks |
| 2 | new `panel`, beside `peer` | A pure core for both ends, with rules 1 to 8 and 10. A witness keeps one note for each node, in two checksummed places in turn, and syncs those of all nodes together. Damage counts as empty. The methods are `panel.read` (node; the note or none) and `panel.put` (node, checksum of the replaced note, note; done, or the note held). They use the live lane, whose marks notice a process that was put back |
| 3 | `replica/engine` | `noteLog` and `noteStore` return a count, and what follows a sync waits until that count is witnessed. The next sync must not wait. A checkpoint deletes no segment before its stores are witnessed |
| 4 | `inventory/ledger`, `raftgroup/logstore.go` | The same wait after `Note`. The Raft cell is a digest and has no order, so it gets a count of writes. Witnesses must answer before the inventory serves, or a power cut deadlocks |
| 5 | `replica/protocol`, `keeper/marker.go` | `Config.Proved` becomes a call that may come during a start (rule 12), as do `proof.holds` and `UseMarker`. `Marker.Doubt` and `Disown` become the durable giving up |
| 6 | `placement`, `keeper/supervise.go` | The inventory names each node's wanted panel: nodes that share shards with it, and with zones two from each of two other zones. The folder's panel is the one that counts. A node reports when a change is done, and only then do former witnesses erase. A witness that is silent for long is replaced, or the panel emptied |
| 7 | `protocol/exclusion.go`, `keeper/supervise.go` | Rule 11: `Timing.FenceOut`, `hasCrashed` and `lostAfter` wait for `--replace-after` while the panel is whole. Leaving no longer hastens them |
| 8 | `cli`, `node` | A node that is only a witness. It holds no seat and no vote, since a Raft proof counts only once a replica serves on its own (`ProofStands`) |
| 9 | `replica/simulation`, `lab/chaos` | Draw silent, wiped and old witnesses. Show that they fail without rules 1, 3 and 4 |

Build the plain wait first, with six syncs in a row. Backlog comes in large groups and should hardly notice: the prototype kept 8.1 to 9.2 million readings a second, of 8.9 to 9.4.
Then measure a storm at full size with a node down. Only if live writes miss their goal, send notes ahead with their records, for the live lane alone. Questions wait for no witness unless their barrier syncs.

**What can then be deleted.** Three mechanisms exist only to get a restart past a peer that has just gone:

| mechanism | where |
|---|---|
| Resigning, rule 28 of replication | most of `protocol/leave.go`, and its steps in the model's `sponsor.go` |
| A voter's resignation | `raftgroup/resign.go`, `keeper/leave.go`, and half of `protocolmodel/voters` |
| The fence-out 0.75 s after a crash | `hasCrashed` in `protocol/exclusion.go` |

Three nodes without a witness still need all three, and so does any node while its panel is empty. So they can go only if such a cluster may wait when a node reboots just after another's death.
That is a loss for the commonest small cluster, so keep them until a witness is its default. Exclusions, pardons and suspects stay in any case.
