# A stream that series had replaced was not restored

**Found by** an outside test of restores at 0db567d4.

**Showed as.** A sum of 24 was a complete 3, with nothing to admit.

**Cause.** As for [a stream before a move](restored-agent-loses-stream-before-move.md). A stream that has handed over is not declared from the flags either.

**Fix.** The same comparison, which gives it its start and its end.

**Test.** `a stream that series have replaced`, in `TestARestoreGetsBackWhatCameAfterItsBackup`. It failed before. So did the world's `first-term-is-lost-with-its-stream.list`.
