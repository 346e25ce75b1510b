# An unreadable object stopped `verify` and `--repair`

**Found by** an outside test of backups and recovery, at 0db567d4.

**Showed as.** Every reply with one object broke off. `verify` named one of two bad objects, and no whole night could be made.

**Cause.** Only a missing object or a wrong sum counted as damage.

**Fix.** So does a read error, in S3 if the server lists the object meanwhile. Such an error may pass, so a prune stops at it until a repair has replaced the object.

**Tests.** `TestAnObjectThatAServerNeverGivesIsNamedAndReplaced` and `TestWhatIsListedAndCannotBeReadIsNotPassedOver`.
