# The producer is three parts

## Problem

A program with nothing on disk and an agent with a spool must number and deliver readings by the same rules.

## Choice

`Counter` holds the numbering rules and is plain data. `Client.Drain` delivers a `Queue` in two lanes and never
gives a batch up. `Producer` joins them with a queue in memory; the agent and relay bring their own. The
alternative was one producer with hooks for persistence. But a spool must make the counter and the reading durable
together, and hold readings back until it has proved its numbering, and hooks would have had to know all that.

## Rules that are not obvious

- **A new source skips the present slot.** An earlier run of the program may have used it. An epoch that begins
  at or before that reading conflicts with it, and then every reading of the new epoch is refused, not just the first.
- **A conflict starts a new epoch**, for the same reason: the clock may have stepped back between two runs, or an
  operator may have closed the tail. Going on with the old numbering could lose everything after it.
- **A full buffer drops the oldest**, because only a later number turns dropped readings into a gap of known size.
- **A reply must account for every reading**, as saved or refused. Otherwise any web server's 200 at a mistyped
  address would empty the spool.

## Checked on real traces

33 public traces (Bitbrains GWA-T-12 and the Numenta Anomaly Benchmark: 150 sources, 814,449 distinct readings, with
their jitter) were numbered and sent to three nodes through the client, in random order and with a random tenth
withheld. 1,320 questions covered every `over` and `across` with four steps and three groupings. Of 2,402,700 cells
with a true value, 1,872,300 were incomplete, and all bounds contained the true value. With the rest sent, every
cell was complete and equal to it within 1e-9, and every reading came back bit for bit. The binary encoding and JSON
gave the same figures.
