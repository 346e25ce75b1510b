# Samples that were not stored left no hole outside a declared life

**Found by** an outside test of the agent, the relay and the Go client at f8b9c46 (`relay-returning-machine-leaves-no-hole`,
`relay-unnamed-leaves-no-hole-twice`, `relay-refused-backlog-leaves-no-hole`, `relay-strays-leave-no-hole`,
`full-spool-after-return-leaves-no-hole`, `unadmitted-sample-hides-return`, `relay-backlog-between-terms-leaves-no-hole`,
`restore-under-relay-forgets-down-target`).

**Showed as.** Totals were complete without a machine that had returned with two series, whose refused backlog or strays lay
before its start, or whose full spool had dropped its first readings after a retirement. So they were when `unnamed@SITE` was
needed a second time, for a backlog between two earlier terms, and for a target that was down after a restore.

**Cause.** Only a reading that was still in the spool moved a start back or brought a machine back. Time between terms was
declared in the latest term alone, and was compared with a listed `waiting` that could be about something else.

**Fix.** Each source stores the spans in which its machine is known to have run without a reading to show for it (`spool/ran.go`).
They are kept until the archive has accepted what covers them: a history, a `waiting` in the term after each stretch, or a new
term. A target that is down has its declaration looked up too, but brings no retired machine back. Strays expire by a timer.

**Test.** `storiesOfLives`, `a stray is a hole at once` and `a backlog of rivals is a hole`, in the relay's `TestStories`, and `a
retired machine returns from the first reading that a full spool has dropped`, in the agent's `TestTerms`. They failed before.

**Cost and limits.** A source whose samples keep being refused is looked up every 5 s, or twice an interval if that is longer. The
spool's source record has a new field, so f8b9c46 cannot open a spool that has used it. My first version made several entries for
one term, which the archive refuses.

A tester of the operator's tools reached the same fault with an agent (`agent-backlog-behind-later-term`). That script holds too.
