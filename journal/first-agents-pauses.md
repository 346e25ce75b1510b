# Refusing the first agent's pauses, and not its readings

**Problem.** The first version's agent claims a pause whenever it is stopped or frozen. Under holds that were declared by hand, its machine then counts as off:
a complete 0 where 8 jobs ran. Its requests name no program, and have the same headers and encoding as those of the third version's Go client.

**What its source shows.** It never just numbers on. It first offers the pause in a write of marks alone, and holds later readings back until it has the verdict. After a
refusal for good it takes its spool for an old one, and sends them in a new epoch. That leaves a tail, which is the truth. The old script imitated the agent with two runs in JSON,
which that agent never sends, and so made the bug look as if it had no fix.

| option | gains | costs | |
|---|---|---|---|
| refuse its listing or declaration | one clear moment | it makes neither once its spool knows the start | no |
| know it by its phase, a hash of the name within a quarter of its period | few mistakes | marks have no phase, and its period need not be the declared one | no |
| 503 for every write that may be its | simple | stops the agent, and every Go program that numbers those metrics itself | no |
| doubt the term at such a write | stops nobody | a write would change past answers again; see [shortened holds](shortened-holds.md) | no |
| refuse only the offer | no reading is refused, and the agent goes on | see below | chosen |

An offer is binary, has no run, hold, term or archive, names each epoch, and has only an agent's five metrics. A mark in it is refused if its stream has a hold, its epoch has skipped
a slot, and some kept term of its machine has the three metrics that every agent declares. The Go client now sends `Accept` with a write, so a program that is built again is never mistaken.

The real agent, at 1 s, was stopped, then frozen, then stopped twice without a link. Each sign is one second's total: `X` is wrong, and `?` unknown.

```
before  88XXX8888XX8888XX888XX8888
after   8????8888???88???88???8888
```

**What it costs.** An earlier Go program can send the very same bytes. Its mark is then refused with the mend, and the time stays a tail until its next reading. `Producer`, the agent, the relay and
`restore` state their holds. The third version's `import` does not, and [a test](testing-known-losses.md) saw it stop. So the rule was narrowed.

**What it does not cover.** An agent whose `--period` is longer than a hold that was declared by hand breaks that declaration, as any producer would. The real one, at 2 s under a hold of 1 s, gave a complete 4 for 8.
It offers no pause then, and its runs are those of any Go program whose machine is off in between. Refusing or doubting those would end the pauses that the manual promises them. See `step-beyond-hold-passes-for-pause.py`.
One whose streams were ended so long ago that no kept
term has all three is not recognised.
