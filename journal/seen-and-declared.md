# What a feeder has seen, and what is declared

A design. Its first section is built, and the steps after that are not.

A dropped sample leaves a hole by itself only within a declared source. Most wrong totals came from time for which no source was
declared, or one with other labels. Two rules end that kind:

1. Whatever a feeder has seen lies in a listed source with the same site, labels and metrics, or its time shows as unknown.
2. All that a spool or a backup remembers is listed again, was undone by a later correction, or is reported and shows as unknown.

## What exists

[The mends](spool-remembers.md) built rule 2 for spools, and rule 1 in five pieces, all in `internal/feed/spool`:

| a source's field | says | becomes |
|---|---|---|
| `ran`, `dueSince` | time without a saved reading | a history, a wait, or a return (`ran.go`) |
| `additions` | time and target of scrapes that do not count as taken | an uncounted tail (`uncounted.go`) |
| `spells` | from when the site or labels were others | a term, a wait, or a stand-in (`respell.go`) |
| `unplaced` | what a limit has kept out | `wire.Refused` (`unplaced.go`) |

Each has its own comparison with the listing. Copy and import have two more. What still goes wrong is what falls between them:

| open bug | test | step |
|---|---|---|
| A failed scrape under new selectors leaves no tail | `TestOpenAFailedScrapeLeavesNoTailForAnAddedMetric` | 2 |
| Scrapes before a return, new selectors or new target labels are set aside | `TestOpenTheFirstScrapeOfAReturningTargetIsSetAside` | 4 |
| A write token's first reading can have the old labels | `TestOpenAWriteTokensFirstReadingCanCountUnderOldLabels` | 3 |
| A passed label changes two minutes late | `TestOpenAPassedLabelChangesLate` | 3 |
| `unnamed@SITE` counts as one machine | `TestOpenTheUnnamedMachineCountsAsOne` | 5 |
| Totals stay incomplete beside a stand-in | `TestOpenTotalsStayIncompleteBesideTheStandInOfALostTerm` | 6 |
| An early vouch lacks labels | `early-vouch-lacks-labels.py` | 7 |

Run `go test ./internal/feed/agent -run 'EveryTotalHolds|LostOneDid' -sites 60` after each step. First teach those two tests
failed scrapes, periods, retirements, small spools and remote write, which they lack.

## 1. One comparison for what was seen

Put it in `internal/feed/listings`, with no client and no spool:

    type Sighting struct {
        Site   string
        Labels map[string]string // the machine's; nil if any will do
        Name   string            // the metric, or the target's name
        Target *wire.Target      // nil for a stream
        Span   model.Span
        Lived  bool              // false if readings were only due, which brings nothing back from retirement
    }
    func Uncovered(seen []Sighting, terms []wire.Machine, horizon int64) []Lack

It cuts each span at the seams, and gives each part the first of these that applies. A wait and an uncounted tail cover their time.

| lack | remedy | today in |
|---|---|---|
| no such machine or stream | declare it from the span's start | `lacking` |
| before the start, or between terms | `history` or `waiting` | `reachBack`, `strandings` |
| after an end, and `Lived` | a term | `ranAfterEnd`, `firstAfterEnd` |
| another site or other labels | the three places of `respell.go` | `planSpell` |
| a target answers for the stream's metric | a handover | `cededIn` |
| the target lacks rules or labels | a tail with those | `Target.beyond`, `addUncounted` |

`declare` applies the remedies, lists again, and calls it once more. Whatever is left becomes `wire.Refused`, for any refusal that
has come twice. Today only refusals at a limit do. Copy and import call it after planning, and fail on a remainder. That replaces
`planLeftOut`.

## 2. One record of sightings

`Spool.update` extends it for every source that a transaction touches, from its entries, its marks, `Ran` and `Due`. So no caller has to
remember a hole, and `drop`, `refit`, `fits` and `handleRefusal` note nothing.

