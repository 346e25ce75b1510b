package model

// Subtract returns the time of some spans that lies in none of some others. Both lists are in order, without overlaps.
func Subtract(spans, others []Span) (left []Span) {
	for _, span := range spans {
		for len(others) > 0 && others[0].To <= span.From {
			others = others[1:]
		}
		for i := 0; i < len(others) && others[i].From < span.To; i++ {
			if span.From < others[i].From {
				left = append(left, Span{span.From, others[i].From})
			}
			span.From = others[i].To
		}
		if !span.Empty() {
			left = append(left, span)
		}
	}
	return left
}
