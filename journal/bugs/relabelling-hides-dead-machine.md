# A relabelling hid a dead machine

**Found by** outside tests of the operator's commands and of availability at f8b9c46.

**Showed as.** In `relabelling-hides-dead-machine` and `new-term-hides-silent-machine`, a machine that had been dead for weeks left both silent lists when it got
a label, and `retire --at last` ended it at the seam. In `retiring-moves-bounds-less`, the report promised that retiring would lower a bound by 63.8, and it fell by 48.

**Cause.** The report and the command each looked for one endless tail, which a seam cuts. The report also assumed an end where its own metric fell silent, while the
command waits for the machine's last stream.

**Fix.** `query/availability_silent.go` follows a tail back over seams, and the command asks the report, so the rule stands once. The report looks at the other
streams of silent machines too. An end cannot precede the last term, so `--at last` ends that term where it begins, and writes marks for the time since the death.
A given `--at` that cannot be kept is refused; it used to be raised without a word.

**Tests.** "a relabelling hides no dead machine" and "retiring moves the bounds as far as the report says" in `TestMachinesCommandsKnowOfOtherTerms`. Both fail at f8b9c46.

**Rejected.** Ending each stream at its own silence: a stream with an end of its own does not return with its machine, and an agent drops its readings. Closing each
stream's tail: a collector that died a week before its machine would become a week of complete zeros.

## What the first fix broke

A tester of the fixes found four regressions, all from having the command ask the report.

- `silent-lists-machine-twice` and `retire-silent-takes-live-machine`: the report listed a term with a broken limit again, and a stream that was being ended. `retire
  --silent-for` compared counts, and so **retired a live machine**. The report now lists only the running source, and the command checks each stream by name.
- `silent-refused-by-long-hold` and `retire-at-last-refused-before-vouch`: a report is a question about a level, and is refused where a list of holes is not.

So the command follows seams with the code that `close` has, and the rule stands twice after all: once on the node, and once in the commands.
`TestOnlyAMachineWhoseEveryRunningStreamIsSilentIsRetired` failed before this.
