package listings

import (
	"math"

	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// VoidedIn returns, in order, the time in which a stream of some terms does not count.
func VoidedIn(terms []wire.Machine, stream string) (spans []model.Span) {
	var list wire.CorrectionList
	for _, term := range terms {
		list.Corrections = append(list.Corrections, term.Corrections...)
	}
	for _, void := range list.Standing() {
		if void.By == "" && wire.Covers(void.Metric, stream) {
			spans = append(spans, model.Span{From: void.From, To: void.To})
		}
	}
	return model.Union(spans, math.MaxInt)
}
