package ingest

import (
	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// A fact in voided time does not count, but a reversal needs it, and by then its producer may be gone. So it is stored
// all the same, where the void hides it. See journal/voids.md.

// voidedFact is one whose sender is to be told so.
type voidedFact struct {
	index int
	id    string
}

// noteVoided notes such a fact, unless it comes from a spool or a backup. Those name their archive or state [wire.AnyHold].
// They would send a refused fact for ever, or take it for a rival's.
func (r *resolver) noteVoided(i int, source catalog.Source, f *model.Fact) {
	if r.write.Archive != "" || r.belief == wire.AnyHold || r.belief.Term != 0 || r.request.Binary && r.request.EarlierClient {
		return
	}
	span := model.Span{From: f.Time, To: f.Last() + 1}
	if f.Kind == model.Mark {
		span = model.Span{From: f.Time - 1, To: f.Time}
	}
	if void, hidden := r.snapshot.VoidOf(source, span); hidden {
		r.voided, r.doubtful = append(r.voided, voidedFact{i, void.ID()}), true
	}
}

// refuseVoided comes after all other refusals, since it promises that the fact is kept.
func (b *resolvedWrite) refuseVoided() {
	for _, f := range b.voided {
		b.refuse(f.index, wire.CodeVoided, "it reaches into the time that correction %s has voided, so that part is kept aside "+
			"and does not count: do not send it again. See lacuna corrections --id %[1]s, and lacuna import --replace", f.id)
	}
}
