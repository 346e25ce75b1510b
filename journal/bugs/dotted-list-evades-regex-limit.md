# A list with dots ran outside the scheduler

**Found by** an outside test of limits and tokens at f8b9c46.

**Showed as.** A `match` of 32,768 names with dots got no reply in 5 s, and used a core long after the client had left.

**Cause.** Every list was costed at 400 ns a value, although each dot beside a letter is a branch to follow.

**Fix.** A list is costed by the most branches that one value can follow. A costly one runs in short tasks in the asker's
share, and stops with the request.

**Test.** `TestAListIsCostlyIfItsDotsBranch`. It fails without the fix.

**Tried, and cost.** Costing by the items that have a dot would have made every long list of host names costly, although
those never branch.
