# Reading a sender

## The problem

Four wrong answers had one cause: remote write has only samples. A target whose first scrapes are lost seems to begin later, a second target passes for a relabelled one, a target's own `replica` label passes for a pair's, and a recording rule's sum passes for one series.

## What the programs show

Asked on Prometheus 2.42 and Debian's vmagent:

| | Prometheus | vmagent |
|---|---|---|
| targets, with their last scrape | without the external labels. The list is empty for its first 5 s | with those of its file, and without `-remoteWrite.label` |
| external labels | in the configuration | there, and in `/flags` |
| filters | for each `remote_write` | only the names of their files |
| recording rules | yes, but 422 as an agent | 400 |

`internal/feed/sender` hides those differences, and applies the filters with Prometheus's own library.

## Choices

**A listed target gets its own sources.** A tail of `unnamed@SITE` would have been less code, but somebody must retire that, also when the samples were only late. A target's own hole fills by itself.

**Time without a reading is no tail.** It would make a site incomplete for good whenever its Prometheus restarts. So a target that lives only then [stays unseen](two-truths/what-only-a-sender-knows.md), unless its sender stores it.

**A sum hears of it as an `up` of 0 from a sender of its own.** The books already judge a scrape by other senders' word until its own sender has spoken, and they are durable. A sample at the real address would have clashed with the real `up`.
To act at once would retract a sum at each new target whose `up` is merely in the next batch, so the relay waits 6 s.

**The first list declares nothing.** An earlier relay may have got those scrapes, and every machine without some `--metric` would get a tail at each start. So the targets that are still awaited have notes, which outlast a restart.

**A wrong guess.** We first waited until other samples had gone past the scrape. An outside test cut remote write, and let a target come and go meanwhile: its rack was a complete 0 for 8. Only the targets of the first list wait for that now, and one that leaves the list is still declared.

**Other pair labels restart the relay.** They are part of every hash and view, and a restart has rules for that already. They are taken from the external labels and not from the targets, since those are known before the first scrape.

## What a server has stored

A list shows only the present, and no series. A Prometheus server also has its samples, so the relay asks for them.

| option | |
|---|---|
| `/api/v1/series` | It gives no times, so a hole would have to begin with the span |
| a subquery of `timestamp` | Two queries for the first and the last time, and a step that can miss a scrape |
| **a range selector** | Chosen. Its size is bounded by spans of 20 intervals |

The relay asks only for time that is 6 s old, so it can act at once. It stores how far it has got in the same transaction, and nothing waits in memory. That also covers a target which was listed just before a restart.
Spans overlap by two intervals, since a slow scrape is stored late. The parts of sums are asked for only after a gap, since they are many.

It begins with the first request, and anew with other selectors. What the server stored before that is for `lacuna copy`.
