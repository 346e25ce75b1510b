# Whole readings were set aside, and counted in no answer

**Showed as** a hole for a scrape or two, or for as long as a link was down, though every sample had been acknowledged.

**Cause.** Selectors, a target's labels or a metric's source had changed, and no term could be put at that time.

**Fix.** [Substitutes](../substitutes.md).

**Test.** `TestWholeReadingsThatAreSetAsideCountOnce`, and seven lists of the world that were open, such as `term-overtakes-a-dropped-selector.list`.
