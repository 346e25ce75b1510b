# What broke in the relay's sums

This follows [told-sums.md](told-sums.md), and replaces what that says of a full spool and of a later spool's backlog.

The runs had real Prometheus and vmagent, a scrape each second, and `node_exporter` beside exporters whose series came and went but always added up to 1,000.
The relay was killed twice, an exporter failed, and the sender was killed. Telegraf was not to be had.

## A full spool dropped what it had acknowledged

| option | verdict |
|---|---|
| drop the oldest, as before | a flag would have made readings of them |
| 503 whenever too much waits | an exporter that is dead for good would in the end stop its site, for parts that can never be summed |
| store the sound samples of a request, and refuse the rest | remote write has one status. After a 503 the sender repeats the whole request, and after a 400 it drops the rest. The refused samples would also have met their count |
| no limit | `--spool-size` would no longer bound the disk |
| drop only what no flag could store, and refuse requests that add to the rest | chosen |

Requests without such samples still pass. A sender's queue does not get past the refused one, though, so sound series in the same queue wait with it.
Real Prometheus met the 503 with 37,315 samples waiting. After a restart with the flag that it named, the whole time was complete.
A target that is down keeps its ended series in the book. After a day it would otherwise pass for one without a part, and its samples for ones that a flag could store.

## Parts that the relay never saw

| what took them | now |
|---|---|
| a lost spool, from the first sample to the marker | a later spool's scrapes from before it was made need a whole count, or `--whole-before` |
| a spool that was then rolled back or damaged. It still took itself for its site's first | the same |
| `kill -9` of Prometheus, in a scrape of which some shards had sent their part. With `ends_after`, one sum of 704 was a complete 962 | the last 6 s before a sender's silence are unknown, if a series begins or ends over it |
| a sender without a count, which leaves no silence | still wrong. The bytes are those of a sound run |

Forty machines were scraped each second, with `--whole-after 6s` and `ends_after`, and Prometheus was killed three times. Before the mend, 12 of 2,812 complete sums were wrong. After it, none of 2,033 was.
So it costs up to six sums for each kill at that pace, and one at an interval of 10 s or more. With counts, none of 2,860 was wrong. These were single runs.

To refuse all sums without a count would end the last. But a sender that filters its series can give no count, so each such site would set a flag and be where it was.

The test of random lives loses its spool only between scrapes, and now says so with `--whole-before`.

## Other finds

- A twin's first scrape got no time for its other targets, since the book had begun with the first twin. Its sum was stored in part and retracted for good. That time is now given to each sender.
- `max without (account)` and `ignoring (account)` were answered as if the sum were one account. They are refused for a label in which the parts differ.
- A machine that was retired before the relay's upgrade had no `summed` list, so a question about it alone ignored its matcher. It now gets the labels that its rule has lost on other machines, apart from those that are passed on.
  Questions about the whole site were refused for those already.

## What held

No sum was wrong with two aligned targets at one instance under vmagent, twins with and without `up`, federation, write relabelling that keeps the count, a site token, or an upgrade from the earlier relay.
Where samples waited, the log's flag had them stored. Federation needs `--whole-after`, since the first sender's counts come along, and a scrape may be missed.

A sum that the earlier relay declared got its labels in all its terms. An import beside the relay, before and after it and in another spelling, was stopped until `--alike same`, and lost nothing. A backup and a restore kept the labels.

Eight of the nine scripts whose set-ups changed gave a hole and a flag, and the exact figure with it, against real processes. The ninth, a new spool without a link, got 503.

The seeded test excuses two cases of twins. One whose own reading stands for the scrape leaves nothing missing. One that stops before `ends_after` has run out leaves a true hole, and its parts stay in the spool.
