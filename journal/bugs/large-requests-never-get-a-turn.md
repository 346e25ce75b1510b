# The gate forgot how long a refused request had waited

**Found by** an outside test of storms at f8b9c46 (`large-requests-never-get-a-turn`).

**Showed as.** Five sites with requests of 250,000 readings saved nothing, while 595 with requests of 10,000 saved 600,000 each.

**Cause.** A request's turn comes when every other site has had as much as it costs. If that took over five seconds, it got 429, and the next try began from nothing.
By reading, the room had the same fault: small requests take each bit as it comes free, so a large one never fits.

**Fix** (`ingest/places.go`). A gate keeps a refused site's place for two minutes, and its next request of about that size starts there. A site that was refused
room, and whose turn has meanwhile passed, may overdraw the room. The five then saved 500,000 each.

**Tests.** `TestARefusedRequestKeepsItsPlace` and `TestALargeRequestGetsRoomThatSmallOnesKeepFull`, which failed before.

**Considered.** Ordering turns by their start needs no memory of refusals, but a small request would then wait behind the first large one of every site.

**Cost.** A lane's bodies may exceed its room by an eighth and one request. The node's account of memory still bounds them.
