# A late copy of a declaration widened a limit again

**Found by** the review of requests that are safe to repeat.

**Showed as.** Wide bounds after a take-back, or after a term that had narrowed them.

**Cause.** Without `seen`, a late copy and a new request have the same bytes, and it was taken for new since every agent declares so.

**Fix.** It gets 409, unless it comes from a producer. The Go client then lists the machine and says it again: a request whose caller still waits is not late. Programs that use plain HTTP must do the same.

**Test.** `TestALateCopyWithoutAVersionWidensNoLimit`.
