# Changing the CA, and warning ahead

## The problem

A node took a renewed `node.pem` while it ran, but refused one of another CA. So a CA that neared its end, or whose key
had leaked, cost a stop of all nodes, and every client failed until it had the new `ca.pem`. A certificate that was
issued in the CA's last ten years also outlived the CA, and the warning went by the certificate alone.

## Options

None was measured; they differ in what can go wrong.

- **Cross-signing** would need no order: nodes show a chain to both CAs. But released CAs have a path length of zero, so
  they cannot sign another CA.
- **One flag that takes the next step** is shorter to type. Run twice by mistake, it switches before the clients trust the
  new CA, and they all fail. So each step has a name, and repeating one changes nothing.
- **Keeping the CAs in the inventory** would spread them by itself, but a node needs them before it can reach the inventory.

The state of a change is which of two files exists beside `ca.key`. A step is one write or rename, so it can be run again.

## Connections outlive their certificates

TLS checks a certificate once, and connections between nodes last for months. Dropping a CA would mean nothing to whoever
is connected already. So each connection compares a counter at every read, and ends when a CA has been dropped. A list of
connections to close would need each of them to be taken off it again, also those that are handed to Raft.

## A wrong guess

The first version took a new file only if it and the last one trusted each other's certificates, so that no step could be
skipped. The test left one node behind, and showed the flaw: that node was cut off, and refused the one file that would
have mended it, since `lacuna init` cannot issue an earlier step again. A file is now taken if it shares any CA with the last.

## Disks

The alert rule needs a Prometheus, so the node makes the same estimate for `lacuna status` and its log. Free space falls
all day and rises at expiry. A slope over hours would therefore warn every day on a level disk with little to spare, and the
node compares the same hour of two days instead. It keeps those in memory, so a floor in proportion to the data covers the
first day. A floor in proportion to the disk would warn a small archive on a large, shared disk for nothing.
