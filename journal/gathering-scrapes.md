# Putting scrapes together from remote write

## The problem

A sender spreads a scrape over its shards, and each request must be durable before its reply. The relay's sums do that with a book, which has a stored record for each series.
With a source for each series, a relay took 54,000 samples a second and 4.5 KB a series, and 271 s to declare a million. The goals were 300,000, 500 bytes and 10 s.

## What is durable

| option | |
|---|---|
| the sums' books | A record is rewritten for each sample |
| a stored dictionary for each exporter, and ids with values | About 10 bytes a sample. Damage to the dictionary mislabels or loses all that refers to it |
| the selected samples, encoded anew | After a restart with another selector, half a scrape was chosen by each, and its count still says whole |
| **the request as it came** | Chosen. Nothing is encoded, and a start reads it under the new flags, so `--whole-after` mends what has waited |

Only the last was built. Its cost is that one short target keeps every request that touches it. So scrapes wait for an hour, or until they fill half the spool, and are then set aside.

A retry of part of a stored scrape looks like a late sample. Hashes of requests would miss a sender that batches anew. So the spool fetches that one scrape, and compares the samples.

## Speed

`BenchmarkAMillionSeries` sends from eight shards, 2,000 samples a request. It ran on eight cores of a host whose load was 30 to 40 on 32, so the figures are low and vary by a fifth.

| | samples a second | heap, bytes a series |
|---|---|---|
| 1,000 targets | 399,000 to 536,000 in five runs | 304 |
| ten new series in each scrape, each list made anew | 218,000 | 340 |
| the same, keeping the last list's series | 334,000 to 338,000 | 314 to 328 |
| 20,000 targets of 50 series | 197,000 to 213,000 | 442 |

As a process, with three nodes and the sender on the same cores, a relay took 434,000 samples a second, for 5 µs of processor time each. Its peak resident memory was 686 bytes a series.
A million new series were declared and saved in 6.0 s, or in 13.4 s on 20,000 targets.

The limit is the one lock under which a request is gathered and synced. Decoding is over half of the processor time, but runs outside it. Many small targets miss the goal, since each scrape rewrites two sources and three notes.
A lock for each exporter, and one sync for several requests, would be the next steps.

## What is a target

- Series are grouped by address, job, instance and time, and then given to the `up` with the most labels that they all have. A sender's external label gives way to an exporter's of the same name. That looks like a twin whose `up` is late, so it takes six seconds.
- New labels may be a successor or a sibling. Prometheus sends the stale marker two intervals late, and none over a restart, so silence decides. The first design forgot which labels had been followed.
  A twin that came back with the old ones then became a second target, and counted twice.
- `up` and each `scrape_` series has a target of its own. Nothing says how many of those a sender makes, and a scrape of one series is always whole.
- A selected series from a recording rule belongs to no scrape. Setting it aside is not enough: the stored scrapes would show it as certainly absent. It gets a target that is a tail.
- `--whole-after` is the operator's word on the sender, and says nothing of the relay. Part of a scrape may have gone to a lost spool, been ignored under other selectors, or come from another address. Each is a hole.

## The sums keep their books

A sum could be the total of its `NAME_parts`. But a sum may join several exporters whose scrapes are aligned, take its machine from each series, and hold its sender up so that no part is dropped.
Scrapes do none of that, so the two share only histories, the spool's enrolment, the mends and the numbering.

## With real senders

Prometheus 2.42 and vmagent sent a real node_exporter, while their relays were killed five times. No scrape was missing, and all 14,320 samples from Prometheus equalled its own.

Then 200 series, of which some were new in each scrape, went through four relays: with counts, with filtered series from either sender, and from both as twins. The relays were killed, the exporter failed, and each sender changed a label at its own time.
From the first scrape on, every second's bounds held the true total. Only the failure and the change of labels left a hole.

## The file

Its keys are the flags, and it is turned into arguments. A reload closes the spool and starts the relay anew in the same process, so there is no second set of rules for a change.
A dry run has its own port: it must acknowledge samples to see a whole scrape, and on the relay's port those would be lost.
