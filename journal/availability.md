# The availability report

Operators report each month what share of the time their machines were on. The archive had `coverage`, which says what is
known, and nothing that tells on from off. A script over listed holes could not see pauses at all, since those are no holes.

## Where the shares come from

| option | for | against |
|---|---|---|
| list every hole, and add up their time | one state; simple | cannot see off. A month has about 4 million holes. Listing them all adds 0.8 s to 0.12 s (measured below) |
| `stored` × period | no scan | wrong for any hold longer than the period, which is every relayed and imported stream |
| **the level `across=count`, `then=integral`** | `observed` is the time with a stored reading, and the bounds are those of the time on. Holds, seams, retractions and streams without a hold are already right there, and the cached totals serve it | bounds are taken instant by instant, so a gap of 3 readings in 10 slots is all unknown |

The last won. Its weakness is mended from the reports of the same answer: where a reading stands for exactly its slot, `at_least` and
`missing` times the period bound the absent time. The test shows that for such sources only tails are then unknown. With a longer hold an absent
reading may be covered by its neighbour's, so the counts prove nothing, and are not used.

One division of time was the first plan, with `lost` split into "may fill" and "for good". That does not add up: a tail can be
given up too, and the off slots of a loose gap lie in a hole. So there are two divisions, each summing to 1.

## Which holes will stay

I expected to infer this, and could not.

| sign | why it fails |
|---|---|
| a gap with a mark after it | a mark that says "I dropped these" is the same fact as one that says "I am alive" |
| a gap behind stored readings | live readings overtake backlog by design |
| a tail closed by a later epoch | the relay and the importer leave those on purpose, for late samples to fill |
| a hole older than some days | a guess, and a spool can hold months |

So the producer says it. A new kind of fact would have changed the log, the day files and the protocol for a label in one report. It is
instead one time for each stream in the inventory, `given_up`, which nothing else reads. Spans, as for retractions, would be exact for a relay, whose
sender may still fill an earlier silence. They were left out at first, because they grow. But one NaN then gave up every earlier silence, so a relay now declares spans. Stopping its one time at
the first silence was not chosen: no later loss would ever have shown. Losses are stored with the source, since a restart used to forget them. A spool declares it only after a loss, only once
nothing of the source waits, and at most hourly, since every declaration goes through Raft. The first build looked once a minute whether nothing waited. A real agent
never declared anything, though the test passed: the loop is woken by each new reading, so it looked just when one did. The loss now falls due when the source drains.

The holes of sources with such a time must be listed, 1,000 machines at a time. With all 40,000, the report by site goes from 0.12 s to 0.93 s. Counting them on
the replicas would remove that, at the price of a new column in every subanswer.

## What retiring would do

Asking again without the silent machines would also drop their past. The bounds of a mean total are a sum over sources, so each one's part is its
limit times its silence over the range. Its last hold is left out, hence "at least". The test retires them: the bounds move by exactly that for holds of
one period, and by no less for the others.
