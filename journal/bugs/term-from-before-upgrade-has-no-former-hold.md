# A term from before the upgrade had no former hold

**Found by** a tester of the fix for [shorter holds](shorter-hold-saves-refused-and-repeated.md), by reading.

**How it showed.** Under f8b9c46, a term shortened a hold from 6m to 1m. After a rolling upgrade, a producer went on with a reading of 8 every
four minutes. The level was 2, complete.

**Cause.** A term gets its former hold when it is declared, and only once feature set 2 is on. Nothing made that up for earlier terms.

**Fix.** The change that switches the set on gives every term its former hold (`inventory/switchon.go`), so no write comes between the two.
That run then gives 2 to 50.

**Test.** `TestAnUpgradeGivesEarlierTermsTheirFormerHolds` fails without it. The run on processes is the script below with `CONTROL=1`.

**Cost.** Where some term has shortened a hold, the upgrade raises the inventory's version by one, and the first version's backup program is refused that source.

## Open: `pauses-from-before-upgrade-stay-trusted`

Pauses that were saved before the upgrade ended stay complete, and so do those of a restored backup of f8b9c46. That release kept no record of
which hold a producer went by. So a producer at the old pace has left the same facts as one at the new pace whose machine was off between them.

Declaring all the past of such terms `unaware` at the upgrade would end the wrong answer. It was weighed, and not built: it would also turn every
true short pause there from complete to unknown, with nobody's word. An administrator who knows the producer can declare that span.

A later tester followed the changelog, which said to declare `former_hold`, and the saved pauses stayed a complete 2 for a true 8 (`declared-former-hold-leaves-false-pauses`).
That is this bug, and the advice was wrong. The changelog and `docs/terms.md` say to declare `unaware`, and a copy of the script that does so gets 2 to 50. Letting a declared
`former_hold` doubt the past was rejected, by reading: the upgrade has set it already, and a listing that is applied again must change nothing.
