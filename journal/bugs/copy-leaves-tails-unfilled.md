# A copy with wider selectors left a tail that no copy could fill

**Found by** the list of known issues at 0db567d4.

**Showed as.** Metrics that a listed target lacked were unknown for good, though the old archive had them.

**Cause.** Their tail was no outlet of the copy.

**Fix.** The copy fills that tail with those metrics alone. It stays a hold away from its end and from any other target that has one of them. Tails for outdated labels are still not filled, since the target under the old labels may be.

**Tests.** `TestAllThatACopySeesIsCovered`, in `selectors-widen-twice`.
