# Time that was answered must not come again

## The problem

A complete answer about a past range stays complete only if no machine later begins in that range. A default start is
"the next slot", so it rests on the steady time never going back. Two scripts showed that it did:

| trigger | why it went unnoticed | result |
|---|---|---|
| most clocks step back by a second or less | the code took a step under 1 s for the noise of comparing clocks | `missing` grew for an answered range |
| no disk can be written for 35 s, all nodes crash, and start with clocks 25 s behind | the last lease on any disk was 35 s old, so the start looked like one after an earlier crash | `missing` went from 0 to 20 |

Both had a threshold or a hope where a fact was needed.

## Options

| option | verdict |
|---|---|
| lower the threshold for a step | Nodes take their own clock if it is within 100 ms of a peer's, so the steady times differ by that much all day. Any threshold below the noise refuses declarations all the time, and any above it leaves the bug |
| make a declaration wait until the leader's time has passed every peer's | The peers' times run too, so the wait never ends while one is 50 ms ahead. Not built |
| **put default starts after the latest time that any node has shown** | One `max` in `commitBatch`. No wait, refusal or disk write. Chosen for steps under a second. Larger ones still refuse, since a start that is minutes ahead would hide a running machine |
| overwrite the clock's file in place, so that a full disk can still record | It helps with full disks and not with stalled ones, and a power cut can then tear all copies at once. Not built |
| **refuse a question about passed time that no known lease covers** | Chosen. It costs one comparison for each question. A peer's lease will do, so one full disk changes nothing |

The high-water mark also closes a case that had no script: several steps of 0.9 s each never passed the old threshold,
however far they went together. Now the distance from the mark counts.

## What it costs

A lease is 3 s ahead and is renewed every 2 s, so a write of the file has about 0.75 s. If all disks are slower than that at once, a question that
ends now would wait. So a node lengthens its leases by twice its slowest recent write. The price is a longer
wait for declarations after a crash on such a disk.

With every disk full, questions about the last moments are refused. No reading is saved then either. Backups are exempt: they call nothing complete, and are
wanted most just then.

## A wrong first draft

A waiting question first probed all peers every 25 ms for their leases. In a stall that is one goroutine for each question and node, just when
the cluster is weakest. Gossip brings the same news within half a second, so the question now only waits.

Without the `max`, the new test had machines begin 426 ms before a time that was shown.

## What the long lease costs

A recorded check had one declaration refused for 12 s, with no fault in progress, just after a node's restart. Its lease must have been about 16 s long. The run froze
nodes for seconds, and a freeze in the middle of a write looked like a slow disk, for minutes afterwards. The busy host's disk may also have stalled; the record does not say which.
A write is now timed by counting ticks, which a frozen process misses. After a true stall the refusal remains, and is a known issue.

The right mend is for a restarted node to drop the long part of its lease once it hears a peer that ran through its crash. A first sketch could take a peer for such a witness after
a crash of all nodes with clocks that are behind, which is the very case that leases are for. It needs a proof of having run, such as the peer's having heard this node's earlier life.

## The mend

Each node already keeps the least lease that a peer has told it, and now tells that peer. If it is less than the lease on which the peer started, the teller has heard an earlier life, and so ran through the crash.
The peer then keeps only that much, or what the teller has shown. After a crash of all nodes nobody has heard less, so the lease stands, and [that stop](../e2e/known/scripts/cluster/crash-of-all-on-slow-disk-delays-declarations.py) stays.
A freeze gives a ticker one tick, so a write counts as slow only from two.

## Ten minutes with all nodes off

Live writes then got 503 for 16 s, since a jump ahead waits 15 s for clocks to be set at a boot.

| option | verdict |
|---|---|
| take a write whose time agrees with the clocks | A producer that booted with the same wrong clock would block its source |
| ask the kernel whether its clock is synchronised | A service's filter of system calls may forbid `adjtimex`. Not built |
| **record the steady time less the machine's uptime** | Chosen. If that still fits the clocks, the machine saw the time pass. One such node is enough, and expiry waits as before |

After every machine has rebooted, the 15 s remain.
