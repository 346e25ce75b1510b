# A declaration was refused for a rival that had failed

**Found by** an outside test of requests that change the inventory, at f8b9c46.

**Showed as.** Of two retirements of one machine in a batch, the first lost its race with a write. The second got "already has end", and the machine had none.

**Cause.** A refusal stood for the whole batch, even if the declaration that caused it was dropped later.

**Fix.** A refused declaration goes into the next batch if it shares a machine with an earlier one that was drafted and then dropped.
The first of those always gets its verdict, so each batch makes progress.

**Test.** `TestNoDeclarationIsRefusedForARivalThatFailed`. Without the fix it gets that very message.
