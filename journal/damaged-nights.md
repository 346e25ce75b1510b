# One damaged object costs one object

**The problem.** Nights share objects, and a night looked only at sizes. One flipped bit in 377 objects so spoiled every later night, which all exited 0. The restore then gave 0 of 26,280 readings.

## Holes for what is lost

A restore takes whatever lies between a source's readings and holes for a pause. So skipping a lost day would have turned its readings into a complete nothing wherever an epoch or a life ends after it.

| option | result |
|---|---|
| Retract the lost day | Not built. A retraction hides the readings that a sound copy brings later, and has no count |
| Write raw marks from the stored holes | Not built. It passes by the rules for seams, waiting time, horizons and resets |
| **Give the source the holes that it would have if those readings had never come** | Built (`salvage.go`). Stored holes include each epoch's end, so the numbers on both sides give an exact gap. All later code is unchanged |

A lost month has lost its holes too. Within one epoch the gap is still exact, and across epochs the first one's end is a tail. A target's lost digests are rebuilt from its scrapes.
20,000 random sources check that no mark says more than the source did. Our first check was too strict: it held marks against epochs that took nothing, which no backup lists.

## Indexes

With holes alone, one bit in an index still cost much. Measured on 150 days of three machines, 10,800 readings, in one night:

| one bit in | restored, without a twin | with one |
|---|---|---|
| a day | 10,728 | 10,728 |
| a month's index | 8,496 | all |
| a group, the machines, the contents or the root | 0 | all |

- **Falling back on earlier nights** fails where it matters, since they share unchanged indexes.
- **Finding a month's days by listing its folder** would be a guess. Objects from before a rollback or a reset have the same ids.
- **Each index twice** was built. The twin's name follows from the first, so the format is the same, and the last release still reads the nights. The first new night gives old indexes their twins.

## Reading again

A night reads the last two months and two others in turn, or more if all would not have their turn in 30 nights. It listed those months before. In `TestANightCostsWhatHasChanged`, a night without news rose from at most 30 calls to 34,
and one with a reading that is years late from at most 60 calls and 4,000 bytes to 108 and 5,055. Reading a thirtieth of the objects by a hash of their names would need every month's index each night.

A day that is copied again often has the very bytes of the damaged one, which is then mended in place for the earlier nights. Our first version failed the night if that write failed. A server that never gives one name showed it.

## Single files

We first thought that a file could not go on, since each frame's checksum covers all before it. But each head stores the sum so far, so the next frame can be checked from that (`filesalvage.go`).
A frame of readings has whole sources, so no hole has to be made up: its sources stay tails.

| damage | result |
|---|---|
| a frame of readings or scrapes, or its kind, length or sum | That frame is lost. The next is found by its magic, and must go on from the damaged head's stored or computed sum |
| the header or the machines | Refused, since absent machines would leave no hole |
| a frame of ends | The rest is lost. It has only the sources that ended during the backup, whose holes need those ends |
| two frames in a row | The rest is lost. Later frames could be checked against each other, but a download that was resumed on a newer backup looks the same, and its pauses would be false under these terms |
| a cut | Refused as before, since a whole copy nearly always exists. The error names the pipe, which restores what precedes the cut |

A test changes each byte of a file in two ways. It showed one limit: two backups that are joined in a frame with the same bytes at the same offset pass for one with a damaged frame.
