# Folders by role

Commit a82c3ef.

`internal` had grown to one flat list of packages, in which nothing showed what a node needs, what feeds it, and what only tests it. The wire formats lived beside
the server, so the public client and the node each reached into the other's side.

The packages now lie in folders by role, which [architecture.md](../docs/internals/architecture.md#folders) lists, and `depguard` in the linter's settings refuses an import that points the wrong way.
A diagram alone was the other option. Nothing would have kept it true.

It was done in one commit, before any other change of the release, although faults that lose data were waiting. A move touches every file, so made later it would have
collided with each of those fixes. It changed no behaviour, and no stored byte.

## One meaning for "cell"

The word came to mean an answer's figures in a bucket, a group of nodes, a reading in a row of a page, and a column's text in a CSV row. The last two
became *height* and *field*. A group of nodes kept it, since that is the usual word for such a design, and the manual introduces it as a *cell of nodes*.
The reader of format 1 keeps its own sense, a source's share of a tile.
