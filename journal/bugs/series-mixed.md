# Rows of several series were stored as one

Scripts: `series-mixed`, `hosts-mixed`, `other-metric-taken`. Found by an outside test of the importer at f8b9c46.

**How it showed.** Two paths, jobs, hosts or metrics were stored as one source, with exit 0.

**Cause.** Only one column was checked, under a few headings, and for each file by itself.

**Fix.** Each row carries a hash of its free columns of text and ids through the sort, and hashes that take turns stop the import. Hosts go by the heading alone, across all files, and so do units, measurements and Graphite's paths. The only metric of another name is decided for all files, and needs `--where` to be added to a stream.

**Test.** `TestDoubts`.

**Choices and cost.** My first version compared the units of other metrics too, and took the averages in a table of averages and maxima for totals; both have tests. A state that changes now and then at an even pace is no series, and `--ignore-column` settles other false alarms. That left two series that never overlap in time, and one pair in 251 whose hashes agreed: see [series-in-turn-mixed](series-in-turn-mixed.md). The tag takes 8 bits of the line number, so rows stay 24 bytes.
