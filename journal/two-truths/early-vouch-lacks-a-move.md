# An early vouch lacks a move

| | history | true total of troon |
|---|---|---|
| wrong | After the last backup, n1 moves from ayr to troon. The cluster is lost and restored. Its agent has no link yet, and somebody vouches | has n1 |
| plain | After the last backup, n1 dies at ayr. The cluster is lost and restored, and somebody vouches | lacks n1 |

**The bytes.** The backup is the same, since it ended before either event. The move was only on the lost disks and in n1's spool. n1 sends nothing, and the vouch is the same request.
At ayr, n1 is a tail in both, so that total is incomplete. Only troon's is wrong.

**Tried.** A restore marks n1 as unheard, and questions by label about ayr are refused for that. The doubt is narrow there, since a label cannot take a machine out of its site.
A move can lead to any site, so the same doubt would refuse every question by site for as long as any machine is dead. A large federation always has one.
The vouch that ended such a refusal would rest on no more than the first, which already says that changes to machines have been repeated. A backup that follows the inventory would shorten the time, but not end it.

**What ends it.** The agent's first link, which declares the move again. Or repeat moves before you vouch, as the restore asks, or back up after each.
`lacuna machines vouch --unheard '*'` lists the machines that have yet to be heard.

**Shown by** `producers/early-vouch-lacks-move`.

**A second reader** agrees. The archive does notice that n1 is unheard, but nothing narrows where it may have gone. A machine that is installed at troon after the backup has the same effect, and leaves no sign at all.
