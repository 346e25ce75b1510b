# Two series, one after the other, were stored as one

**Found by** a review of what the importer's fixes had left, which wrote a script for it.

**Showed as.** A file had two hours of the queue `batch`, and then two of `debug`. Both went into one source, with exit 0.

**Cause.** Only labels that took turns stopped an import. A label that changed once passed for a state.

**Fix.** The doubt is turned round. A column of text or ids that has one name for a stretch of a machine's rows, and another for another
stretch, stops the import, also across files. It passes only if its heading or its words are plainly those of a state, a remark or a date.
The tag of a row was a hash of 8 bits, so one pair of labels in 251 passed for one. Tags are now numbered as labels come up.

**Tests.** `TestSeriesThatFollowEachOtherStopTheImport` failed in all five of its cases that must stop. `TestNoTwoLabelsShareATag` calls the new
function, so it could not be run on the old code; with a thousand pairs, a hash of 251 values would almost surely fail it.

**Tried, and cost.** I thought of stopping only where the two stretches' values do not overlap, and dropped it: two queues can be equally
long, and a machine that is `down` has other values than one that is `up`. Stopping at any two steady texts would have refused `df`'s `45G` and `vmstat`'s
`id`, so figures are exempt, and so is a text that changes oftener than every eight rows, such as the wind's direction. A state under an unknown
heading and in unknown words now needs `--ignore-column`. Two series in a column headed `state`, or told apart by a plain figure, still pass for one; the
file then says the same as one of a single series. The import scripts and cases gave the same results before and after.
