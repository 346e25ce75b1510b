# A job with another scrape interval made a relayed sum a hole

**Found by** a tester of the relay at e7deb2bb, with a real Prometheus and no fault. The release f8b9c46 was right.

**Showed as** a sum that was mostly a hole, if another job at its `instance` came through a `remote_write` entry with another `?interval=`. Beside a slower job, only 10 to 12 of 28 sums were stored. Plain metrics had holes beside a dead job of the other entry.

**Cause.** A sum gets every `up` of its machine, and took the interval of whichever request brought one. That set its hold, its pace and how long it waits.

**Fix** (`relay/relay.go`, the tester's). A delivery without samples keeps the interval of its source.

**Tests.** The stories `the up of a job that is scraped every 5s leaves a sum its interval`, and the same with `2m`, in `heirs_test.go`. Both failed before. The tester's script holds.
