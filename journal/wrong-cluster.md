# A restore into the wrong cluster

A restore merges, and nothing takes a merge back. One wrong `--url` would therefore put one archive's history into another.

- **A cluster id in the backup** does not help: the usual target is a new cluster, with a new id. It would also change the format.
- **Refusing any cluster that has machines** would refuse the usual disaster, in which agents declare themselves before the restore.
- **Chosen first:** refuse a cluster that had machines before the backup began, and shares no machine and no site with it. A cluster
  that replaces a lost one is refused only if it was filled from a backup with wholly other machines and sites, or by
  machines that the backup lacks with a backdated start. `--merge` overrides it.

A staging cluster with one name in common passed that, and it is the likeliest wrong target. The id was dismissed too soon: it cannot
name the new cluster, but it recognises the two other right ones, the backup's own and one that was restored from it. What marks a new
cluster is *when it got its first machine*. Starts cannot say that, since an administrator's token backdates them. So the inventory records
that time and the ids of the archives restored into it, and every other cluster is refused.

The price is `--merge` for a planned move in which the agents are switched before the last backup. A wrong cluster that was first used after
the backup began, and shares a site with it, still passes: it has done just what a replacement does. Facts that conflict there are refused.
