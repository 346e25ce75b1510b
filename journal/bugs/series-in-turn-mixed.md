# Several series were stored as one, unless they kept a short cycle

Scripts: `series-in-turn-mixed`, `import-mixes-series-without-cycle`, `import-mixes-many-series`. **Found by** a review of what the importer's fixes had left,
and an outside test of the importer at 2bba2f6.

**Showed as.** Two queues one after the other, eight disks in the order in which they answered, two disks beside a column that said busy or idle, and 24 ports
in a cycle each went into one source, with exit 0.

**Cause.** The importer looked for proof of several series: a cycle of at most 17 tags, each a hash of all labels together. Anything else passed for a state.

**Fix.** The doubt is turned round. A column in which two names recur among a machine's rows stops the import, in any order and across files. It passes
only if it is mostly empty, or is plainly a state, a figure or a date. Each column is also watched by itself for a cycle of any length. Tags are numbered as
labels come up, since one pair of labels in 251 had the same hash.

**Tests.** `TestAColumnThatMayNameSeriesStopsTheImport`; each of its nine cases that must stop failed before its fix. It also showed that a column of weekdays
or a second clock passed for series that take turns, which is mended. `TestNoTwoLabelsShareATag` calls the new function, so it could not be run on the old code.

**Tried, and cost.** I thought of stopping only where the names' values do not overlap, and dropped it: two queues can be equally long. My first fix stopped only at
long stretches, so as to let a wind's direction or the busiest process pass. The outside test's disks in random order look just like those, so these now need
`--ignore-column`: a flag costs less than an archive that cannot be mended. Series without a cycle that are told apart by a plain figure, or in a column headed
`state`, still pass for one; the file then says the same as one of a single series: `time,gpu,busy` with `gpu` 0 and then 1 may be two devices, or one machine that got a GPU. To stop there would
refuse every table with a second column of numbers. The script `import/series-named-by-figures` is expected to fail.

I later tried the stop: figures under a heading such as `gpu`, `cpu` or `id`, and texts under one such as `state`, all counted as names. The script passed. But files of one series were refused, such as one with vmstat's idle time under `id`,
or with a job's status, and three cases of the test above failed. Series that are numbered under any other heading would still have passed for one. I took it out.
