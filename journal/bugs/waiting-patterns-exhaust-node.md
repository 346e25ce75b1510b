# Waiting questions kept their patterns

**Found by** an outside test of limits at 0db567d4.

**Showed as.** About 400 questions with a `wait` and a large pattern killed the asked node.

**Cause.** A watch gave back the memory for its matchers, and kept them.

**Fix.** It drops them once it has selected its sources. See [the entry](../weighed-series.md).

**Test.** The script `e2e/known/scripts/limits/waiting-patterns-exhaust-node.py`.
