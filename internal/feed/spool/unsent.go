package spool

import (
	"cmp"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/model"
)

// unsentSlots returns the slot of the earliest reading in the spool, by the archive's names. An empty metric stands for any.
func (s *Spool) unsentSlots() (map[name]int64, error) {
	first := map[name]int64{}
	for _, id := range s.bundles {
		stored, err := s.read(id)
		if err != nil {
			return nil, err
		}
		for _, e := range stored.entries {
			source := s.sources[e.source]
			if source == nil || e.isMark() || e.isInquiry() || source.isVoid(id, e) {
				continue
			}
			for _, key := range [...]name{{source.Machine, ""}, {source.Machine, source.Metric}} {
				first[key] = earliest(first[key], source.Tick(e.time))
			}
		}
	}
	return first, nil
}

// firstUnsent returns one of those slots, or Forever. If the spool cannot be read, any time may have unsent readings.
func (d *declarer) firstUnsent(machine, metric string) int64 {
	if d.unsent == nil {
		var err error
		if d.unsent, err = d.unsentSlots(); err != nil {
			return 1
		}
	}
	return cmp.Or(d.unsent[name{machine, metric}], model.Forever)
}

// tellBacklog has the client tell the archive how old the oldest bundle is that the live lane has passed.
func (s *Spool) tellBacklog() {
	var age int64
	if s.position(s.liveFrom) > 0 {
		if time.Since(s.backlogTold) < retryAfter {
			return
		}
		s.backlogTold = time.Now()
		oldest, _ := s.read(s.bundles[0]) // one that cannot be read has no entries
		for _, e := range oldest.entries {
			age = max(age, s.backlogTold.UnixMilli()-e.time)
		}
	}
	s.client.Introduce(func(p *client.Introduction) { p.Backlog = client.Duration(age) })
}
