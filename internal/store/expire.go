package store

import (
	"cmp"
	"slices"

	"github.com/lacuna-archive/lacuna/model"
)

// Expire refuses reads before horizon from now on, and deletes the days that no later read needs.
// Each source's last anchor in them stays, as a mark, so that no hole at the edge changes.
func (s *Shard) Expire(horizon int64) error {
	s.work.Lock()
	defer s.work.Unlock()
	if err := s.usable(); err != nil {
		return err
	}
	horizon = s.raiseHorizon(horizon)
	old := s.parts
	if i := slices.IndexFunc(old, func(p *part) bool { return (p.day+1)*model.Day > horizon }); i >= 0 {
		old = old[:i]
	}
	for len(old) > 0 && old[len(old)-1].day != floorDay {
		floor, reach, err := makeFloor(old, horizon)
		if err != nil {
			return s.note(err)
		}
		if reach <= horizon {
			return s.commit(change{add: []draft{{floorDay, floor}}, remove: old, reindex: true})
		}
		// A reading's slot reaches past the horizon. Without the reading, that slot would be a gap.
		old = old[:slices.IndexFunc(old, func(p *part) bool { return p.day == old[len(old)-1].day })]
	}
	if horizon > s.savedHorizon {
		return s.commit(change{})
	}
	return nil
}

// makeFloor returns the part that stands in for old ones, and the latest anchor in it.
func makeFloor(old []*part, horizon int64) (content []byte, reach int64, err error) {
	w := newPartWriter(floorDay, 0)
	var a anchors
	err = eachSource(old, func(id model.SourceID, at []*cursor) error {
		if err := a.read(at, newSource(id)); err != nil || len(a.known) == 0 || a.ending.End() <= horizon {
			return err
		}
		last := slices.MaxFunc(a.known, func(x, y model.Known) int {
			return cmp.Or(cmp.Compare(x.Epoch, y.Epoch), cmp.Compare(x.To, y.To))
		})
		reach = max(reach, last.To)
		w.add(id, nil, []model.Fact{markAt(id, a.period, last.Epoch, last.To, last.Before+last.Count)})
		return nil
	})
	return w.finish(), reach, err
}

func markAt(id model.SourceID, period, epoch, through, count int64) model.Fact {
	return model.Fact{Source: id, Kind: model.Mark, Period: period, Step: period, Epoch: epoch, Seq: count, Time: through}
}

func (s *Shard) raiseHorizon(horizon int64) int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.horizon = max(s.horizon, horizon)
	return s.horizon
}

func (s *Shard) keptFrom() int64 {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.horizon
}
