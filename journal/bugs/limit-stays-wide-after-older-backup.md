# Open: a limit stays wide if the older backup comes first

**Found by** reading the rules of the merge.

**Showed as.** A limit that was taken back from 1000 to 64 was 1000 after both restores. Answers are wider, and not wrong.

**Cause.** A merge takes the wider limit.

**Fix.** None. A widening has no date, so the restore cannot tell the older backup's from one that a producer has relied on since. That the machine was not amended proves nothing, since a producer that finds a limit wide enough declares none. Narrowing could thus make bounds wrong. Give both backups to one restore, or repeat the take-back.

**Tests.** `TestOpenALimitStaysWideIfTheOlderBackupComesFirst`.
