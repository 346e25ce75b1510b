# A twin that moved before it got new labels counted twice

**Found by** an outside test of the relay's mends, before their release.

**Showed as.** A complete 10 for 5, in a pair without a replica label.

**Cause.** It passed for [a new sender with former labels](sender-with-former-labels-is-never-stored.md).

**Fix.** It is a twin if another address has had those labels since the change.

**Test.** `a twin without a replica label may move before it follows the other's labels`, in `TestEvidence`.
