# A seeded world that repeats exactly

## The problem

A list fixed what happened, in virtual time and on one processor, but not in which order goroutines ran. Seed 237 failed once in four runs of the checks, and seed 204 once
on another host, which kept no log. Neither failed when it was played again. So a failure could be neither studied nor shrunk, and a pass said little about the next run.

## The options

| option | |
|---|---|
| Play a failed list hundreds of times | That found both causes. But a shrink needs as many runs for each step, and the checks still fail by chance |
| Give the product a scheduler of its own, as the replicas' simulation has | HTTP, TLS and Raft are libraries with their own goroutines |
| Build for WebAssembly, which has one thread and no preemption | Not tried: the store maps files and has vector kernels, and the spool takes file locks |
| **Add a file to Go's runtime for these tests alone, through `-overlay`** | It depends on the runtime's inner names. The script fails, and says where, if one is gone |

## What had to be pinned

| source of chance | how |
|---|---|
| the next goroutine | One queue, from which a seeded draw picks. Goroutines outside the bubble go first and cost no draw |
| preemption, and the handing over of a processor in a system call | The monitor thread does not start. In a quarter of its turns, a goroutine yields at some lock or channel instead |
| selects, timers due together, maps, `math/rand` | Seeded draws |
| `crypto/rand` | `testing/cryptotest` |
| garbage collection, which empties pools and weak pointers | Every 15 s of virtual time, at a nanosecond at which nothing else is due |
| a mutex's starvation mode, which reads the real clock | Never entered |
| maps whose keys are pointers | They hash a draw that is kept for each object, and not its address |
| paths; the environment and the time zone; the machine's uptime | Relative to the run's folder; fixed; virtual |

Each turn has its own stream of draws, so that a host's longer name or another line in `/proc` changes nothing after it.

| after | lists whose logs were the same twice |
|---|---|
| all but the last two rows, and plain pointers as keys | 1 of 40 |
| pointers inside interfaces too, as in a context's set of children | 38 of 40 |
| relative paths, and no draw for a new thread | 40 of 40 drawn worlds, at a load of over 100 on 32 cores |

**A mistake:** the first build seemed to hang. A bubble's time begins in 2000, and the collector ran every 15 s of the 27 years that the world first sleeps through.

## What it costs

A second build, of about four processor minutes. Fixed seeds with a fixed schedule no longer explore anything by being run again, so `-schedule` is there to vary.
The random pick reaches orders that Go's own queue seldom gives. A data race between two plain statements is not reached, and stays the race detector's job.
