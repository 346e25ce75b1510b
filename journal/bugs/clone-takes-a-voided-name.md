# A clone takes a voided name

**Found by** seed 7310043.

**Showed as.** A machine was voided while it had no link, and its clone took its name. The void hid the clone. The machine took another name, under which its voided time counted.

**Cause.** A void goes by a name, and nobody can tell which of two machines with that name was meant.

**Fix.** Voids from before the new name was declared make their time unknown under it. The bounds then hold whichever was meant. That is worked out for questions, and is not stored: a retraction cannot reach into the future, as a void can.
To void both would have given a complete total without the clone.

**Test.** The list of this name, and `TestAVoidOfASharedNameLeavesItsTimeUnknownUnderTheOtherName`.
