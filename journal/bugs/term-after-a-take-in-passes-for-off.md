# A term after a take-in passed for off

**Found by** seed 9100990 of the seeded world.

**Showed as** a complete level of 38.86 for 77.72. A target got another label while the cluster was lost, so its scrapes went to a substitute until the next term. That began between two scrapes.

**Cause.** A source whose first slot has no reading cannot see what was held before it. It counts as off if the earlier terms' sources were off, and those had yielded their time to the substitute, so there were none.
`isAtTakeIn` was meant to catch that, and never had: it asked the counted catalog, whose terms have no corrections. It also went only by parts of sources, and this one was whole.

**Fix.** It asks the declared catalog, for every source. The time up to the term's first reading is then a hole, as at any other seam.

**Wrong guess.** That the test for parts was all. The list still failed without it.

**Test.** The list of this name.
