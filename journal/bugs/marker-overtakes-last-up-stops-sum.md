# Markers that overtook a target's last scrape stopped its machine's sum

**Found by** a tester of the fixes to the relay and the restore.

**Showed as.** vmagent relabelled a target just after a scrape, and sent the markers before that scrape. No sum of the machine was stored for minutes.

**Cause.** An absence begins a little before its marker, which may be dated after its scrape. A sample or an `up` within that slack passed for a return.

**Fix** (`relay/member.go`). Only what is no earlier than the marker itself is a return, as when the two come in order.

**Test.** `the markers of a relabelled target may overtake its last scrape`, in `TestStories`, failed before. The tester's script holds.
