# A late request without a ticket shortened the retention

**Found by** a tester of the tickets. f8b9c46 has it for every request.

**How it showed.** A request for `2d`, sent by plain HTTP, was held up and given up. An operator set `20d`. The link returned, and eight days were deleted.

**Cause.** The node takes a ticket for such a caller, so the request counted as made when it arrived.

**Fix.** A node cannot know such a request's age. So if the request cannot be undone, it counts as older than every decision: it is refused if its subject
has ever been decided on. That covers a shorter retention and the removal of an active node.

**The other plain requests.** A late revocation must get through, and only takes a right away. A late token has a secret that nobody got. Draining, activating,
spreading and a longer retention delete nothing, and can be set again. A confirmation of the clock names the time. [Resets](late-reset-drops-later-readings.md) were first overlooked.

**Test.** `TestARequestWithoutATicketDoesNothingFinalAfterADecision` failed before. The seeded test's deposed leader is now asked with a ticket, so that its
shortenings are still real ones.

**Cost.** An earlier release's command can shorten the retention only if nobody has set it since the upgrade. Refusing every such request would be simpler to
explain, but would break first uses that can undo nothing.
