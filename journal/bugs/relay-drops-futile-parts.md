# A relay dropped acknowledged parts

**Found by** the developers, who listed it as a known issue (`relay-drops-futile-parts`).

**Showed as.** Parts that lacked a dead exporter's were gone once they filled half the spool.

**Cause.** Their pages were deleted for room.

**Fix.** They are set aside, with all their labels. They still count in no answer.

**Test.** `parts that lack a dead exporter's are set aside to make room, also after days`, in `TestStories`.
