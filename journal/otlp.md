# OTLP at the relay

**The problem.** OTLP got 404. Through remote write, none of a collector's 144 samples of host metrics counted, because its scrapers' times differ and they all passed for one exporter.

**The decision.** The relay turns OTLP into remote write without an `up`, with a job for each scraper, and judges it as it does Telegraf's. It has no rule of its own about what is whole.

| option | verdict |
|---|---|
| One resource and scope in one request is a whole scrape | It needs no flag. But a collector splits batches, and a scraper that fails for one file system sends the others. Either would give a complete total without a part |
| **A scrape is whole under `--whole-after`, once every known series has a sample** | Taken. Both cases become holes. It needs that flag, and `ends_after` for series that come and go |
| Prometheus's own translator | It is internal to Prometheus's storage, and leaves most attributes of a resource out, so that two processes would share a series. Its library of names is used |

A collector 0.160 sent seven scrapers' host metrics every 4 s, and the relay was stopped for 16 s in between. Of 26 scrapes of memory and of processors, 24 were stored, each equal to the collector's own log.
The stop was a tail, which the retries filled. The first scrape was older than the spool, and the last came as the test ended.

**What that run showed.** The network scraper reports some TCP states only while a connection has them, so its scrapes waited for an `ends_after`, as the log said. We had expected a fixed list.

Points of one scraper get one time if they lie within a second, since a scraper may read the clock for each of its metrics. A batch that is split between two such metrics gives two scrapes, and neither is whole.

**A second reader tried 19 stories, and four gave a complete total that was too low.** One name that could not be translated, even of a metric that nobody selects, got the whole request a 400, and a collector then drops its batch with every host in it.
Such names now get a fallback, and a malformed point is an unknown value. And two points that came to share a series counted once if their values were equal. Both are now unknown.

**Not checked.** The seeded world sends no OTLP, though it draws the senders without `up` that this becomes. Speed was not measured.
