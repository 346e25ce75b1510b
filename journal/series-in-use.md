# Series in use

We brought in sites from the manual alone, with real processes: Prometheus 2.42, Prometheus 3 with remote write 1 and 2, vmagent,
node_exporter, and exporters of our own. Their accounts changed every ten seconds by a known rule, so each second of each account had a truth.
Relays had write tokens, and scraped every 2 seconds. We checked three things: that the bounds held the truth, that they only narrowed
during faults, and that the archive had each sample that Prometheus itself had stored.

## What held

| trial | result |
|---|---|
| a cut link, a killed node, a relay killed six times, and reloads of sound, broken, empty and CRLF files | complete afterwards, with none of 166,000 samples lost |
| a full spool; a spool whose writes fail four times, also under `--whole-after` | 503, then complete, with none of 267,000 lost |
| 25,000 new series in each scrape, through remote write; 19,000 scraped directly | refused by the metric's name, and a hole of that target alone. It filled within 20 s of `machines quota` |
| the same flood into a spool of 256 KiB | its oldest scrapes were dropped, and stayed a hole. The site's other machine was complete |
| 5 million samples of short scrapes, past the room for them | set aside, oldest first. The relay took 230 MB, and its other target was complete |
| a restore across handovers and new selectors | refused until vouched for, and then as before the loss, but for the case below |
| `le`, names with dots, rates and `histogram_quantile` from Prometheus 3 | its own figures |
| gzip, OpenMetrics, NaN, empty, slow and huge replies, and odd label text | stored, or a hole with its reason |

## What did not

| fault | cause | mend |
|---|---|---|
| An agent and a relay that both had an exporter began a term every 3 seconds. A machine may have 1,000 | With different labels their scrapes never conflict, and the pause between terms depended on a listing that was not adopted yet | A spool whose term is undone twice has a rival, and gives way as after a conflict. There are four new terms |
| Two modules of an exporter swapped targets when both got a label. For one term, one was there twice and the other certainly absent | A new identity took the first silent target of its job and instance | It takes the one that shares the most labels |
| An upgraded relay with `sum(jobs)` declared every exporter of the site, and brought a retired machine back as a tail | The parts' selector allows any job, and an empty scrape is a reading | A target of parts begins with a part, or on a machine that has the sum |
| `a 200`, cut after the 20, was stored as 20. An exporter that died after its headers gave a complete 0 | A reply without a length ends when its connection does | Such a reply must end with a whole line |
| A zero byte ended a scrape early | The parser takes it for the end | It is a gap |
| After a restore, a target's first scrapes stayed in the spool, and their time was no hole | It had begun beside a stream of one of its metrics. Only its later term came back, and moving its start would have counted that twice | The earlier term gets it back, with what it left out |
| After a lost reply and a restart, a passed label overwrote an administrator's. One that changed back meanwhile was never passed on | The spool inferred what it had asked for from its present labels | It saves the request first |
| A misspelt metric that fits a pattern was a complete 0, without a word | It is certainly absent | A warning |
| The page named an unseen series "true". The quota's command had `--samples N` | | Both say what they mean |

## Options that lost

- **For two feeders, give the second `target/node-2`.** It is mostly the same exporter, so all would count twice and be called complete.
- **Only lengthen the pause between their terms.** Each one's metrics would then have no source for ever longer stretches.
- **Refuse every reply without a length.** Only that would catch one that breaks off between two lines. But many small exporters reply so, and Prometheus takes them.
- **Let no job without parts ever have a target.** A sum is unknown while such a target is down, and its parts must not be complete then.

## Wrong guesses

We expected a native histogram to be refused by name. Prometheus counts it, and by default does not send it, so every scrape of that target
is short. The log and the manual now say so.

Two Prometheus servers whose external labels differ, in one that marks no twins, are two targets, and both count. That follows from
"a target is an `up`", but it surprised us.
