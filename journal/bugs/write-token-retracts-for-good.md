# A write token's retraction could not be taken back

**Found by** an outside test of limits and tokens at f8b9c46.

**Showed as.** One machine's token retracted nine days of a neighbour. After the revocation, no declaration, restore or reset
made them complete again.

**Cause.** A declaration could only add to the list of retracted spans.

**Fix.** With `backdate`, an empty list for a metric empties `retracted` or `given_up`, in the named term or in all. It needs
every node upgraded. The field `take_back` has since replaced the empty list: see `empty-list-erases-retractions`.

**Test.** `TestAnAdministratorTakesBackAWriteTokensRetraction`. It fails without the fix.

**Tried, and cost.** Letting any backdated list replace the old one would have made a restore of an older backup undo true
retractions. [Limits and intervals](write-token-widens-limit-for-good.md) and [late copies](late-take-back-erases-later-retraction.md) came later.
