# A term from before the upgrade had no former hold

**Found by** a tester of the fix for [shorter holds](shorter-hold-saves-refused-and-repeated.md), by reading.

**How it showed.** Under f8b9c46, a term shortened a hold from 6m to 1m. After a rolling upgrade, a producer went on with a reading of 8 every
four minutes. The level was 2, complete.

**Cause.** A term gets its former hold when it is declared, and only once feature set 2 is on. Nothing made that up for earlier terms.

**Fix.** The change that switches the set on gives every term its former hold (`inventory/switchon.go`), so no write comes between the two.
That run then gives 2 to 50.

**Test.** `TestAnUpgradeGivesEarlierTermsTheirFormerHolds` fails without it.

**Cost.** Where some term has shortened a hold, the upgrade raises the inventory's version by one, and the first version's backup program is refused that source.

That left the pauses that were saved already: see [pauses from before an upgrade](pauses-from-before-upgrade-stay-trusted.md).
