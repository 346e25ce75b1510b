# Samples that lie between a sender's scrapes

## The problem

A relay gathered a scrape by its exact time, and three kinds of sample have another.

| kind | what became of it |
|---|---|
| stamped by its exporter, as by cAdvisor | None of 30 counted, though all were acknowledged |
| a counter's first zero, which Prometheus dates at the counter's making | It waited for an hour, and meanwhile the increase was an exact 0 for 500 |
| a recording rule's | It got a tail of its own, which is right and stays |

## Stamped samples

An earlier entry refused to change a sample's time. But Lacuna's own scrapes do just that, and the sender's count gives what was lacking: proof of which scrape had the sample.

| option | |
|---|---|
| Hold a series' last value until the next | A guess: a repeat and an ended series send the same |
| A source for each such series | 4.5 KB and a declaration each |
| **Join the samples of the interval before to a short scrape, if the count then fits** | Chosen |

The interval ends a little after the scrape's time, by its duration and a twentieth of the interval, since an exporter reads its clock after its sender has. Of several samples of one series, the latest joins.
A sample that lags by more than an interval joins an earlier scrape than the one that had it, which is nearer to its own time.

A count can fit by chance, if one sample is lost and a rule has given one. So these never join: a name with a colon, a series that whole scrapes have twice done without, and one that had its scrape's time just before.
Only a scrape that has been still for 6 seconds takes any.

A retry of a joined sample looks like a rule's, and the first version gave its metric a tail for ever. That showed only after a restart, which forgets which series are stamped, in 1 of the first 12 random logs. A wait of two intervals was not enough.
Such a sample now waits for the next whole scrape, which tells.

A sum's book keeps each part at its own time, so a sum with a stamped part is unknown. To tell the book that such a scrape was whole would have made that part count as absent.

A sender drops a sample whose time has not changed, and still counts it. That scrape stays a hole. A copy joins samples by the same rule.

## A counter's first zero

It cannot be stored: a scrape at that time would have to say what every other series was. Retracting its slot is right, but costs a correction and a hole in all metrics for each new counter.
The zero comes ahead of its series' next sample, in the same queue. So that scrape says that it [has failed](failed-collectors.md) for that one metric. Any other sample of a scraped series that lies between two stored scrapes has its slot retracted after 6 seconds, in place of an hour.

## A backlog in no order of time

A sender with one queue, which sends series by series, can fill the relay's room before any scrape is whole. It got 503, and after an hour its oldest scrapes were set aside to let it go on. That turned a stop into a loss.
Nothing now expires while its sender is held back. Scrapes that are never whole still give way to sound ones of the same sender.

## An exporter that changes its port

Its old target's last scrape and its new one's first can lie in one slot, and both counted there. A second exporter of the same job sends the same until the old target's next scrape is due.
So the new target's first scrape waits, as a hole, until the old one has gone on. If that never happens, it stays a hole. The first version asked for the same job, and a second reader broke it with a renamed one. Any target of the machine that shares a metric now counts. Taking the two for one target was not tried: two exporters of one job on a machine are common.
