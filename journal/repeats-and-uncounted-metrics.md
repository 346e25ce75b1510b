# Repeated steps of a restore, and metrics before their term

## A step that comes twice

A test of `--one-machine` failed once under load: one machine lacked a stream, so a total was complete without it. A client sends a step again if its outcome is unknown.
So all tests of the restore were run with every declaration sent twice, and the listings compared. Only two steps were not safe.

| step | the second copy | now |
|---|---|---|
| the archive's terms follow the backup's | dropped the backup's terms and declared them again, without the streams that the first copy had added | it sees that they follow already |
| a reset is repeated, with its cut postponed | was refused, and the restore went on from its old listing | the restore lists the machine again |

Reading the first showed the same loss with no fault at all: the streams of an archive's term without readings were dropped with it. They are now kept.

## A metric that is scraped before its term

Totals were complete without a metric that had been added while the link was down. So they were between the retirement of a stream and the term in which series took over.

| option | verdict |
|---|---|
| make the old scrapes a hole | the old profile does not allow the metric, so its totals stay complete |
| widen the old term's profile | stored scrapes would say that the series were absent |
| backdate the term | needs an administrator, and the old metrics would wait for one |
| a target for just that time and those metrics, which ends at its start and only waits | chosen. It needs no new stored field, and questions and backups know such a tail already |

Unlike a new stream's, that tail cannot be filled. The spool would need a second numbered source for it. The samples stay set aside.

The first try held scrapes back where they are sifted, but not in `Source.waits`. Their bundle was never parked, and the sweep spun.
Scrapes wait only for the tail's declaration, and not for the term, since a refused term must lose no reading. While it is refused, the tail grows once a day, and a restart forgets the part since.

A new spool cannot end a stream that it never fed, which may be another producer's. It names the command in its log, and looks at the listing each minute.

## The world's operator

| step | finding |
|---|---|
| restarts a feeder after retiring its stream | no longer needed, and removed |
| excuses a relay's added series for good | hid the bug above. The excuse now ends like an agent's |
| excuses the time after it retires a stream | stays, so only the agent's test checks that tail |
| `--one-machine`; admits after the exact check; applies lost terms | as the manual and the logs say |
| starts over if scrapes are refused; retires a renamed machine | the manual lacked both, and has them now |
| accepts a rename | that drops the truth of `over` questions on the machine. Levels keep theirs |
| accepts a conflict with a twin's copy | the restore's output is then not checked for renames |
