# A voter whose disk hung kept its vote

**Found by** a tester of the cluster under faults, at d48dd04.

**How it showed.** Of four nodes, one voter's syncs hung, and its replicas were replaced. When another voter died later, declarations got no reply, although the fourth node could have voted.

**Cause.** A voter counted as unfit only once a write to Raft's log had failed, which one that never returns does not.

**Fix.** So it does once a write of that log, or of a committed change, is ten seconds overdue. In the tester's run, declarations then work at once after the second fault.

**Test.** `TestAVoterWhoseDiskHangsGivesItsVoteAway` failed before.

**Notes.** Counting every node that is to be replaced as unfit was not taken: one unreadable day file makes it so, and says nothing about its vote.
As with a failing disk, the vote goes only if another node can take it, and a hang is noticed only once there is a change to write.

**`hung-node-is-given-a-vote`,** found by a tester of that fix. A node that was given a vote, or met an election first, hung while it saved the term, and never came to an append.
Those writes are timed too. `TestAVoterThatCannotSaveATermHangs` failed without that. A hung node can still be given a vote, and loses it 12 s later if another can take it.
