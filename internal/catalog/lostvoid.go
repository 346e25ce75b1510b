package catalog

import (
	"math"
	"slices"

	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// A producer may have seen a void that the archive has since lost. It says so with a correction of its own kind, whose time
// questions take for retracted. No listing does, so nothing is left behind once an administrator has settled the matter.

// stillLost is [wire.StillLost] for a machine's list.
func stillLost(lost *Correction, list []Correction) []model.Span {
	var voids []wire.Correction
	for i := range list {
		if isVoidKind(list[i].Kind) {
			voids = append(voids, list[i].describe())
		}
	}
	return wire.StillLost(lost.describe(), voids)
}

// lostVoidsOf returns the time of a metric that a list keeps unknown for that reason.
func lostVoidsOf(list []Correction, metric string) (spans []model.Span) {
	for i := range list {
		if c := &list[i]; c.Kind == wire.LostVoid && c.Metric == metric {
			spans = append(spans, stillLost(c, list)...)
		}
	}
	return spans
}

// doubtLostVoids retracts that time in the parts of a machine.
func (s *Catalog) doubtLostVoids(machine string, byMetric map[uint32][]part) {
	for metric, parts := range byMetric {
		for _, span := range lostVoidsOf(s.Corrections(machine), s.MetricName(metric)) {
			for i := range parts {
				p := &parts[i]
				if lost := span.Whole(p.Period).Intersect(p.life()); !lost.Empty() {
					p.Corrected = new(*p.corrected())
					p.Corrected.Retracted = model.Union(append(slices.Clone(p.Corrected.Retracted), lost), math.MaxInt)
				}
			}
		}
	}
}
