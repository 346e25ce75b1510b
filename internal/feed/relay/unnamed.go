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

// standForTargets has the machine [Config.Unnamed] stand for targets that are down. A new one brings it back from a
// retirement. One that stays down does not, just as it would not bring back its own machine. The source has no series,
// so it remembers those as its members, until they have not been reported for a day.
func (f *feed) standForTargets() {
	for _, one := range f.unnamed {
		at := slices.IndexFunc(f.members, func(m member) bool { return m.target == one.target })
		if at >= 0 && one.down.From-f.members[at].last < model.Day {
			f.members[at].last = max(f.members[at].last, one.down.To)
			f.downSince = min(cmp.Or(f.downSince, one.down.From), one.down.From)
			continue
		}
		f.noteRan(one.down)
		f.members = slices.DeleteFunc(f.members, func(m member) bool { return one.down.From-m.last >= model.Day })
		if len(f.members) < maxMembers {
			f.members = append(f.members, member{target: one.target, last: one.down.To})
		}
	}
}
