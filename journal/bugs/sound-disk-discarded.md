# A sound disk was taken for an old one (K1, K2)

**Found by** the project's own model, and a script of the protocol. No run with processes has shown it.

**Cause.** Both are one fault of rule 13. A start from one peer may take a lower ticket than a lost disk had used in starts that came to nothing.
When a peer later named that ticket, the sound disk was discarded.

**Fix.** A disk that is not blank is old only if a peer knows of a later life that renewed its votes. No format changes.

**The model changed too.** With the new rule it found rivals settled, through a barrier. It had not noted a peer's renewal on a barrier, which the code does for every
message of a serving peer. It now does. It also compresses its queue.

**Checked.** The two `no-facts` cases hold, and show K1 and K2 with the old rule. Thirteen other `holds` cases with lost disks held, and 1,500 seeds of the simulation passed.

**Not checked.** The case that first failed reached 429 million states and depth 21 with no violation, before the change to barriers, and did not finish; it is now under `vast/`. The other `holds` cases with
lost disks, and nine `without` cases, were stopped by a time limit or not begun. The new `resignation-twice+frail` has never finished.

**Tests.** `TestAStartThatCameToNothingOutdatesNoDisk` fails without the fix. `TestALifeThatServedOutdatesAnEarlierDisk` guards the rest of the rule.
