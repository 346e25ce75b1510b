# A new spool's labels got a stand-in

**Found by** the seeded world.

**Showed as.** A relay lost its spool and got a label. With an administrator's token and the link up, some seconds stayed incomplete.

**Cause.** It asked for the term from the slot of its first sample, which the lost spool had used for another stream.

**Fix.** That term begins no earlier than the new spool.

**Test.** The list of this name in `internal/lab/chaos/testdata`.
