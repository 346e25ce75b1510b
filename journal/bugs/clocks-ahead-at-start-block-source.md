# Clocks that were a day ahead at a start were believed after two seconds

**Found by** an outside test of requests that change the inventory, at f8b9c46: `clocks-ahead-at-start-block-source`.

**How it showed.** All nodes restarted with clocks a day ahead, and a producer with the same clock had a reading saved. Once the clocks were right, its
true readings were refused for a day.

**Cause.** Nothing tells a long stop from wrong clocks, and the nodes waited 1/50,000 of the jump. A time server needs longer to set a clock at a boot.

**Fix.** A jump ahead that is found at a start waits for 1/1,000 of its size, up to 30 seconds, if that is longer. Test:
`TestClocksThatAreAheadAtABootHaveTimeToBeSet`, which failed before. A first try with 1/100 made a stop of an hour wait the whole 30 seconds, which
`TestTheLogTellsALongStopFromAJumpWhileRunning` does not allow.

**Cost.** After all nodes were off, writes of the present and declarations get 503 for 4 seconds after an hour, and for 30 after anything from 9 hours
to 17 days. Producers keep their readings meanwhile.

**What is left.** Clocks that stay wrong for longer are still believed, and the machine then needs
[a reset](reset-beside-cut-link-wipes-history.md), which keeps its past. A reset without an operator would be unsound: if the second set of clocks is the
wrong one, it hides true readings.
