# A series' own value of a passed label

## The problem

`--pass-label partition` made a head node `login`. A machine's label is fixed for all its series, so Slurm's `batch=900, gpu=100` came back as an exact `login=1000`.

## Options

| option | |
|---|---|
| the series always wins | No label of a machine is fixed any more, so a hole anywhere widens every question by label. Stored answers change |
| the machine gets no such label | Its streams then drop out of their group, or must refuse the question for the whole site |
| every target under `--pass-label` says that it has its own | Each begins a term at the upgrade, and series without the label lose the machine's, which is what the flag is for |
| **a target says so once it has shown another value** | Chosen |

An empty label could not carry that, since the archive drops those. A new field would have had to pass through the spool, listings, terms and backups. The reserved label `__own__` passes through all of them as it is, and earlier nodes refuse it.
Only the copy needed changes: it took every label of a target for one that the series must have.

If a series has the value, the whole job is marked, so that a target which is down from its start hides no group. The price is that series of that job without the label do not get the machine's.
