# A new term dropped the part of a retraction after its seam

**Found by** an outside test of terms at f8b9c46.

**How it showed.** A machine's time was retracted until an hour ahead, and it then got a new label. From the seam on, its false
zeros were exact and complete. A backdated `since` did the same to past spans, and a span between two terms was dropped with 200.

**Cause.** Spans were cut to the terms of the moment at which they were declared, and never again.

**Fix.** A term keeps the spans from where it takes a metric up until the next term does, also past its own end, so no time is
nobody's. After each entry of a declaration, spans that a seam has passed move to the term of their time. That holds for `given_up`
too. Spans that an earlier release left in an ended term move [when the upgrade ends](upgraded-retraction-stops-at-seam.md). No format changes.

**Test.** `TestSpansFollowTheSeams`. Without the fix all its cases fail, and in most the listing could not be declared again unchanged.

**Cost.** A look at the first and last span of each stream of the machine, for each entry.
