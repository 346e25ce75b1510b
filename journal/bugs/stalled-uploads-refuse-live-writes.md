# Stalled uploads held all of a lane

**Found by** an outside test of limits and tokens at f8b9c46.

**Showed as.** Two sites began writes of 64 MiB, and stalled after 8 KiB. Every live write of a third site got 429.

**Cause.** A request took room for its whole `Content-Length` at once, and large ones could fill the last of the room.

**Fix.** A body gets room for 1 MiB on its word, and then for eight times what has arrived. The last eighth of a lane is for
small requests.

**Test.** `TestStalledUploadsLeaveRoomForLiveWrites` and `TestLargeRequestsLeaveRoomForSmallOnes`. Both fail without the fix.

**Tried, and cost.** Cutting slow senders off whenever another is refused would, in a storm, never let a slow link finish. A
body of over 1 MiB is copied once or twice more as it grows, and may get its 429 later than before.
