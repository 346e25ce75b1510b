# Full disks, a crash and slow clocks reopen the past

Open. No reading is lost, but an answer that was complete turns incomplete.

**Found** while [the lease on the time](crash-and-slow-boot-reopen-the-past.md) was written. A tester of that change showed it on the real program.

**How it showed.** No node could write a file for 35 s, and the last 20 s were answered as complete. All were killed, and started with clocks 25 s behind. A machine that was then declared
began in those 20 s, and `missing` went from 0 to 20.

**Cause.** Answers go on when the lease cannot be renewed.

**Test.** `requests/full-disks-and-slow-boot-reopen-the-past.py`. It passes if the disks are left alone.

**Why it has no fix.** Nothing was built. After the restart, every disk and clock is just as it would be had the nodes crashed when the disks filled, and come back with right clocks. So nothing done at the start can
tell the two apart, and a remedy must act before the crash:

| remedy | why not |
|---|---|
| call nothing complete beyond the lease | It closes the hole. But then full or stalled disks stop complete answers about the present, with right clocks and no crash, and every kind of question has to heed the lease. That was too wide a change to make safely in the time left |
| overwrite a file that is already allocated | It helps on most full disks, but not on stalled ones, on those that copy on write, or under the script's limit on file sizes |
| a longer lease | It only moves the limit, and declarations wait that long after each crash of all nodes |
