# Two records that earlier versions lack

## A move that was backdated before a void

| | history | true total of the new site |
|---|---|---|
| wrong | Under the fourth version a site is voided. One of its machines is then moved, from a time before the void was made | has the machine |
| plain | The machine is moved at that time, and later voided by name | lacks it |

**The bytes.** Both have the same terms, and a void without a match that is dated after the move's `since`. A backup has nothing more.
A cluster has two further signs, and the upgrade uses both: when a term was backdated, which the fifth version records, and that nothing has amended the latest term, as a later void would have.
So in a cluster it takes a move that the fourth version stored, and a later change of that machine.

**Tried.** Doubting every move under such a void would make each machine unknown that was ever relabelled and then voided by name, which is the plain use of a void.

**What ends it.** Reverse the void, and make it again.

**Shown by** `TestOpenAMoveThatWasBackdatedBeforeAnOldVoidStaysHidden`.

## A split without a retraction

| | history | true total |
|---|---|---|
| wrong | An earlier version's `restore --one-machine` puts the first term under `NAME@START`, and `NAME` takes none. It retracts nothing, as where one name has a stream and the other a target | counts the machine once |
| plain | The same backup is restored with `--two-machines` | counts both |

**The bytes.** In both, `NAME@START` has the backup's identities and term 1, and `NAME` is unchanged. The flag was not stored.

**Tried.** A shared identity, a later term with the same start, and a retraction from where the two overlap each tell them apart, and are used.
Doubting all other aliases would take away every answer for which somebody has said `--two-machines`, with no way to say it again.

**What ends it.** Void `NAME@START` where it overlaps `NAME`.

**Shown by** `TestOpenAnEarlierVersionsSplitWithoutARetractionCountsTwice`.

**A second reader** agrees with both, by reading. In each, the deciding word was an argument of a command that the earlier version did not store, and the two commands leave equal records.
