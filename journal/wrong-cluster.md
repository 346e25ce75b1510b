# A restore into the wrong cluster

A restore merges, and nothing takes a merge back. One wrong `--url` would therefore put one archive's history into another.

- **A cluster id in the backup** does not help: the usual target is a new cluster, with a new id. It would also change the format.
- **Refusing any cluster that has machines** would refuse the usual disaster, in which agents declare themselves before the restore.
- **Chosen:** refuse a cluster that had machines before the backup began, and shares no machine and no site with it. A cluster
  that replaces a lost one is refused only if it was filled from a backup with wholly other machines and sites, or by
  machines that the backup lacks with a backdated start. `--merge` overrides it.

It is a guard against a slip, and no proof: a staging cluster with the same site names passes.
