# A lost machine's earlier term is left out

**Found by** seed 960102.

**Showed as.** A rollback lost a machine that an administrator had relabelled. Its spool declared it again, and the total of its earlier rack was too low, with bounds that did not hold the truth.

**Cause.** A token that could not backdate declared only the present term of a machine that the archive lacked. The earlier terms were left to an older backup, which need not exist.

**Fix.** A write token [may now date them](../a-sites-own-past.md). That alone would have left the fault for older terms, and for any machine with a planned term. So terms that are refused come back with all their past waiting.
Beside nodes that are not yet upgraded, or if the token is not for the earlier term's site, the old way remains.

**Test.** The lists that begin with `lost-machine-keeps`.
