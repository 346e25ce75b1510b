# One list of corrections, and a catalog apart from its records

## The problem

A stream had four lists of spans: retracted, given up, unaware, and the part of the retracted that a reset had left. Seams, resets, restores
and the upgrade each had their own rules for each list. A take-back emptied a list and left no trace, and nor did a reset. So a
restore could not tell "never retracted" from "taken back", and guessed from the shape of the terms whether a reset had happened. Six open bugs
were such guesses, and each patch had opened another.

The structs in memory were also the stored format, through gob, so a field could never be renamed or removed. Two dead fields were still carried by every machine.

## The list

Each entry has a kind, a metric, a span and a date. Lists merge by union, and `applyCorrections` alone derives what a stream shows.

| question | options | choice, and why |
|---|---|---|
| Where does it live? | on each stream; on each term; **on the latest term** | A reset renumbers terms and may replace a planned one, so entries on a term would have to move. The latest term is the last to expire, and follows a rename. A correction of an old term now rewrites two terms |
| What does a take-back cancel? | the ids that it names; all that is older; **what is older and in its span** | Ids fail once the nearest of over 256 spans are joined: an older backup brings back the parts under ids that the take-back never saw. A date alone would let a take-back from a clock that was ahead cancel true retractions of another archive. With the span too, it can cancel only time that an administrator did take back |
| Ids | random, and stored; **a hash of the fields** | Spans from before the list need ids too, and two archives must give them the same. A hash needs no migration and no bytes |
| Dates | the clock; **the clock, but after every date in the list** | The seeded test runs with a clock that stands still |
| Old data | migrate at the switch; **derive the list when it is first needed** | The same code then serves before the switch, when no list may be stored. Derived entries have no date, so any take-back cancels them. That is right, since take-backs were not recorded before |
| What a stream shows | derive it at each load; **store it too** | A record holds results, so that every version of the program makes the same snapshot of it. Nodes of the release before read just those fields |

### A wrong guess

The first design kept entries just as they were declared, and rounded and joined only when deriving. It skipped a new span that the stream already showed. But joining
the nearest is not monotonic: a later span can bridge two others, which frees room, and a gap that had been joined opens again. A retraction that was skipped because it lay in
that gap would be lost, and its readings would count in complete answers. So entries are stored rounded and joined, and what a stream shows is exactly their union. This was found on paper.

### What is not in the list

Readings that wait for an administrator stay a part of the stream's life. They move its start, which terms, seams and writes all depend on, and they
merge by taking the earliest, so they had no bug of order. `view` applies them beside the list. A take-back also replaces limits and intervals. An older backup can
widen those again, which makes answers wider and never wrong.

A producer's new retraction of time that is retracted already makes no entry. If that archive is then given a backup from another branch with a take-back in between, the time is
taken back. The producer finds it missing from the listing, and retracts it again.

## The split

| option | verdict |
|---|---|
| `catalog` and `placement` know nothing of each other, and `inventory` places machines | Drafting needs the features, the cell label and the archive's id, and placing needs to number machines. It would take an interface with one user |
| **`catalog` imports `placement`** | Placement sees only a list of slices with their sizes. Chosen |
| delete `Machine.Shard` | Each record must carry it for nodes of the release before, and slices do not move yet. It stays |
| protobuf for records | The gob decoder must stay for ever, and mixed clusters need its encoder. A second format would only add code |
| **gob, over types of their own** | The bytes mean the same, and the old samples pin them. A test fills every field in memory by reflection, and finds any that is not stored |

Equal lists of streams were found by a key that was written by hand, field by field, and once forgot the hold. They are now compared as Go values.
A whole record of 40,000 machines with 1,000 distinct lists takes 93 ms to write and 42 ms to load, on busy cores.

The catalog's tests were first moved to an outer package, so that they would go on passing through the encoding. Some forty uses of unexported names said no.
