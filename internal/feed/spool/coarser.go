package spool

import (
	"maps"
	"slices"

	"github.com/lacuna-archive/lacuna/model"
)

// sharedSlots finds the sources that were numbered with a finer period than the archive has for them.
// It returns, by source, the slots of that period that hold several readings. To save one of those would
// pass it off as all that was taken. An agent is left out: it samples at whatever period is declared.
func (d *declarer) sharedSlots() (map[uint64][]span, error) {
	periods, seams := map[uint64]int64{}, map[uint64]int64{}
	for i := range d.copies {
		source := &d.copies[i]
		if lives := livesOf(d.known[source.Machine], source.Metric); len(lives) > 0 {
			if l := lives[len(lives)-1]; l.Period > source.Period && source.Next > l.seam {
				periods[source.id], seams[source.id] = int64(l.Period), l.seam
			}
		}
	}
	if len(periods) == 0 || d.cfg.OwnMachine {
		return nil, nil
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	counts, err := d.countBySlot(periods)
	shared := map[uint64][]span{}
	for id, bySlot := range counts {
		for _, slot := range slices.Sorted(maps.Keys(bySlot)) {
			switch list := shared[id]; {
			case bySlot[slot] == 1, slot < seams[id]:
			case len(list) > 0 && list[len(list)-1].until == slot:
				list[len(list)-1].until += periods[id]
			default:
				shared[id] = append(list, span{slot, slot + periods[id]})
			}
		}
	}
	return shared, err
}

// countBySlot counts the spooled readings of some sources in each slot of a period for each.
func (s *Spool) countBySlot(periods map[uint64]int64) (map[uint64]map[int64]int, error) {
	counts := map[uint64]map[int64]int{}
	for id := range periods {
		counts[id] = map[int64]int{}
	}
	for _, id := range s.bundles {
		stored, err := s.read(id)
		if err != nil {
			return nil, err
		}
		for _, e := range stored.entries {
			if period := periods[e.source]; period != 0 && !e.isMark() && !e.isInquiry() && s.sources[e.source].displacedAt(e.time) == nil {
				counts[e.source][model.Floor(e.time, period)]++
			}
		}
	}
	return counts, nil
}
