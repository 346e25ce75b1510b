# A restore lost the labels and readings of a machine that was declared by hand

**Found by** an outside test of agents and relays at 0db567d4.

**Showed as.** After a recovery, 8 saved readings were gone, and a total of 16 by the label was a complete 8.

**Cause.** The spool stored no listing with only a first term, and declared the machine again from its flags. Kept readings are sent only under the labels with which they were saved.

**Fix.** Every listing is stored, and a lost machine is declared as it was listed. The log counts kept readings that lie in a hole and are not sent.

**Test.** `a machine that was declared by hand`, in `TestARestoreGetsBackWhatCameAfterItsBackup`. It failed before.
