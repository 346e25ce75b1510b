# Several stand-ins of one machine part a join (open)

**Found by** a list that was written by hand for [another bug](late-sum-misses-its-stand-in.md).

**Showed as** a certain series in `sum by (machine) (queue_length) unless on (machine) running_jobs > 30`, though that machine ran over 30 jobs.

**Cause.** A relay's label changed while a term was planned. The machine got four stand-ins for that time. `running_jobs` was in the first and `queue_length` in the fourth, and each is answered under its own name.

**Fix.** None was tried, since it was found late. Whether 448d370c has it is not known. One stand-in for all sources would end it, and so would a refusal of joins on `machine` in a stand-in's time.

**Test.** `two-stand-ins-part-a-join.list`, which is expected to fail.
