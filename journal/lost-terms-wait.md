# Lost terms that only an administrator can give back

With a write token, a lost term that was over and had other labels lost its unsaved readings ([found here](testing-spools.md)). The spool began the present term anew,
and no term can be put between two others.

| option | verdict |
|---|---|
| save the readings under the stand-in | the right labels, but another machine's name for good |
| let the catalog insert a term | live readings would go on, but backups and merges would all have to learn of skipped numbers |
| have `machines admit` read the term from its stand-in | one command for a fleet, but a site's token would then write what an administrator declares unseen |
| begin no term, and leave the exact declaration in `lost-terms.json` | chosen. The machine's live readings wait too, until that file is applied |

The listed term stays open meanwhile, so the machine is a tail under its name. Each lost term has a stand-in, which has no end, since an end cannot move. It is retired at its start when the term
is back, and declared again if somebody retires it before. If the archive has been told otherwise of that time since, no token can give the term back, and its readings were dropped, until [they got a stand-in](overtaken-terms.md).

A spool of the last release has only a checksum of an administrator's labels. It gave the term back with the earlier ones, which was a wrong complete figure. It now waits in the same way.
A stand-in cannot have labels that nobody knows, so a selection by those lacked the machine, until such questions were refused.

## A reading under two names

Seed 548 failed in four of six runs. A spool was copied with unsent readings, which the clone sent. The original then sent them in one run with its own later ones. The archive refuses a run whole, so
all of it went to the original's new name.

| option | verdict |
|---|---|
| ask which readings the archive has already | the clone may send them only afterwards |
| find by halves how much of the run can be saved | chosen: it is what sending one by one would do. One more write if the first reading conflicts. The seed then passed six of six |

## A test that gave up under load

With 20 copies on one core, the test of a stand-in's end found no proof of two machines: the clone had not yet named its kernel, or was over four periods behind. The new name was then a `maybe_double`, which is a tail until
it is admitted. No total was wrong. The test now waits for the clone's word and for every stand-in's end, and fails at once on a wrong complete total. A clone that is that far behind still fails it.
