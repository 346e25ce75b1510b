# Scrapes in the spool

## The problem

The spool had 8,000 lines of rules for plain readings: terms, restores, rivals, stand-ins. Scrapes needed all of them. They also brought two things that are new.
A scrape has a list of series, and it claims that all else which its profile allows is absent.

A scrape became an entry whose value is its digest. So conflicts, inquiries and audits needed no change.

## Where the list lives

A real node_exporter gave 895 series. Their text is 36,711 bytes, the packed list 4,654, and the values 2,287.

| option | bytes a scrape | |
|---|---|---|
| with each scrape | 6,941 | Simple, but the spool outlasts a third as long a cut |
| once in each bundle and each file of kept facts | the same for a relay | A file of 1 MiB holds less than one scrape of each of 1,000 targets |
| **a record of its own, by hash** | 2,287 | Chosen. A damaged list costs all the waiting scrapes that have it, and is written again with the next |

A list goes once no waiting scrape has it, and the kept files of its time are gone. Its deletion is not recorded, so it costs no sync. After a start, the first audit reads all kept facts anyway, and finds which lists they need.

A run ends where the list changes. A refusal for a quota does not say which scrape was too large, and with one list to a run it need not.
Refused lists are offered again when the listing shows another quota, and hourly. The usual retry, every 5 seconds, would have sent the whole flood each time.

## Scrapes from before their term

A term begins a few seconds after the link is up. Scrapes that were taken under new selectors until then lie in the old term.

| option | |
|---|---|
| count them there, as with a machine's labels | Wrong. A dropped metric is certainly absent, and an added one is refused for ever |
| a new target for each profile | With a write token, every change would wait for an administrator. The old target's last hold counts twice |
| go on selecting by the old flags until the seam | No hole, but it cannot help when labels change, and the relay would have to keep every set of selectors that some machine still has |
| **compare each scrape with its term when it is sent** | Chosen. One rule also covers new spools, restores and changes by hand. A wider scrape is trimmed, and any other is a hole |

What does not count goes to a target that is set aside. That has a period of 1 ms, and an epoch for each reading, so order does not matter. It costs the nodes a tail for each such scrape.
It is declared only when needed, which is always too late, so any token may backdate it.

The price: to drop a selector while the link is down makes a hole until the link is back. A change of labels in Prometheus cost 8 to 9 seconds at an interval of 2.

## From a stream to a target and back

The stream ends or begins at a seam that is a slot boundary of both, and the seam cuts its last hold.

Two guesses were wrong.

- Marking the new stream as carried over was to keep the machine from seeming off until its first reading. That only works for a source with an earlier origin. Its first slot is retracted instead.
- A relay was to have heard a stream before the target's term was asked for, since both come in one scrape. A restart in the middle of that scrape breaks this. The profile narrowed in one term, the stream began in the next,
  and between them the machine counted as a complete 0. Seven or more of 24 random runs showed it. A target now gives up a metric that the flags have as a stream only after a whole scrape under those flags. Then 120 runs held.

## Parsing

Prometheus's parser takes 1.97 ms for that page if each series' labels are built and matched, and 0.49 ms with a cache by the series' text. The relay runs an agent for each exporter, so gaps, clocks and seams have one implementation.
