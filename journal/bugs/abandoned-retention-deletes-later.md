# A late request undid a later decision

Also `abandoned-remove-removes-node` and `late-revoke-kills-new-token`.

**Found by** an outside test of requests that change the inventory, at f8b9c46.

**Showed as.** `retention set 2d --yes` hung on a dead link, and was interrupted and overridden. When the link returned, days of history
were deleted. In the same way a node was removed after `node activate`, and a second copy of a revocation killed a new token of that name.

**Cause.** These requests went by name and value, and said nothing of the state that they were meant for.

**Fix.** A request carries a ticket: the revision that its sender knew after a barrier, and a random number. The inventory keeps the last
1,024 verdicts, each with its subject. The leader refuses a request whose subject was set after its ticket, and gives a copy the verdict of the first.
Setting the present value counts, and so does a `--retention` flag that lengthens. A refusal is recorded too, or a copy could succeed after
it. For a caller without a ticket, the node takes one. Spreading a region and creating a token go the same way.

**Left out.** The client does not take a new ticket after such a refusal: a command that still hangs in another terminal would then win after all.
Tickets do not run out by the clock, since a revocation must work while the time is in doubt. A caller that sends no ticket, such as an
earlier release, is covered only from the node on: see [late-plain-request-undoes-retention](late-plain-request-undoes-retention.md).

**Cost.** One more round trip and a barrier for each such request, and a revision for each refusal. Records have a new field, which is used
once the second set of features is on.

**Tests.** `TestALateRequestUndoesNoLaterDecision`, in which all three late requests get 200 without the fix, and `TestACopyOfARequestHasTheVerdictOfTheFirst`.
