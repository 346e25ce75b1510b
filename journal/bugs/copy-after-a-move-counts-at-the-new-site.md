# A copy with a new site counted a moved machine twice

**Found by** the seeded world.

**Showed as.** Readings from before the move counted at the new site too.

**Cause.** A name that the archive has only at another site passed for another machine's.

**Fix.** The copy compares that machine's last readings with the old archive. If all that share a time are the same, it stops and names the mend. A relay that scrapes by its own clock leaves no such proof. At first `--site` was then taken at its word, which still counted twice. Now the copy stops unless it is [told](moved-machine-passes-for-namesake.md) that they are two machines.

**Test.** The list of this name, and the story `move-of-which-the-archive-has-not-heard`. `move-beside-a-relay-with-its-own-clock` failed before the second fix.
