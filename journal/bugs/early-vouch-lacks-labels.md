# An early vouch gave complete totals under outdated labels

**Found by** an outside test of producers, some releases ago. It was listed as having no fix.

**Showed as.** A machine was labelled after the last backup. After the restore, somebody vouched before its agent had connected, and the label's total was a complete 0.

**Cause.** The archive took the administrator's word for something that a spool was known to remember better.

**Fix.** A restore marks each machine of an agent or a relay as `unheard` from the backup's time on. Questions by labels about that time, site and metric are refused until
the spool has compared its listing, or an administrator vouches for the machine by name. A later term inherits the doubt, unless it brings other labels before the vouch, as the manual asks. Relays now set a feeder for this.

An agent repeats its feeder only if the listing has another. So the restore takes the epoch out of it, and then agents of the fourth version end the doubt too.

An outside test of the fix found two faults. Any new term ended the doubt. And `count(x > 1)` was refused, since its inner question has a row for each machine: the expression as a whole now decides.

**Dropped.** Refusing the vouch itself would let one dead machine hold up every question. Bounds in place of a refusal would need the machine in every group, also in those that nobody has named.

**Cost.** Dead machines need a second command after each restore. A move to another site is still the administrator's word, like a machine that no backup has, and `early-vouch-lacks-move.py` shows that.
Doubting it would let one dead machine stop every site's answers.

**Tests.** `TestLabelsAreInDoubtAfterARestoreUntilTheSpoolHasSpoken`, `TestAMachineStaysUnheardFromItsFirstBackupOn`, `TestPromQLWaitsForAnUnheardMachineOnlyIfItGoesByLabels`, and the script of this name. That now takes a refusal, but not in its control.
