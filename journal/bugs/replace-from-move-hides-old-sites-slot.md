# A replacement from a move on hid the old site's last reading

**Found by** an outside test of the operator's tools at d8c128c0.

**Showed as.** A complete 0 for 20, for 18 hours.

**Cause.** Its void takes whole slots of the original, and the slot of the move belongs to the term before.

**Fix.** A replacement takes no rows in a slot that it shares with another site. The import stops and names them, so the tester's script now ends at that refusal.

**Test.** `a replacement from a move within a slot` and `a replacement up to a move within a slot`, in `TestAMachineHasASourceFromItsFirstRowOn`.
