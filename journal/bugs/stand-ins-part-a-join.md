# Several stand-ins of one machine parted a join

**Found by** a list that was written by hand for [another bug](late-sum-misses-its-stand-in.md).

**Showed as** a certain series in `sum by (machine) (queue_length) unless on (machine) running_jobs > 30`, though that machine ran over 30 jobs.

**Cause.** A relay's label changed while a term was planned. The machine got four stand-ins for that time. `running_jobs` was in the first and `queue_length` in the fourth, and each is answered under its own name.
One stand-in, or a restore's `NAME@START`, does the same where one operand has an `offset` or a window that reaches into the other name's time.

**Fix** (`query/expr/twonames.go`). PromQL follows the name from each selector upwards, through groupings and label functions. Where an operator joins by it, or groups by it inside an expression, the sources of each machine with several names are compared in pairs.
A pair under two names is refused, unless each name has both sources in the time that is read, or one of the two is retracted there and lies under the other name. So a single stand-in is still answered.
The check costs nothing while no machine has two names.

**Rejected.** One stand-in for all sources: no stream can be added to a stand-in's past, stand-ins that are stored would stay wrong, and it does nothing for an `offset`.
Answering under the machine's own name: the names may be on different shards, and the machine's own hole would then be a second series with the same labels.

**Wrong guess.** That both names must have both sources. `copy-labels-a-relays-backlog.list` was then refused, since the machine's own name lacked a stream there. Its other streams were all retracted, so they could not be certain.

**Test.** `TestNoJoinPartsAMachineWithSeveralNames`. `two-stand-ins-part-a-join.list` now breaks only the promise about needless holes, as every stand-in does, and fails CI if it breaks another.
