# Folders by role

Commit a82c3ef.

`internal` had grown to one flat list of packages, in which nothing showed what a node needs, what feeds it, and what only tests it. The wire formats lived beside
the server, so the public client and the node each reached into the other's side.

The packages now lie in folders by role, which [architecture.md](../docs/architecture.md#folders) lists, and `depguard` in the linter's settings refuses an import that points the wrong way.
A diagram alone was the other option. Nothing would have kept it true.

It was done in one commit, before any other change of the release, although faults that lose data were waiting. A move touches every file, so made later it would have
collided with each of those fixes. It changed no behaviour, and no stored byte.
