# Trusting a disk without a restart

**The problem.** The stops that need an operator were ended by one start with `--trust-disk`. Under systemd that means editing a unit twice, and a flag that is forgotten there trusts every later snapshot.

**The decision.** `lacuna node trust` runs on the node's machine. It shows what the node waits for, and with `--yes` the node starts again within its process, as it would with the flag.

| how the word travels | verdict |
|---|---|
| A request with an administrator's token, which any node takes | A stopped node may have an old inventory or none, so it cannot know which tokens are revoked. A revoked one could then give up saved readings |
| A socket in the data folder | Copies of folders stumble over sockets, and their paths are limited to about 100 bytes |
| **A file that the node writes while it waits, and the command renames** | Taken. It takes the same rights as a restart does. The file names one start, so a copy of it counts for nothing |

So it is one command for each node, on that node's machine, and not one for the cluster. It does not list the readings that may be lost, since a node on an old disk cannot know them.
