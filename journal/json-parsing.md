# Parsing JSON writes

## The problem

The goal is 22 million readings a second through JSON, on eight cores that also keep three replicas. That
is 360 ns a reading for everything. A value must come back bit for bit, `null` must never become 0, and an
unknown field must be refused.

## What we measured

Eight ways to read the same bodies, in a scratch benchmark on one AMD EPYC core, in ns a reading. The machine
was shared, and a second run differed by up to a factor of two, so only the large differences count.

| | one reading a run | integers | two decimals | 17 digits | allocates for each run |
|---|---|---|---|---|---|
| `encoding/json` | 1,340 | 91 | 176 | 313 | yes |
| json v2, into structs | 655 | 61 | 79 | 180 | yes |
| `jsontext`, token by token | 329 | 39 | 50 | 155 | no |
| goccy/go-json | 216 | 13 | 14 | 48 | yes |
| bytedance/sonic | 306 | 19 | 19 | 57 | no |
| go-faster/jx | 334 | 18 | 20 | 209 | no |
| valyala/fastjson | 292 | 89 | 52 | 262 | no |
| easyjson's lexer | 309 | 34 | 50 | 90 | no |

Then we checked what they return, and that decided it:

- jx rounded 9,888 of 300,000 test values wrongly, `119380638376.35721` among them. fastjson got 2,800 wrong.
- sonic and goccy read `null` in an array as 0, without an error. sonic also read `-0` as 0.

## The choice

`jsontext` checks the syntax, and the rest of the project uses the same module. We walk its tokens, and take each array of
numbers as one checked value. Numbers of up to 15 digits are converted by one exact division, and others by
`strconv`. `BenchmarkDecodeJSON` gave 27 to 41 ns for integers, 56 for two decimals and 178 for 17 digits.
Three nodes on eight cores took 50 million readings a second as day-long runs of integers, and 21 million as
two-hour runs of five kinds of metric.

We guessed that a run of one reading would cost about what its bare tokens do, 330 ns. It costs 740 to 850.
Live writes through JSON therefore take 8 to 40% more processor time than binary ones. jx for the
structure, with our own numbers, should win some of that back; we did not build it.

## Compressing replies

An hourly week of 300 sites, with reports, is 3.76 MB of JSON. gzip at its fastest level makes that 0.93 MB in 14 ms, and
level 5 makes it 0.89 MB in 24 ms. The fastest level pays for itself on links below about 1.6 Gbit/s, and never on
loopback, where Go's HTTP client asks for it all the same. So replies are compressed only for other machines.
