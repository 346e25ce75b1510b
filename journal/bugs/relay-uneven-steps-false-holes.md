# Three steps that were alike by chance made false holes

**Found by** an outside test of the agent, the relay and the Go client at f8b9c46 (`relay-uneven-steps-false-holes`).

**Showed as.** Samples 20 to 40 s apart at `--interval 30s` gave 64 missing, and none was lost.

**Cause.** Three like steps set a pace, and only eight others could raise it.

**Fix.** A pace of over 55% of the interval is tentative until it has had eight steps, and is given up at a step that is no
multiple of it.

**Test.** `three steps that are alike by chance set no pace`, in the relay's `TestStories`. It failed before.

**Cost and limits.** The declared interval is still shortened, which only raises `missing` in real holes.
