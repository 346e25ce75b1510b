# A relay claimed a pause just after a seam to a shorter hold

**Found by** a tester of the connectors. f8b9c46 was right.

**Showed as.** A term with a hold of 500 ms began between two samples that were 6 s apart. The time just after its seam was a complete 0, where 8 jobs ran.

**Cause.** The mark that shortens a tail to when the next sample was due went by the hold of the last sample's term, also after the seam.

**Fix.** It stays within the hold of the next sample's term too (`vouch` in `relay/number.go`).

**Test.** `TestNoPauseIsClaimedAfterASeamBeyondItsShorterHold` failed before.
