# The check blamed the archive for an agent that took no sample

**Found by** a tester of `lacuna check`. f8b9c46 has it too.

**How it showed.** A run of 8 s followed an agent with a period of 30 s. On a sound cluster, `verify` called P2 broken: "stored is 1, but only 0 had been sent".

**Cause.** The judge knew a fed source only by its samples. With none, it took the answers about the agent for answers about the run's own machines, which it had sent nothing.

**Fix.** A question about the agents' metric is about an agent. If that logged no value, its answers are checked only for their form, and the verdict names it as not tested.
The record keeps its format, so earlier records are judged rightly too. A relay or an import that got no sample has no readings from before the run, so only agents have this fault.

**Test.** `TestAnAgentThatTookNoSampleIsNotTested` failed before. The script held three times in three.
