# A hole in one collector

## The problem

A scrape with `up` 1 said that all it lacked was absent. When node_exporter's `loadavg` collector failed on one of two machines, the site's load was a complete 10 for 30, and a rule fired at `/certain`.
The exporter had said so all along, in `node_scrape_collector_success`. The hole must be that collector's alone: some collector fails somewhere at all times, and 15 of a plain virtual machine's 45 fail for ever.

## How a scrape can be unknown for some metrics

Only the last was built. The others fell to an example each.

| option | why not |
|---|---|
| The whole scrape is a gap | One dead sensor hides a machine's CPUs |
| NaN for each series that the collector last gave | It needs no change in the archive, which is why it was the first plan. But it claims that just those series exist. A Slurm queue that was empty before the controller went away stays a complete 0, and `count` stays exact |
| A target for each collector | 45 sources a machine in place of one, and a new term for every machine at the upgrade |
| A second target with the collector's metrics, which has a gap while that fails | The first target still says that the series were absent, so `avg_over_time` of each is exact and wrong |
| A retraction with a pattern, in the inventory | A collector that flaps is a Raft entry each time, and the scrape counts until that arrives |
| **A sample in the scrape, `__failed__{pattern=…}`** | It is saved, repaired, backed up and sent again with its scrape, with no code for any of that |

A question reads those samples first, and adds the slots of the ones that match its metric to the source's retracted time, in `view`. Every figure already knows what that means.
A test asks 13 kinds of question of two sites, one with such samples and one with gaps in their place, and gets the same bounds.

Reading them for every target would have cost the quick path, which takes a slice's totals without a look at any target. So the first such sample of a term is recorded in the inventory before it is saved, as a broken limit
of that metric. That needed no new field. A target that has never had a failure costs one comparison.

An archive that has yet to be upgraded would refuse such a scrape, so the spool holds it. Profiles are unchanged, and an upgraded producer begins no term.

File systems do get NaN: the series of a mount that cannot be read are known to exist, and a dead NFS server must not hide the root disk.

## Which metrics are a collector's

- **node_exporter** has a table, checked against release 1.5 and the sources of December 2026. A collector that is not in it is taken to give `node_NAME_*`.
- **A text file** may have had any metric, also one that another file has, as with a file for each job. So all are unknown but those that the scrape has from another collector. The first version spared every name that began like a collector's, and a second reader broke it with `node_btrfs_errors_total`, which is a text file's. To spare the metrics that still have all their former series would be a guess.
- **Slurm** has dozens of exporters. Five were read. One has a success for each collector, one for each endpoint, one an error beside zeros for all its values, one a count of errors, and one says nothing.
  Forks use one collector's name for other metrics. So a failure covers its collector's metrics by the table, and every `slurm_*` that the scrape lacks and no working collector has.

The tables apply under any selectors. Tying them to the presets would have left `--series node_load1` wrong.

## A collector that has never worked

It makes no hole. The spool keeps for each machine when each collector first worked. With a time in place of a flag, a scrape that is sent again gets the same samples, and so retracts nothing.
That first version forgot all this with its spool, and so at the upgrade: an exact 10 for 30, for as long as the collector failed. Now the spool asks the archive which metrics it has of the machine, once for each collector that fails when
it is first heard of. The machine's scrapes wait for that answer, and are retracted if it says that the collector had worked. Marking them beforehand and taking the marks off later would be narrower, but every machine has such collectors,
and each of its first scrapes would be rewritten. 
A target that gives nothing of Slurm is asked about too, if a selector could take such metrics. Those of single jobs are no proof, since an exporter of jobs has none on an idle machine.
At first they were ignored, and a failed exporter was a complete 0 where nothing else was selected. Now they make a hole until the target gives any again, unless a gauge is selected, whose absence from the archive shows an exporter of jobs.
To go by the other targets of its job would be narrower, but one job may have both kinds of exporter.

A text file that is broken for good would hide the failure of another, so each file that has a `node_textfile_mtime_seconds` is remembered too.

A copy learns the same as it goes, and first looks at one hour of the old archive at each fourfold distance before its range, up to two years.

## Plain streams

One exporter of Slurm gives zeros while it fails. A plain `--metric` has no scrape in which to say so, and the exporter's word may come in a request before or after the zero.

| option | why not |
|---|---|
| Wait for the whole scrape | A plain stream works behind filters, where no scrape is whole |
| Leave the sample out | For a collector that is not in the table, it may be a true reading |
| **Store it, and retract its slot** | It works in either order and over a restart. It costs a declaration for each failed scrape, and beyond 256 retractions the nearest are joined |

At first a collector that is not in the table disowned every metric. A second reader showed that one which never works then retracts all plain streams for good.

## Samples with times of their own

A producer that scrapes stored them as of the present, even if their source had stopped half an hour before. They now count if their time is within a hold of the scrape, and are otherwise NaN.
Prometheus's five minutes would give an exact rate of 0 for that long. The price is that an exporter which lags by more than a hold needs a longer period, or `ignore_stamps`.
