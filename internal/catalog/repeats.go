package catalog

import (
	"slices"

	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// asFirstMeant returns an entry with the term that it was first sent for. One without a term means the latest,
// unless it gives an end that an earlier term has. It is then a repeat, and must not end the term that has begun since.
func (d *Draft) asFirstMeant(terms []*Machine, in *wire.Machine) *wire.Machine {
	if in.Term != 0 || len(terms) < 2 {
		return in
	}
	streamEnds := map[uint32]int64{}
	for metric, s := range in.Streams {
		if s.End != nil {
			streamEnds[d.base.metricIDs[metric]] = *s.End
		}
	}
	if in.End == nil && len(streamEnds) == 0 {
		return in
	}
	for _, m := range slices.Backward(terms) {
		if m.hasEnds(in.End, streamEnds) {
			repeat := *in
			repeat.Term = m.Term()
			return &repeat
		}
	}
	return in
}

// hasEnds tells whether a term has an end, if one is given, and those of some streams, by metric.
func (m *Machine) hasEnds(end *int64, streamEnds map[uint32]int64) bool {
	if end != nil && (m.End == NoEnd || m.differs(end, m.End, model.Ceil)) {
		return false
	}
	found := 0
	for i := 0; i < len(m.Streams) && found < len(streamEnds); i++ {
		s := &m.Streams[i]
		if at, given := streamEnds[s.Metric]; given && s.Ended && s.End == model.Ceil(at, s.Period) {
			found++
		}
	}
	return found == len(streamEnds)
}
