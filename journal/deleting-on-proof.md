# Deleting a backup only on proof

Prunes, `--overwrite` and restores assumed that a later backup has all that an earlier one had. After old disks, an interrupted restore
or damage, it does not. They now look.

## The design

The plan was to compare two nights' holes by source name. Holes are not enough: after a rollback, one name can have other values between
the same holes. So the readings themselves are compared, by machine, time and value, and scrapes by their digests. Objects that both nights share are passed over, so an
ordinary prune reads one night's additions. Nights of 0db567d4 are judged like any other.

- One later night must have it all, and all that it adds must be sound. Otherwise a night that can be restored would give way to one that cannot.
- Another archive's horizon proves no expiry, since a new cluster may have too short a retention by mistake. The old retention is worked out from the old night's horizon.
- Of a damaged object in the earlier night only the number of readings is known, so that is compared.
- `listings.Lost` compares the declarations, for prunes, files and the end of a restore.
- The rule that a lost archive's night waits for the vouch stays. It only ever keeps more, and the manual promises it.

A night must also stop taking over what is no longer true. A full copy after each reboot of all nodes would double the shelf for a year, so the values are
compared instead, and only days that differ are written.

## Wrong guesses

- A restore first added every night that had something which the last lacked. A tester undid an import by restoring an earlier night, and got it back. What was given up on purpose looks
  like what was lost, so roots now say which backups were restored. Doubtful nights are named, and left out.
- The first comparison of listings left out limits and histories, and took a machine whose start lay a moment ahead for a mere plan.
- The check of one object first chose the newest month. A late reading rewrites the holes of later months too, so it missed the day that had changed.
- We wanted to list an interval of one period. That would have left existing backups wrong, so the restore infers it.

## What is not compared

Given-up time, ends that lay ahead, and pauses before a stream's last fact; for files, the last pause too. A night that differs from a later one only in those can be removed.
A rollback that leaves no break, as from snapshots with memory, shows only in a changed name or in the one object of each group that a night compares. `--repair` compares all.

## Cost

Three nodes on loopback, with 50 machines and 100 days of minutes, and a folder. Each program had two cores of a host with a load of about 65. Each night added a day. Times are in seconds.

| | 0db567d4 | now |
|---|---|---|
| a night | 0.17, 0.11, 0.18 | 0.15, 0.15, 0.17 |
| its prune | 0.07, 0.05, 0.05 | 0.07, 0.05, 0.05 |
| a file with `--overwrite` | 0.20, 0.20, 0.27 | 0.77, 0.62, 0.67 |
| a full copy | 0.61 | 0.53 |
| the first night after the upgrade, which compares all and adds 259 bytes | | 0.49 |
| the prune after a full copy | | 1.15 |

A second run, on a quieter host, gave 0.08 to 0.09 for a night and 0.04 to 0.05 for a prune with both programs, and 0.16 to 0.18 against 0.51 to 0.57 for `--overwrite`.

## The tests

`TestWhateverHappensTheNightsKeepEveryReading` draws writes, nights, repairs, prunes, damage, rollbacks and interrupted restores. Half its seeds go through an S3 server with
errors, stalls and stray 404s. The old code failed all three seeds without S3. Of 80 seeds, one failed on the new code, by the test's fault: a shelf rightly refused an archive that had been restored from a night that was gone.

The package's tests mostly wait for elections, and ran two at a time on two cores. With eight at a time they took six minutes on two shared cores, where they had taken over ten.
