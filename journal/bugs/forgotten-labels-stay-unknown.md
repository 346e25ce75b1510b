# Labels that an earlier release did not keep stay unknown (open)

**Found by** the author of the spool's recovery.

**Showed as.** A restore loses a term, the spool has only the checksum of its labels, and a later term is declared first. Questions by label about that site and time need `partial=true` for good.

**Cause.** No program has the labels, so the refusal is right. What lacks is a way to tell them: a term's labels cannot change.

**Fix.** None. I read the code for two, and built neither.

| way | against it |
|---|---|
| An administrator gives such a term its labels, which the checksum proves | One of them may be the label that chooses the cell, and the readings are stored. Earlier backups would clash with the term |
| The spool tries the labels of the site's other machines against the checksum | It helps only if one has just those, and lists a whole site |

**Test.** `TestOpenLabelsThatAnEarlierReleaseForgotStayUnknown`, which is expected to fail.
