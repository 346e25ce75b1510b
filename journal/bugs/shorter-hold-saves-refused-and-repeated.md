# After a shorter hold, numbers were not compared, and a new epoch made false pauses

Scripts: `shorter-hold-saves-refused-and-repeated` and `new-epoch-at-old-pace-makes-false-pauses`.
**Found by** testers of the fixes to writes and to producers. f8b9c46 has only the second.

**How it showed.** A program gave no `hold`, and a new term shortened the hold. A number that was sent again with another time was stored twice,
the rest of a refused run was stored, and a mark was passed over. If the program began an epoch and kept its pace, a total of 8 was 4, complete.

**Cause.** So as to claim no false pause, the node saved each reading of an epoch from before the seam in an epoch of its own. That dropped the
numbers, and did nothing for later epochs or backdated terms.

**Fix.** Facts are saved as they come. A stream remembers its `former_hold`. Before the first fact without a hold is saved, the node declares the
stream `unaware` (`ingest/beliefs.go`, `inventory/holdcut.go`). A level then finds, from the readings, the slots that the former hold would have
bridged, and takes them for retracted (`model/pauses.go`, `view/pauses.go`). Both fields are listed, so a backup has them.
The doubt was [later confined](plain-write-turns-complete-past-incomplete.md) to the holes that such facts fall in.

**Tests.** `TestAShorterHoldKeepsNumbersAndDoubtsOnlyThePausesThatTheFormerBridged` and `TestDoubtedPausesHoldTheTruthAndOnlyNarrow` fail on the
program before. `TestAFactClaimsNoPauseThatItsProducerDidNotMean` and `TestOnlyAHoldThatShortensUnderAProducerIsMarked` pinned the old rule, and now pin this one.

**Weighed, and what went wrong.**

- Reading such a source as one without a hold needs no new reader, but an earlier relay's levels would be useless for good after a change of `--interval`.
- Doubting every source of such a term needs no declaration from a write. It would cost producers that do state their hold their true pauses, and their cached totals.
- The doubt first began at the fact's time. `missing` then grew from 93 to 97 in the second test, since a fact also claims the gap back to its epoch's beginning.
- `lacuna check` of f8b9c46 declares backdated terms with ever other holds and means its pauses, and that release's restore declares listings. Both
  give whole entries, so a backdated entry with a site and a period gets no former hold unless it names one. `machines change` does.

**Cost.** Eight bytes for each stream. One declaration, or two, for each such source, during which its write needs the inventory's majority. A level of such a source
counts its readings first, and decodes them unless every slot has one. A producer that has taken up the new pace but states no hold gets a short tail after each true pause.
