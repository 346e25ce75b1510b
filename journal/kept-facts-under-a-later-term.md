# Kept facts whose time a later term has taken

A restore of a newer backup is refused once producers have written past a term that only it has. The error advises a new cluster. When the seeded world's excuse for that step was narrowed,
it showed that following the advice lost readings: the abandoned cluster had saved them under the term before, and the spool sent a kept fact again only to a term with the same site, labels, period and hold.

That rule guards against a **lost** term, under whose predecessor's labels a fact must not count. Here nothing was lost. The archive knew more than when the fact was filed.

| option | |
|---|---|
| advise a backup of the abandoned cluster too | Restoring it meets the same clash |
| send if any listed term has the fact's checksum | With labels A, B and A again, and the third term lost, its facts would count under B |
| **send if the very term is listed,** by its checksum and its beginning | Chosen. It costs about a byte a kept fact |

The first form of this passed for labels, and still lost the readings when the new term had another period. They were refused as `outdated`, or as two in one slot. Each now goes in an epoch of its own, as an unsaved one would.
The world has no excuse for this any more. Three of its lists fail without the change.
