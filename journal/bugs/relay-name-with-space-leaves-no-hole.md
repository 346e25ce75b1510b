# A machine that could not be declared left no hole

**Found by** an outside test of the agent, the relay and the Go client at f8b9c46 (`relay-name-with-space-leaves-no-hole`,
`damaged-spool-hides-new-machine`).

**Showed as.** A machine whose name ended in a space got 204, and totals were complete without it. So they were when damage took
the record of a new machine.

**Cause.** A refused declaration was only logged, and entries without a source were dropped.

**Fix.** `unnamed@SITE` is a tail for the time of a source that the archive has refused twice in a row, for whatever reason, and
for entries whose source is lost.

**Test.** `a machine that cannot be declared is a hole in its site` and `so is one whose name is lost to damage`, in the relay's
`TestStories`. They failed before.

**Cost and limits.** After such damage the relay cannot know whether the machine was declared, nor its metric, so `unnamed@SITE`
is a tail for every metric until it is retired.
