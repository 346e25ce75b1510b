package wire

import "github.com/lacuna-archive/lacuna/model"

// StillLost returns the time that a correction of the kind [LostVoid] keeps unknown, given all its machine's. That ends with the
// reversal of its void, and wherever that void has come back, or a later one has been made.
func StillLost(lost Correction, all []Correction) []model.Span {
	var settled []model.Span
	for _, c := range all {
		switch {
		case c.Kind == Reversed && c.ID == lost.ID:
			return nil
		case c.Kind == Voided && Covers(c.Metric, lost.Metric) && (c.ID == lost.ID || c.Made > lost.Made):
			settled = append(settled, model.Span{From: c.From, To: c.To})
		}
	}
	return model.Subtract([]model.Span{{From: lost.From, To: lost.To}}, model.Union(settled, len(settled)))
}
