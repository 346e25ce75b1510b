# A relay dropped its first reading after copied time

**Found by** the seeded world, with seed 930466 at a3e1e79a.

**Showed as.** `lacuna copy` filled most of a relay's backlog. The first reading after the copy's end was given up, though its slot was free.

**Cause.** The readings of a refused run are sent one by one, each in an epoch that begins just after the reading before. That claims the pause between them, and the copy's last mark lay in it.

**Fix.** A relay's reading that is refused so is sent once more, in an epoch that begins with its own slot.

**Test.** The list of this name in `internal/lab/chaos/testdata`.

**Cost.** Samples that the archive has already under other numbers are offered four times, and no longer three.
