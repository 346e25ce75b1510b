# An added voter was forgotten, and a declaration with it

**Found by:** An outside test of resigning voters at b27b227, on processes. It also showed at f8b9c46. The model had shown the run.

**How it showed:** Of three nodes, C had lost its vote. B crashed just as C came back, so the leader A added C without B, and took a
declaration and 60 readings. A then started on an old or empty disk while C was frozen. A and B went on without C, and the inventory
forked. `/v1/ready` said to empty C, which had the only copy. Answers were then `complete`, with 1,440 of 1,500 readings.

**Cause:** A configuration counts from when it is appended, so A and C alone committed the addition. A start asks the voters that
it can learn of, and neither A's old disk nor B knew of C. In a larger group, every majority has a second of the earlier voters.

**Fix:** A group of two first commits the third node as a non-voter, which takes both (`raftgroup/grow.go`). A position lists such
nodes among its voters, so a start must hear from them. The addition names the announcement's index, so nothing can come between the
two. The leader withdraws an announcement that it cannot follow up.

The advice on a fork says that the folder may hold the only copy, and names a procedure in docs/operations.md. That brought all 1,500
readings back from a fork that the unfixed program had made. From one folder of five nodes, its first three steps gave a backup of
900 of 1,440 readings. Three other messages that advised an empty folder or disk also say what it may hold.

**Tests:** The model `protocolmodel/voters` came first. It holds with two restarts on any disks, and loses a committed entry without
the announcement, if that is not committed first, or if a start does not heed it. Runs with both a resignation and announcements get
one restart by default. With two (`-mixed 2`) they held too, in 109 s.

`TestAGroupOfTwoGrowsOnlyOnceBothKnow`, `TestALeaderThatLostItsDiskWaitsForAnAnnouncedNode` and
`TestAnAnnouncedNodeWithALaterLogMayStand` failed without the fix, and `TestAResignationOutlastsAnAnnouncement` never ended.

The tester's script stops in its set-up, since the declaration without B gets 503. A copy starts B again in that case, and then goes
through the same faults. It held six times of six, three of them with B's crash 1 to 8 ms after the addition began.

**What was tried:** The first mixed model lost an entry, because it let the leader take a resignation after C was added. The code
never allowed that, and the model had had no other way to add C. A field of its own for announced nodes changed a pinned message, and
was not needed. A snapshot with a non-voter would have counted as damaged at the next start, so none is taken meanwhile.

**Cost:** One more entry for each such addition. If B crashes within the leader's lease of C's return, declarations wait for B, as they
do if it crashes any earlier. The second version takes a non-voter for a voter, and could then shrink the group to one, so
announcements wait for feature set 2. Until the last node is upgraded, the fault remains.
