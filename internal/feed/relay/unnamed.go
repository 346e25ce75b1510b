package relay

import (
	"cmp"
	"slices"

	"github.com/lacuna-archive/lacuna/model"
)

// downTarget is a target, and time in which it was down.
type downTarget struct {
	target int64
	down   model.Span
}

// standIn is a target that is down, and when that was last reported.
type standIn struct{ target, last int64 }

const maxStandIns = 4096

// standForTargets has the machine [Config.Unnamed] stand for targets that are down. A new one brings it back from a
// retirement. One that stays down does not, just as it would not bring back its own machine. The source
// remembers them until they have not been reported for a day.
func (f *feed) standForTargets() {
	for _, one := range f.unnamed {
		at := slices.IndexFunc(f.standIns, func(m standIn) bool { return m.target == one.target })
		if at >= 0 && one.down.From-f.standIns[at].last < model.Day {
			f.standIns[at].last = max(f.standIns[at].last, one.down.To)
			f.downSince = min(cmp.Or(f.downSince, one.down.From), one.down.From)
			continue
		}
		f.noteRan(one.down)
		f.standIns = slices.DeleteFunc(f.standIns, func(m standIn) bool { return one.down.From-m.last >= model.Day })
		if len(f.standIns) < maxStandIns {
			f.standIns = append(f.standIns, standIn{target: one.target, last: one.down.To})
		}
	}
}
