# A retraction of the second release still stopped at a seam after the upgrade

**Found by** a tester of upgrades at 3c7cd51. It is what was left of [new-term-drops-retraction](new-term-drops-retraction.md).

**How it showed.** Under f8b9c46, a machine's time was retracted until an hour ahead, and it then got a new label. After the upgrade the span was listed, and yet new false zeros in it were complete.

**Cause.** Such spans moved to the term of their time only with the machine's next declaration, which an imported machine may never get.

**Fix.** The change that ends the upgrade moves them, by the same function as a declaration (`inventory/switchon.go`). That goes for `given_up` too.

**Test.** `TestAnUpgradeMovesSpansToTheTermOfTheirTime` failed without it. The tester's script, on processes of both programs, gets an incomplete answer.

**Cost.** `missing` grows once for that time, where the answer had been wrong. Until the last node is upgraded, the span still stops at the seam.
