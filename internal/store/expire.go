package store

import (
	"cmp"
	"errors"
	"slices"

	"github.com/lacuna-archive/lacuna/internal/base/vfs"
	"github.com/lacuna-archive/lacuna/model"
)

// MayForget tells whether a source's expired values, from least to greatest, may be deleted yet.
type MayForget func(id model.SourceID, least, greatest float64) bool

// errStillNeeded stops the making of a floor.
var errStillNeeded = errors.New("an expired value is still needed")

// Expire refuses reads before horizon from now on, and deletes the days that no later read needs.
// Each source's last anchor in them stays, as a mark, so that no hole at the edge changes. The
// days stay until a later call if mayForget, which may be nil, objects to any of their values.
// If the shard's file system is a [vfs.Reserve], this works on a full disk too.
func (s *Shard) Expire(horizon int64, mayForget MayForget) error {
	if err := s.usable(); err != nil {
		return err
	}
	// Only the caller's horizon deletes. A later one, taken from a peer, may be about to be recalled.
	s.raiseHorizon(horizon)
	expire := func(disk vfs.FS) error {
		for {
			c := s.expiry(horizon, mayForget, disk)
			c.Prepare(always)
			if err := c.finish(); !errors.Is(err, errOvertaken) {
				return err
			}
		}
	}
	if reserve, ok := s.fs.(*vfs.Reserve); ok {
		return reserve.Do(expire)
	}
	return expire(s.fs)
}

// expired returns the parts of the days that end by a horizon.
func expired(parts []*part, horizon int64) []*part {
	if i := slices.IndexFunc(parts, func(p *part) bool { return (p.day+1)*model.Day > horizon }); i >= 0 {
		return parts[:i]
	}
	return parts
}

// expiry is a chore because it indexes every file that stays: a source's extremes may have been in an expired day.
func (s *Shard) expiry(horizon int64, mayForget MayForget, disk vfs.FS) *Chore {
	s.work.Lock()
	defer s.work.Unlock()
	c, covers := s.newChore(s.parts), s.serial
	var old []*part
	var floor []byte
	var saved savedIndex
	c.prepare = func(goOn func() error) (err error) {
		if old, floor, err = planExpiry(expired(c.parts, horizon), horizon, mayForget); err != nil || old == nil {
			return err
		}
		index, err := buildIndex(savedIndex{}, c.parts[len(old):], goOn)
		if err == nil {
			saved = encodeIndex(&index, covers)
		}
		return err
	}
	c.commit = func() error {
		switch {
		case old == nil && s.keptFrom() == s.savedHorizon:
			return nil
		case old == nil:
			return s.commit(change{disk: disk})
		case !slices.Equal(expired(s.parts, horizon), expired(c.parts, horizon)):
			return errOvertaken // by late data, a merge or a conversion
		}
		return s.commit(change{add: []draft{{floorDay, floor}}, remove: old, reindex: &saved, disk: disk})
	}
	return c
}

// planExpiry returns as many of the expired parts as can go, if any can, and the floor that stands in for them.
func planExpiry(old []*part, horizon int64, mayForget MayForget) (_ []*part, floor []byte, _ error) {
	for len(old) > 0 && old[len(old)-1].day != floorDay {
		floor, reach, err := makeFloor(old, horizon, mayForget)
		if errors.Is(err, errStillNeeded) {
			break
		}
		if err != nil || reach <= horizon {
			return old, floor, err
		}
		// A reading's slot reaches past the horizon. Without the reading, that slot would be a gap.
		old = old[:slices.IndexFunc(old, func(p *part) bool { return p.day == old[len(old)-1].day })]
	}
	return nil, nil, nil
}

// makeFloor returns the part that stands in for old ones, and the latest anchor in it.
func makeFloor(old []*part, horizon int64, mayForget MayForget) (content []byte, reach int64, err error) {
	w := newPartWriter(floorDay, 0)
	var a anchors
	err = eachSource(old, func(id model.SourceID, at []*cursor) error {
		src := newSource(id)
		if err := a.read(at, src); err != nil {
			return err
		}
		if mayForget != nil && src.least <= src.top && !mayForget(id, src.least, src.top) {
			return errStillNeeded
		}
		if len(a.known) == 0 || a.ending.End() <= horizon {
			return nil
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
