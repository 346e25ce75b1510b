package totals

import (
	"github.com/lacuna-archive/lacuna/internal/base/vector"
	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/internal/inventory"
	"github.com/lacuna-archive/lacuna/internal/store/tile"
	"github.com/lacuna-archive/lacuna/internal/view"
	"github.com/lacuna-archive/lacuna/model"
)

// snapshot is one state of some lanes of a roster.
type snapshot struct {
	view.Reader
	roster *Roster
	lanes  Lanes
	// indexOf has the reader's index of each lane, and laneAt the reverse.
	indexOf [tile.MaxColumns]uint8
	laneAt  []uint8
	sources []catalog.Source
	fetcher model.Prefetcher[vector.Memory]
}

// open takes the snapshot. Unless it fails, the caller must call close.
func (s *snapshot) open(shard view.Shard, roster *Roster, lanes Lanes, span model.Span) error {
	s.sources, s.laneAt = roster.Sources(s.sources[:0], lanes), s.laneAt[:0]
	for lane := range lanes.All {
		s.indexOf[lane], s.laneAt = uint8(len(s.laneAt)), append(s.laneAt, uint8(lane))
	}
	err := s.Open(shard, s.sources, span)
	clear(s.sources)
	if err == nil {
		s.roster, s.lanes = roster, lanes
	}
	return err
}

// close ends the snapshot, if it is open.
func (s *snapshot) close() {
	if s.roster != nil {
		s.Close()
		s.roster, s.lanes = nil, Lanes{}
	}
}

func (s *snapshot) facts(lane int) *view.Facts { return &s.Sources[s.indexOf[lane]] }

// prefetchHoles asks memory for the holes that some lanes have in a span.
func (s *snapshot) prefetchHoles(lanes Lanes, span model.Span) {
	for lane := range lanes.All {
		s.fetcher.Add(s.facts(lane).Timeline)
	}
	s.fetcher.Fetch(span, true)
}

// blindIn returns the lanes of a set that are blind in a span.
func (s *snapshot) blindIn(lanes Lanes, span model.Span, declared *inventory.Snapshot) (blind Lanes, _ error) {
	lanes = s.roster.mayBeBlind(lanes, span)
	for lane := range lanes.All {
		is, err := s.Blind(int(s.indexOf[lane]), &s.roster.sources[lane], model.Always, declared)
		if err != nil {
			return blind, err
		}
		if is {
			include(&blind, lane)
		}
	}
	return blind, nil
}
