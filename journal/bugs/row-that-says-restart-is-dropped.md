# A row that said RESTART was dropped

**Found by** a tester of clients and connectors at 3c7cd51.

**Showed as.** A row whose date began with a word was left out as a note, if some field said `RESTART` or `COM`.

**Cause.** Those words marked an event of sysstat's in any field of any file.

**Fix.** An event must have sysstat's form: `LINUX RESTART`, or `COM` where sar or sadf prints it.

**Test.** `TestARowThatSaysRestartIsKept`. It fails without the fix.

**Cost.** None known.
