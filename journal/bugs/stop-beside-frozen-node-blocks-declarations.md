# A stop beside a frozen node blocked declarations

**Found by:** An outside test of founding, membership and disk errors at f8b9c46.

**How it showed:** Of three nodes, one was frozen and another stopped. The first carried on, and queries worked. Declarations got
503 until the stopped one was back.

**Cause:** The stop has the silent voter dropped, so that the stopping node can start again without it. A group of two needs both.

**Fix:** A voter whose replicas resign does so too (`raftgroup/resign.go`; the rules are in docs/internals/inventory.md). In Raft a
configuration counts from the moment when it is appended, so the leader can add the third node without the stopped one. That is
unsafe only because the leader's disk may then be rolled back, and the stopped voter's mark closes that. The library gives up the
lead after 0.4 s, so the entry is written into the log between two instances of it. It is used only once feature set 2 is on.

**Tests:** `TestDeclarationsGoOnAfterAStopBesideAFrozenNode`, on processes, fails without the resignation. `resign_test.go` in
`raftgroup` has the single rules. The model `protocolmodel/voters` came first. It holds with two restarts on any disks, and loses a
committed entry without each of five parts of the rule.

**What was tried:** Keeping three voters, with the leader vouching for the stopped one from memory, was worked through on paper
twice. It either fails two nodes that are stopped in turn, or lets a start with `--trust-disk` commit behind the leader's back.

On processes, these served again with every reading: the leader stopped, the leader frozen, the third node killed and restarted,
both survivors stopped in turn, the stopped node back and the leader then wiped, and the leader killed and vouched for.

One run found what the model, which checks safety alone, could not. The leader used the resignation, and was put back on a copy
from before. It rightly waited for the third node, and then nobody was ever elected. Only the third had the entries, and the library
refuses a vote to a node that its own configuration lacks. `admit` in `screen.go` lets such a candidate through if its log is ahead
and the voter had to hear from it at its start. `TestALeaderThatMayHaveUsedAResignationWaitsForTheThirdNode` failed without that.

**Cost:** A leader that crashes while it holds a resignation needs the third node or `--trust-disk` before it votes. Its replicas
needed the same already, which is why a voter resigns only when they do. A stop after over 30 s of the other's absence resigns
nothing, and is [the case that has no fix](fenced-out-node-cannot-return.md).

The model's variant without a resignation was also what an ordinary addition to a group of two did. That is
[a bug of its own](added-voter-is-forgotten.md).
