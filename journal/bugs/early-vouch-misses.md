# Any new term ended the doubt about a restored machine's labels

**Found by** an outside test of the fixes that followed d8c128c0.

**Showed as.** A total by a label was answered before the machine's agent had been heard.

**Cause.** [That doubt](early-vouch-lacks-labels.md) lay only on the restored term.

**Fix.** A later term inherits it, unless it brings other labels before the vouch.

**Test.** `TestLabelsAreInDoubtAfterARestoreUntilTheSpoolHasSpoken` and `TestAMachineStaysUnheardFromItsFirstBackupOn`.
