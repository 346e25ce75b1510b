# Running totals for level questions

**The problem.** Every wide question visited every source: its timeline, its head and its place in each day's file.

This entry is being written as the steps land.
