# After an early vouch, a moved machine counts at its old site

**Found by** the author of [the fix for labels](early-vouch-lacks-labels.md).

**Showed as.** A complete 0 for 8 at the machine's new site.

**Cause.** The move came after the last backup. Somebody vouched for all sites without repeating it, before the agent had connected.

**Fix.** None that we can see: it is open. The archive gets [the same bytes](../two-truths/early-vouch-lacks-a-move.md) from a machine that died where it was. To allow for a move, one dead machine would have to stop the answers of every site. Refusing the vouch until such machines are named only asks the administrator for the same word twice.

**Test.** The script `producers/early-vouch-lacks-move.py`, which is expected to fail.
