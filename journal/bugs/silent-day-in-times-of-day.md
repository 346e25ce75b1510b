# A silent day in a file with only times of day

**Found by** a review of what the importer's fixes had left. **Open; there is no fix.**

**Shows as.** A machine logs 08:00 to 08:55, is silent for a day, and goes on at 09:00. With `--date`, all rows are stored on the first day, as complete.

**Why there is no fix.** A machine that logged from 08:00 to 09:55 on one day writes the same bytes, and its operator types the same command. Any rule
that stops or leaves a hole for one does so for the other. That would refuse every such file, `sar`'s reports too. The time at which the file was
changed is no evidence, since a copy or an export sets it.

**Test.** The script `import/silent-day-in-times-of-day` is expected to fail.
