# Wrong peaks, and dead nodes, once machines have many terms

Also `count-by-machine-kills-nodes` and `peak-with-mixed-holds-kills-nodes`.

**Found by** outside tests of questions, and of the cluster under load, at f8b9c46.

**How it showed.** With 64 machines of five terms each in day files, `then=max&by=machine` gave 40 for a true 50, and called it
complete. With `across=count`, or with two holds among the machines, the node panicked.

**Cause.** A task has up to 64 machines with all their terms. `addSummedCurves` gave all its sources to the store at once, which
has 256 columns, cut a column's number to a byte, and checked nothing. No task recovered from a panic.

**Fix.**

- Curves are summed in the batches that areas already used. Those span at most 256 sources, summed or not.
- `Reader.scan`, through which every fold goes, refuses a wider batch.
- The scheduler turns a panic in a task into that job's error, and logs it with the stack. So do the handlers of scans, pages and
  gists, and the warming. The other replicas are then asked, and the reply names the cause if they fail too. A panic while a piece
  of text is made passes to the request's goroutine.

I read the scan for other fixed sizes: rows in a byte, lanes of totals, 16-bit slots of a day, 21-bit packed sums and 32-bit
times in a day. Each is bounded by the size of a slice or a task, or by the least period that has totals.

**Tests.** `TestATaskWithMoreSourcesThanTheStoreFoldsAtOnce` gave 40 for 50, 2,560 for 3,000, and the panic with index -1.
`TestAPanicInATaskCostsOnlyItsQuestion` killed the test program.

**Cost.** One deferred call for each task, and a counter for each fold. Not measured apart.
