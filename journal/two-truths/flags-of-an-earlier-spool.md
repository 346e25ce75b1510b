# The flags of an earlier version's spool

Programs older than the fifth version no longer run beside this one, so what they did while running is no issue any more. Their spools still open, and lack one fact: when their flags changed.

| | history | the backlog's label |
|---|---|---|
| wrong | The old agent has a link under `gpu=t4`. Without one, it is restarted with `gpu=l4`, and takes readings. It is upgraded | `l4` |
| plain | It takes those readings under `gpu=t4`, and gets `gpu=l4` with the upgrade | `t4` |

**The bytes.** Of a declared machine, such a spool has a checksum of the labels that were last applied, which is that of `t4` in both. A start without a link writes no flags. A restart leaves a new epoch or a pause, with or without a change.

**Tried.** Calling the backlog's labels unknown wherever the checksum differs at the first start. That cannot see a change there and back. It also hits whoever changes a label with the upgrade while one reading is unsent,
and [nothing ends that doubt](../bugs/forgotten-labels-stay-unknown.md), so every question by label over that moment would be refused for good.

**What ends it.** Let the old program send its backlog before the upgrade. Or, before the new one has a link, date the change with `lacuna machines change --backdate --since`.

**Shown by** `TestOpenAnEarlierReleaseDoesNotDateItsFlags`.

**A second reader** agrees that nothing dates the change. A checksum that differs does show that one happened at some time since the last link, so a doubt about that backlog would be possible.
But the plain history has that difference too, and would lose its answers by label for good. That is a choice between two costs, and the bytes do not make it.
"No longer run" means that those programs are not supported. Nothing refuses them: an agent of 0db567d4 fed new nodes, and its readings counted.