A source's record gets bit 25: a count, and for each sighting `from`, `to`, `Lived`, and the 8-byte hash of its description. The
description is a record of the new kind 7: site, the spool's labels, the machine's own, and the target's JSON. A relay's machines share
it, as scrapes share lists. Sightings with one description join if they are less than a hold apart. Beyond 32, join the nearest of one description.
Keep only what the listing is not known to cover: when a source is adopted, cut off what `Uncovered` did not return. After that the
remembered listing speaks for it.

Read `ran` and `dueSince` of the fourth version as sightings with the applied flags. Bits 22 to 24 were never released, so drop them.
`waits` holds an entry back if it lies in a sighting that has not been compared. That replaces `awaitsSpell`, `awaitsTail` and `holdsAdditions`.

An administrator's later change outranks unchanged flags. So `Labels` is nil unless the description differs from the applied one.

## 3. Labels at their true time

Delete `promptly`. A write token then needs `machines admit` after a change whose first slot had passed, which is every change at a
relay. I kept it only to spare operators that step.

For a passed label, the relay begins a contested spell at the first sample with another value, and the machine's readings wait. A later
sample with the old value withdraws it. After one interval and the settling time without one, it stands from its first sample.

## 4. A seam for one stream

A term is the whole machine's, so it cannot be backdated once any sibling has a later fact. That is why returns and changes of targets set scrapes aside.

Let a stream end at T in one term, and resume at T in the next, before that term's `since`. The inventory nearly has this:
`Stream.Stranded` moves a source's start back before its seam, as a tail, down to the end of the source before.

- Add `Resumed int64` to `catalog.Stream` and `storedStream`, and `since` to `wire.Stream`, under the fourth set of features.
- `Source.Admitted` returns `Resumed` in place of the seam. Check that `ingest` routes by the source's start; I have not.
- It needs `backdate`, the same site and machine labels in both terms, and `Resumed >= before.End`. A write token declares `waiting`, and `machines admit` gives `since`. Delete `precedesReturn` in both packages.
- The merge of a restore takes the earlier of two.

The spool then ends the stream at the first scrape with another description, and holds only that source. `refit` and the uncounted
tails remain for dropped scrapes, and for two changes under a write token.

## 5. Any number of machines

In `checkKnown`, refuse `count`, `avg` and quantiles across machines, and questions by machine labels, where `unnamed@SITE` lives. `Catalog.Unlabelled`
does the second for another label already. Sums stay answered.

## 6. Stand-ins

A stand-in's slots are retracted under the machine's name, which leaves a tail for good. With an administrator's token, void them instead, where the
name has no reading of another producer. `machines admit` can do so for a write token. A matcher on `machine` must then also select
`stands_for`, or the name has a complete 0. For labels that the third version's spool forgot, `machines change --backdate` needs a way to name a stand-in's.

## 7. Rule 2: what is left

- There are two comparisons. `lostOf` returns declarations, and `listings.Lost` sentences. Move the first into `listings`, add voids, reversals
  and resets to it, and derive the sentences from its result.
- What the archive refuses to take again is logged, and the listing is then replaced. Keep it, and tell the remainder as `wire.Refused`.
  That goes for a void that the listing had, too, so store those corrections with it.
- A machine that is listed with another start passes for a namesake. Compare it all the same if the spool has fed it.
- For an early vouch: a restore stores `Heard int64` with each machine that has a `feeder`, the backup's time. Its producer's review clears it.
  Until then, or a vouch by name, `Unlabelled` returns the machine for later time. Relays must first set a feeder. Every dead machine
  then stops questions by label until it is retired, so the vouch must list them.

## Tried on paper, and dropped

- **A new name for a returning target** is exact with no change of format. But a source has one name for all its entries and kept facts,
  and it does not help a plain stream.
- **Stand-in machines beyond the quota,** in place of `wire.Refused`. Any overdraft can be used up too, and then totals are silently wrong again.
