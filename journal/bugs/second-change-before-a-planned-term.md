# A second change before a planned term loses the first

**Found by** seed 7310238.

**Showed as.** A relay moved to another site, and then got a label, while one of its machines had a planned term. From then on that machine counted at its old site, and the new site's total was complete without it.

**Cause.** A change is applied as a difference to the listed term of its time, so that an administrator's labels stand. But the first change was only in a stand-in.

**Fix.** Within a stand-in's time, the difference is applied to the stand-in's site and labels.

**Test.** The list of this name in `testdata/open`. It still ends with the holes beside the stand-ins, and must break no other promise.
