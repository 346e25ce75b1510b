# Producers wait for a restore

## Problem

After a cluster is lost, agents reach the new one before the restore does. Each declared what it remembered: its latest term, even one that was only planned,
with the site and hold of its own flags. In a script with four such machines, the merge split some, and others held their readings back.

A second script showed a total of the present as a complete 10 where 40 jobs ran. The restore had left only the past in doubt, and the machine that the backup
lacked had not been heard yet.

## Decision

A spool that has fed another archive declares nothing, and says that it waits. Questions that its site could change are refused until that archive is restored, or an
administrator says that it will not be. After a restore, all time is in doubt until the vouch. An [earlier entry](backup.md) had rejected that, because every dashboard fails after a
restore. It does, but a wrong total is worse, and `partial=true` or `vouch --from now` brings the present back.

| option | why not |
|---|---|
| The spool waits silently | Its site's totals would be complete without it, once any other machine is declared. |
| A stand-in machine as a tail | It has no labels to match, and its limits are a guess. A relay may stand for thousands. |
| A wait covers only the time of the spool's backlog | The archive has just learnt that another had earlier readings of that site. |
| Record each spool, and end the doubt once all have declared | Exact, but a spool that dies while it waits would need another command, and 40,000 agents would each change the inventory. |
| A new field for partial answers | The binary answer would need a new version. Every client already treats `unavailable` as not complete. |

So the record is one pair of archive and site. It takes no version of the inventory, so the cluster still counts as new for a longer retention.

## What it costs

- A write token can have totals over all sites refused, since they include its own. Other sites' questions are answered, and a site records at most four waits.
- After "no restore will come", all time is in doubt until the vouch, [as after a restore](restores-tested.md).
- A cluster that is lost before its first backup leaves its spools waiting for a restore that cannot come. The seeded world met that in 4 of 40 runs, and the command ends it.
