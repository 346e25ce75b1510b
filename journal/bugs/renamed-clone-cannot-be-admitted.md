# A renamed agent's first readings cannot be admitted (a lead)

**Found by** the seeded world at 63b5a04f, with seed 940727.

**Showed as.** An agent got a label while it was cut off and a clone fed its name, and then took another name. `lacuna machines admit` took its readings since the label,
and refused the earlier ones: "since … is not after term 1 began".

**Cause.** Not traced. The admission asks to move a later term back before the first.

**Fix.** None has been tried.

**Test.** None. Its shrunk list failed at e67770d0 and passes at 98d58adb, and we have not shown that this is more than timing.
