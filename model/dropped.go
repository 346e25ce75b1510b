package model

// Dropped tells whether a reset has dropped some of a fact that was saved before it. The reset was made at some time, and
// its span reaches from the first reading that it dropped to the end of the last fact.
func Dropped(f *Fact, span Span, made int64) bool {
	if f.Kind != Run {
		return made < f.Time && f.Time <= span.To
	}
	return f.Before(span.From) < f.Before(span.To)
}
