# Kept readings stay out after a declaration by hand

**Showed as.** A cluster was lost without a backup. An administrator declared a machine from its true start, but without its label. The agent kept nine saved readings, and sent none again.

**Cause.** The audit sent a kept reading only into a term with the checksum under which it was saved. That was meant as respect for the administrator's word. But the word is about labels, and does not say that nothing was read. Unsent readings of the same time did go there.

**Fix** (`spool/audit.go`). The rule is turned round. A kept reading stays out only of a term that its own term had replaced, since there it would count under labels that the spool knows to be out of date. Under another hold it gets an epoch of its own.
A machine that is declared by hand has one term where the spool remembers several, and that looks like an outdated first term. So the spool notes when it has seen such a declaration, and all that it sent before then follows.

**Rejected.** Sending every kept reading. If the archive refuses a lost term, as at a full quota, its readings would count under the labels from before.

**Test.** `TestKeptReadingsFollowAnAdministratorsDeclarationOfTheirTime`.
