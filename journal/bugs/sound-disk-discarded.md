# A sound disk was taken for an old one (K1, K2)

**Found by** the project's own model, and a script of the protocol. No run with processes has shown it.

**Cause.** Both are one fault of rule 13. A start from one peer may take a lower ticket than a lost disk had used in starts that came to nothing.
When a peer later named that ticket, the sound disk was discarded.

**Fix.** A disk that is not blank is old only if a peer knows of a later life that renewed its votes. No format changes.

**The model changed too.** With the new rule it found rivals settled, through a barrier. It had not noted a peer's renewal on a barrier, which the code does for every
message of a serving peer. It now does. It also compresses its queue.

**Checked.** The two `no-facts` cases hold, and show K1 and K2 with the old rule. Thirteen other `holds` cases with lost disks held, and 1,500 seeds of the simulation passed.

**The case that first failed** cannot be finished in 24 GB. It reached 859 million states, with every run of up to 22 steps and no violation. Even without
facts it passes 214 million states, unless only one replica may restart. So the whole stays under `vast/`, and `resignation-twice+20-steps` is the same case, facts included,
for all runs of up to 20 steps. It was run to its end under the present rules, the one for withdrawals included, and holds: 323,757,287 states, at `-bits 29`, in under 14 minutes on four cores. With the old rule, as `13-only-a-renewal-outdates+20-steps`, it shows the old failure
at step 17, after 56 million states. Longer runs are checked only without facts.

**All cases outside `vast/`** were then begun, with [the rule for withdrawals](wiped-disk-beside-old-disk.md), and stopped after an hour on a loaded machine.

| cases | outcome |
|---|---|
| the 57 `without` and 4 `limit` cases | as expected |
| `without/23-leaping` | has lost its counterexample, in which a late fence made a sound disk look old. It is kept as `holds/move+one+no-leap`. So no case shows that the leap is needed; it stays because removing it is a change of protocol with nothing to gain |
| 38 of the 90 `holds` cases | hold |
| `pardon-one-W0-O1-R1-X0-F2` | no violation in 429 million states, which filled the table at `-bits 29` |
| `resignation-twice+20-steps` | holds, in a later run of its own |
| the other 50 | **not finished, or not begun:** `out-pair` (1), `out-one` (2), `out-pair+prompt` (2), `out-one+prompt` (1), `two-out-at-once` (1), `out-one+no-renewal` (1), `out-one+no-doubt` (1), `backup-mid-start` (1), `move+one` (7), `move+one+reads` (2), `move+pair` (3), `move+out-comes-back` (1), `move+out` (1), `pardon-one` (2), `pardon-all-return` (2), `pardon-pair` (3), `pardon-survivor-dies` (1), `resignation-one` (6), `resignation-all-return` (2), `resignation-pair` (3), `resignation-survivor-dies` (1), `pardon-afresh` (2), `pardon-twice` (2), `resignation-twice` (1), `resignation-twice+frail` (1) |

Those were [run later](../mending-what-was-left.md#the-model).

**The simulation** uses the early fence-out of a crashed peer in three seeds of seven. 3,000 seeds and 1,000 walks passed.

**Tests.** `TestAStartThatCameToNothingOutdatesNoDisk` fails without the fix. `TestALifeThatServedOutdatesAnEarlierDisk` guards the rest of the rule.
