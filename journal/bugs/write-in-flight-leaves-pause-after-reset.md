# A write in flight left its pause behind a reset

**Found by** a tester of the core, at 2bba2f6.

**How it showed.** A node was frozen with a reading from the future pending. The machine was reset, and the node thawed. Half an hour of silence before that
reading turned from a tail into a complete 0, and no reset mended it.

**Cause.** The fact settled in the old term after the reset had looked. Readers hid it, but kept the pause that only it claimed.

**Fix.** Where no hole covers a source's end and facts lie beyond, the tail begins after the last reading or hole before the end (`view/life.go`).

**Tests.** `TestAPauseThatOnlyAHiddenReadingClaimsIsATail` failed before. `TestAReaderShowsNothingBeyondASourcesEnd` expected the pause, and now expects that tail.

**Cost.** A true mark in that pause is not trusted either, since marks among readings are not kept. Each question about such a source searches for its last reading.
