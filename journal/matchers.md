# Matchers of our own

## The problem

Selections used Prometheus's matcher. It had four faults here.

- It compiles whatever it is given. A match of 100 KiB with counted repeats took 2.2 GB.
- It is quick on a list of names only if every dot is escaped. Scripts join names with `|`, and then 4,000 names cost
  217 µs for each machine, or 9 s for 40,000, on the asked node and again on the replicas. Nothing could stop that.
- In a caseless list of 16 names or more it compares normalised text, so `m2` also selected `m²`.
- We looked for the opening brace by hand, and found one inside single quotes.

## Options for lists

| option | for each machine, 4,000 names | verdict |
|---|---|---|
| Prometheus's matcher, which falls back to `regexp` | 217 µs | the fault |
| sort the names, so that `regexp` factors their prefixes | not built; some µs, and every node compiles for every query | |
| a lazy DFA over `regexp`'s program | not built; covers every pattern, but is a second regexp engine with a cache and a lock | |
| search the sorted names byte by byte, with `.` and a final `.*` as wildcards | 0.5 µs | chosen: no build but a sort, and read-only |

`BenchmarkListOfNames` has both figures. A list without wildcards is looked up by name, and tests no other machine.

Everything else goes to `regexp`, which is also the twin in a test on 20,000 random patterns. Its size is counted from
the parse tree before it is compiled, and limited. PromQL's parser compiles matchers as it meets them, so it is given
numbers in their place.

Costly matchers are run once, as short tasks of the scheduler, into a bitmap of machines (`Snapshot.Narrow`). So they
share the cores fairly and stop with their asker, and `Select` needs no context or error.

## A wrong guess

Memory was thought to be linear in the program. A test that compares the estimate with what is allocated found
`(a|b)*` written 5,000 times taking 428 MB against 20: each of the machine's threads has room for every group, even
when only a yes or no is asked for. Groups now count in the size.
