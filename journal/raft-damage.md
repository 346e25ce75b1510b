# Damage to Raft's file

## The problem

bbolt has checksums on its two meta pages and on nothing else. One flipped bit in a page's overflow count passed our
check at the start, and the node then panicked at its first Raft write, at every start. A file cut short under a running
node killed it with SIGBUS. Reading the sources showed two more: a flipped child id sends a cursor round a loop until the
memory is gone, which no `recover` catches, and a flipped term or voter's name in an entry is simply believed.

## Options

Only the last was built.

| option | verdict |
|---|---|
| catch panics around every call, and restart Raft on an empty folder | Raft itself panics if a read fails, so the reader would have to be parked. The voter then forgets, and needs all others to recover. |
| `Tx.Check` at the start | It runs in a goroutine of its own, where a panic ends the process, and it recurses through the same loops. |
| a log file of our own | The cleanest, but a new format and a migration, for which bbolt would have to stay anyway. |
| walk the links between pages, add a checksum to each entry, and serve from memory | Chosen. Nothing reads the file after the start, so a broken one is written afresh and nothing is forgotten. |

The log is short (256 entries between snapshots, and 128 kept), so it fits in memory. The checksum goes in the entry's
`Extensions`, which Raft leaves to its user, so old files read unchanged.

Flipping each bit in the first 256 bytes of every page (`LACUNA_EVERY_BIT=1`) found one more kind. Some damage makes bbolt
return an ordinary error at every write, and the voter then waited for ever for its
disk to work. So the file is written afresh after any error but a full disk.

## What is left

The current term has no checksum. Too low a one is raised by the recovery, and too high a one only skips terms. Damage
that hides the last entries looks like an old disk, which the recovery covers too.

## The identity

A damaged `identity` stopped the node, because the folder might be another node's. It is now replaced, unless it still
names another node. That test needs care: one flipped bit turns `n1` into `n3`. Then, and only then, the seal fits the
file with the node's own name put back.
