package ingest

import (
	"context"
	"slices"

	"github.com/lacuna-archive/lacuna/internal/inventory"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// Consecutive numbers say that nothing was taken between two readings. Beyond the hold, that says that the machine
// was off, and it cannot be taken back. So what a producer believed is compared with the inventory before anything is
// saved. That is also how it learns of a new term, or of an archive that has lost its declarations.

// unawareAtOnce is the most terms in one declaration.
const unawareAtOnce = 1000

// unawareSource is a source with the [wire.Stream.Unaware] that it needs.
type unawareSource struct {
	inventory.Source
	from int64
}

// declareUnaware records that some sources have a producer that may still go by a longer hold. A refusal would make
// some producers drop their readings, so their facts are saved as they come, and levels doubt their pauses.
func (s *Service) declareUnaware(ctx context.Context, b *resolvedWrite) error {
	entries, at := []wire.Machine{}, map[uint32]int{}
	for _, source := range b.unaware {
		m := source.Machine
		i, listed := at[m.ID]
		if !listed {
			i, at[m.ID] = len(entries), len(entries)
			entries = append(entries, wire.Machine{Name: m.Name, Term: m.Term(), Streams: map[string]wire.Stream{}})
		}
		entries[i].Streams[b.snapshot.MetricName(source.Metric)] = wire.Stream{Unaware: &source.from}
	}
	for some := range slices.Chunk(entries, unawareAtOnce) {
		if err := s.inventory.Amend(ctx, some); err != nil {
			return wire.Unavailablef(`a hold has been shortened, and the inventory cannot note that this write states none (%v): `+
				`send the request again, or give its "hold"`, err)
		}
	}
	return nil
}

func (r *resolver) isForThisArchive(i int) bool {
	if meant := r.write.Archive; meant != "" && meant != r.snapshot.ID {
		return r.refuse(i, wire.CodeOutdated,
			"this is archive %s, not %.64q: declare the machines again, and send the write for this one", r.snapshot.ID, meant)
	}
	return true
}

func (r *resolver) knowsLatestTerm(i int, latest *inventory.Machine) bool {
	if term := r.belief.Term; term != 0 && term != latest.Term() {
		return r.doubt(i, wire.CodeOutdated,
			"the latest term of machine %q is %d, not %d: list the machine, and send the fact again", latest.Name, latest.Term(), term)
	}
	return true
}

// file gives a valid fact to its source, so that it claims no pause that its producer did not mean.
func (r *resolver) file(i int, source inventory.Source, f *model.Fact) {
	if site := source.Machine.Site; site != r.site && !r.mayWrite(site) {
		if r.foreign == nil {
			r.foreign = map[model.SourceID]bool{}
		}
		r.foreign[source.ID] = true
	}
	meant := int64(r.belief.Hold)
	if source.Hold != 0 && meant > source.Hold {
		r.doubt(i, wire.CodeOutdated, "the hold at time %s is %v, not %v: begin an epoch after each longer step, and give that hold",
			stamp(f.Time), wire.Duration(source.Hold), r.belief.Hold)
		refused := &r.refused[len(r.refused)-1]
		refused.hold, refused.since = source.Hold, source.Start
		return
	}
	if meant == 0 && source.FormerHold != 0 {
		r.noteUnaware(source, f)
	}
	r.split.add(source.Machine.Shard, i, f)
}

func (r *resolver) noteUnaware(source inventory.Source, f *model.Fact) {
	from, needed := source.Unaware(f.Epoch)
	if noted, has := r.unaware[source.ID]; !needed || has && noted.from <= from {
		return
	}
	if r.unaware == nil {
		r.unaware = map[model.SourceID]unawareSource{}
	}
	r.unaware[source.ID] = unawareSource{source, from}
}
