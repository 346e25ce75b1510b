# A restore loses the count at the end of a term's first hole

**Open.** **Found by** a tester of the operator's tools, at f8b9c46.

**Shows as.** A term begins with a hole, which ends at a mark of an epoch from the term before. A pause and a new epoch follow. In the original, the late readings close the hole. After a restore
they are saved, but a tail stays until `machines close`. The answer is wider, and never wrong.

**Cause.** A replica holds that hole as a gap, and lists it as a tail, since it cannot tell how many of the readings the earlier term took. A tail has no field for the epoch and count at its end, so no backup has them.

**What it takes.** Two more fields in a tail: in the pages between nodes, in the binary encoding of readings, and so in the backup's format. That was not built.

**No restore can mend it alone.** I ran the script's history with the counts 90 and 95 in the marks. `/v1/readings`, from which a backup is made, listed the very same sources for both. After the same 30 late
readings, one archive was complete and the other was not. So a restore that closed the hole would be wrong for the second.
