# The import took a varying figure for the names of several series

**Found by** a tester of the fixes to import.

**Showed as.** `vmstat -t`, nvidia-smi and docker stats were refused: "the rows take turns like several series".

**Cause.** Any column that varies among a few values returns to a recent one in most rows, and that was the whole test.

**Fix.** At an even pace, the tags must also return in a fixed cycle in at least half of their returns.

**Test.** `TestAtAnEvenPaceOnlyACycleShowsSeveralSeries`. It fails without the fix.

**Choices and cost.** Columns of quantities still count as labels, since addresses such as 10.0.0.1 look like quantities. So at an uneven
pace such a file still needs `--ignore-column`. Series that share one even pace in random order are not noticed.
