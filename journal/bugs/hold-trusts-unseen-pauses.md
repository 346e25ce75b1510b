# A hold made false pauses complete

**Found by** an outside test of the operator's commands at f8b9c46, and by a second tester of them.

**Showed as** a complete 0 where jobs ran, in three ways.
- `hold-skips-forgotten-days`: `machines hold` read only from the end of the last forgotten span, and gave the hold to the whole term.
- `hold-trusts-backlog-of-earlier-agent`: it took any ended term for safe, although the first version's agent still had backlog for it.
- `change-gives-hold-to-earlier-agent`: `machines change --hold` had no check for that agent.

**Fix.** A stream that reaches into forgotten days is left out. A term counts as the old agent's while the machine's last term looks like one, and it is open or
has holes. `change` makes the same check, and takes `--trust-pauses`. The advice to retire the machine first was wrong for the same reason, and is gone.

**Tests.** The two "no hold" parts of `TestMachinesCommandsKnowOfOtherTerms` fail at f8b9c46. The unit test of the check had an upgraded machine with no later term; it
now has one, as a real upgrade leaves.
