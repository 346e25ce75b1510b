# A step back of one second reopens the past (open)

**Found by** a tester of the fixes to clocks, at 6d1184cb. f8b9c46 has it too.

**How it showed.** Two of three clocks stepped back by 1 s while machines with a period of 100 ms were declared. `missing` for an answered range went from 20 to 70, in 3 of 3 runs. A step of 2 s held.

**Cause.** `keepReached` takes a step back of up to a second for the noise of comparing clocks, and does not note where the time had stood.

**No fix was tried,** for lack of time to have one tested. Noting every step back looks possible now that a declaration waits out a brief repeat. But each correction would then be written to disk
and passed to the peers, and the last change to that rule let one node stop all declarations.

**Test.** The script of this name is expected to fail.
