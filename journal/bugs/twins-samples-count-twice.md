# A twin's samples counted twice

**Found by** a test of the relay's new record and clock, before their release (`twins-samples-count-twice`).

**Showed as.** A complete 16 for 8, under `--whole-after`.

**Cause.** A series with another replica label joined the only target that had an `up`.

**Fix.** It then keeps that scrape from being whole, unless the count agrees.

**Test.** `a twin's series whose up is late count for no other, and make no tail`, in `TestEvidence`.
