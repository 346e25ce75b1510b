# A reset failed beside one full disk

**Found by** an outside test of the cluster under faults at 0db567d4.

**Showed as.** With one of four nodes unable to write, one reset in 50 to 2,500 got 503, "node n3 is behind".

**Cause.** A reset needs a barrier with a peer that has saved the inventory. Barriers kept asking the peer that had passed
the last one.

**Fix.** They pass over a peer whose inventory is behind both others.

**Test.** `TestABarrierPassesOverAPeerThatCannotSaveTheInventory`.
