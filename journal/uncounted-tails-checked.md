# The tails of added metrics, checked

A second reader tried [those tails](repeats-and-uncounted-metrics.md), and the rule that lets any token backdate one.

## The rule

A test declares such a target with 49 pairs of times, in each term of a running, a renewed and a retired machine. None that was accepted could take a scrape.

But one that began at a seam took its metric over from a stream that had ended there, which cut the stream's last hold by 60 s. If it was shorter than that hold, nothing stood for the rest.
It is now refused as an overlap, unless an administrator backdates it, as a restore does. The spool never asked for one.

## Restores

| the backup | before | now |
|---|---|---|
| has the tail | the tail comes back | the same |
| is older than the tail | the total was complete without the metric. The spool sent its scrapes again as it had trimmed them, so they asked for no tail | the spool declares the tails of its remembered listing again |
| is older than the tail's term | the tail was declared with the term, without its times. The term did not come back as it was, and its scrapes were missing from the target | the term is declared without it, and the tail afterwards |

Tails are declared apart from their terms, since a write token cannot have those back as they were. They go into whichever terms have their time.
The tests restore into an archive without tokens. Both cases also held once with backdating refused, the second after `lost-terms.json` was applied.

## Three corners

| corner | verdict |
|---|---|
| a stream covers part of the time | mended: its metric gets a tail before and after it. A tail has whole slots of its target, so beside a stream of another period it stops up to a slot short |
| the term is refused | stays. A stream with a planned end is enough to cause it. Holding the scrapes back would not make the added metric unknown. A tail that reached ahead would, but no term can begin before its end |
| a lost spool's stream is retired | stays. The archive itself would have to doubt a metric that is left to an ended stream, which changes every question on series |

A first script had the term refused by giving the machine 1,000. On busy cores, its agent then missed 2 to 4 s of ticks at a time, of every metric. They are listed as gaps.
With one term and the same flags, it missed none. Work on the long listing under the spool's lock is the likely cause, but was not profiled.
