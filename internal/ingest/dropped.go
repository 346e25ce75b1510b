package ingest

import (
	"slices"

	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// The time of the facts that a reset has dropped belongs to true readings. Only its sender can tell which of the two a fact
// is, by when it first sent it.

// firstSent returns [wire.Write.FirstSent] for the fact at hand. An earlier restore states none, but it alone
// sends readings under [wire.AnyHold], and no backup that it reads knows of a reset.
func (r *resolver) firstSent(f *model.Fact) int64 {
	if r.write.FirstSent == 0 && f.Kind == model.Run && r.belief == wire.AnyHold {
		return 1
	}
	return r.write.FirstSent
}

// stands tells whether no reset has dropped a fact, and otherwise refuses it.
func (r *resolver) stands(i int, source catalog.Source, f *model.Fact) bool {
	sent := r.firstSent(f)
	if sent == 0 {
		return true
	}
	metric := r.snapshot.MetricName(source.Metric)
	drops := func(c catalog.Correction) bool {
		return c.Kind == wire.ResetAway && c.Metric == metric && c.Made >= sent && model.Dropped(f, c.Span, c.Made)
	}
	list := r.snapshot.Machine(source.Machine.Name).Corrections
	at := slices.IndexFunc(list, drops)
	if at < 0 {
		return true
	}
	r.refuse(i, wire.CodeDropped, "the reset of %s has dropped what lay ahead of it, up to %s: do not send that again",
		stamp(list[at].Made), stamp(list[at].To))
	r.refused[len(r.refused)-1].since = list[at].From
	return false
}
