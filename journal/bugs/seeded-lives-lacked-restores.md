# The agent's seeded lives had no restores and no changes of pace

**Found by** comparing the seeded tests with what was asked of them. It is no bug of the product.

`TestBoundsHoldWhatAMachineReallyDidThroughRestoresAndChangesOfPace` adds backups, two lost archives, restores in any order, and other periods and holds to the agent's random lives.

It failed twice in the first 40 lives, and each time I judged the test to be wrong. A hold longer than the agent's period stands in for time in which the machine was off, by definition.
And the test's machine shuts down 4 s into a step, so with a finer period the rest of that step is truly off. The test gives no such hold, and demands nothing of that one step.
