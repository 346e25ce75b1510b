# The same span in every row passes for an offset

**Found by** a tester of imports at 9fe1344d.

**Showed as.** Daily rows of `2025-03-04T08:00-09:00`, meant as an hour, are stored at 17:00. After a space they are refused.

**Cause.** These are the very bytes that ISO 8601 gives for 08:00 in Alaska.

**Fix.** None: it is open. A refusal would hit every daily file in standard form that comes from west of Greenwich without seconds.

**Test.** `import/steady-span-taken-for-offset.py`, which is expected to fail.

**Cost.** Such a file must be rewritten with one time in each row.
