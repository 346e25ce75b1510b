# A take-in cut a pause, and left it unknown

**Found by** seed 278 of the seeded world, in three of four schedules.

**Showed as** one slot of a relay's level that stayed unknown for good, though every reading was stored. No answer was wrong.

**Cause.** A metric was both a series and a plain stream, and the stream's backlog went to a [substitute](../substitutes.md). That was taken in up to its last reading so far, while the target still had a tail there.
The target's backlog then arrived, so the take-in could never grow. No reading is held over a cut, so nothing answered from its end to the target's next scrape.

**Fix** (`catalog/substitutes.go`). A take-in that ends in a rival's pause goes on to the slot of the rival's next reading, if that is within one hold and the substitute is whole there. It still hides no further reading.

**Not chosen.** To send no such reading to a substitute would lose it wherever its scrape never becomes whole. To wait for the target would do the same.

**What stays.** The take-in grows only at the next request. If the target's backlog comes after the substitute's last reading, that can take an hour.

**Test.** `TestATakeInGoesOnToTheNextReadingOfARivalThatHasCaughtUp`, and the list `take-in-cuts-a-pause`.
