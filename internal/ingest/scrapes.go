package ingest

import (
	"context"
	"hash/maphash"
	"maps"
	"slices"
	"strings"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/internal/memory"
	"github.com/lacuna-archive/lacuna/internal/placement"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/model/scrape"
	"github.com/lacuna-archive/lacuna/wire"
)

// Only the node that takes a write looks into its scrapes. It checks their series against the profile and the quotas, and
// has the inventory note a broken limit before the scrape that breaks it is saved. See journal/targets-are-streams.md.

const (
	// rememberedTargets is for how many the last list is kept, so that the next need not be unpacked.
	rememberedTargets = 1 << 17
	// maxUnpacked bounds the lists of one write together, and so the time for which it keeps its replicas busy.
	maxUnpacked = 256 << 20
)

// checkedList is a list that a target may give on some day.
type checkedList struct {
	target  *catalog.Target
	bytes   uint64 // their hash
	day     int64
	limited []limitedFamily
	// hasFailures says that it has samples of [scrape.FailedMetric].
	hasFailures bool
	// ownNotes are the notes that its series need.
	ownNotes []catalog.OwnNote
}

type limitedFamily struct {
	scrape.Family
	limits scrape.Limits
}

// inspector remembers what it has seen of targets' series.
type inspector struct {
	seed    maphash.Seed
	checked *lru.Cache[model.SourceID, checkedList]
	tally   *tally
}

func newInspector() *inspector {
	checked, _ := lru.New[model.SourceID, checkedList](rememberedTargets) // it fails only for a size below one
	return &inspector{maphash.MakeSeed(), checked, newTally()}
}

// admitLists reserves the memory for unpacking the lists of a write, one at a time. If they are far more work than
// the size of the write told, it waits for another turn.
func (a *admission) admitLists(ctx context.Context, w *wire.Write) error {
	var size, largest, weight, burden int
	for i := range w.Runs {
		var before scrape.List
		for _, s := range w.Runs[i].Scrapes {
			if s.List != before {
				size, largest, before = size+s.List.Size(), max(largest, s.List.Memory()), s.List
			}
		}
		weight, burden = weight+scrape.Weight(w.Runs[i].Scrapes), burden+scrape.Burden(w.Runs[i].Scrapes)
	}
	if size > maxUnpacked {
		return wire.TooLargef("the series of the write take %d MiB, limit %d: send it in parts", size>>20, maxUnpacked>>20)
	}
	if burden > 2*weight+smallWrite {
		if err := a.enter(a.lane, a.permit.site, 8*int64(weight)); err != nil {
			return err
		}
		if err := a.wait(ctx, int64(burden)); err != nil {
			return err
		}
	}
	if largest == 0 {
		return nil
	}
	return memory.TryGrow(ctx, int64(largest))
}

// takesScrapes tells whether a run has what its source takes, and otherwise refuses it.
func (r *resolver) takesScrapes(i int, source catalog.Source, f *model.Fact) bool {
	switch {
	case source.Target == nil:
		return f.Scrapes == nil || r.refuse(i, wire.CodeInvalid, `the stream is no target: give "values", not "scrapes"`)
	case f.Kind == model.Run && f.Scrapes == nil:
		return r.refuse(i, wire.CodeInvalid, `the stream is a target: give "scrapes", not "values"`)
	}
	list, _ := r.inspector.checked.Get(source.ID)
	for j, s := range f.Scrapes {
		bytes, day := list.bytes, f.At(j)/model.Day
		if j == 0 || s.List != f.Scrapes[j-1].List {
			bytes = maphash.String(r.inspector.seed, string(s.List))
		}
		if list.target != source.Target || list.bytes != bytes || list.day != day {
			list = checkedList{target: source.Target, bytes: bytes, day: day}
			if !r.takesList(i, source, s.List, &list) {
				return false
			}
		}
		if list.hasFailures && source.Target.Breach(scrape.FailedMetric) == 0 {
			r.noteBreach(source, scrape.FailedMetric, scrape.FailedBreach)
		}
		if j == 0 || s.List != f.Scrapes[j-1].List {
			r.needOwnNotes(list.ownNotes)
		}
		for _, family := range list.limited {
			if breach := family.limits.BrokenBy(s.Values[family.From:family.To]); breach != 0 {
				r.noteBreach(source, family.Metric, breach)
			}
		}
	}
	return true
}

func (r *resolver) takesList(i int, source catalog.Source, list scrape.List, out *checkedList) bool {
	series, err := list.Check()
	if err != nil {
		return r.refuse(i, wire.CodeInvalid, "%v", err)
	}
	profile := source.Target.Profile.Compiled()
	for _, family := range scrape.Families(series) {
		limits, allowed := profile.Limits(family.Metric)
		if family.Metric == scrape.FailedMetric {
			if !r.takesFailures(i, series[family.From:family.To]) {
				return false
			}
			out.hasFailures = true
			continue
		}
		if !allowed {
			return r.doubt(i, wire.CodeUnknownSource, "the target's profile in term %d does not allow the metric %q: "+
				"leave it out, or begin a term with a profile that does", source.Machine.Term(), family.Metric)
		}
		if len(out.ownNotes) <= catalog.MostOwnNotes {
			out.ownNotes = appendOwnNotes(out.ownNotes, series[family.From:family.To])
		}
		if holding := limits.Without(source.Target.Breach(family.Metric)); holding != scrape.Unlimited {
			family.Metric = strings.Clone(family.Metric)
			out.limited = append(out.limited, limitedFamily{family, holding})
		}
	}
	if r.write.NoQuota && r.request.Admin {
		return true
	}
	if excess := r.inspector.tally.admit(source, out.day, series); excess != "" {
		enough := min(2*model.Ceil(int64(max(len(series), source.Target.MostSamples())), wire.DefaultQuota), wire.SiteQuota)
		return r.doubt(i, wire.CodeQuota, "%s: leave that metric out, or have an administrator run lacuna machines quota %q --target %s --samples %d",
			excess, source.Machine.Name, strings.TrimPrefix(r.snapshot.MetricName(source.Metric), wire.TargetPrefix), enough)
	}
	r.inspector.checked.Add(source.ID, *out)
	return true
}

// takesFailures tells whether a scrape may have some series of [scrape.FailedMetric], and otherwise refuses its run.
func (r *resolver) takesFailures(i int, series []scrape.Series) bool {
	if err := r.snapshot.Require(placement.DatedFeatures, "a scrape with "+scrape.FailedMetric); err != nil {
		return r.doubt(i, wire.CodeUnavailable, "%v", err)
	}
	err := scrape.CheckFailures(series)
	return err == nil || r.refuse(i, wire.CodeInvalid, "%v", err)
}

// appendOwnNotes appends the notes that the series of one metric need.
func appendOwnNotes(notes []catalog.OwnNote, family []scrape.Series) []catalog.OwnNote {
	for _, label := range [...]string{catalog.MachineLabel, catalog.SiteLabel} {
		has := func(s scrape.Series) bool { return strings.Contains(string(s), label) && s.Label(label) != "" }
		if slices.ContainsFunc(family, has) {
			notes = append(notes, catalog.OwnNote{Label: label, Metric: strings.Clone(family[0].Metric())})
		}
	}
	return notes
}

func (b *resolvedWrite) needOwnNotes(notes []catalog.OwnNote) {
	for _, note := range notes {
		if !b.snapshot.LacksOwnNote(note) {
			continue
		}
		if b.ownNotes == nil {
			b.ownNotes = map[catalog.OwnNote]bool{}
		}
		b.ownNotes[note] = true
	}
}

// noteOwn has the inventory make the notes that a write needs.
func (s *Service) noteOwn(ctx context.Context, b *resolvedWrite) error {
	notes := slices.Collect(maps.Keys(b.ownNotes))
	if err := s.inventory.NoteOwn(ctx, notes[:min(len(notes), catalog.MostOwnNotes+1)]); err != nil {
		return wire.Unavailablef("a scrape is the first with its own %s in %s, and the inventory cannot note that (%v): send the request again",
			notes[0].Label, notes[0].Metric, err)
	}
	return nil
}

func (b *resolvedWrite) noteBreach(source catalog.Source, metric string, breach scrape.Breach) {
	if b.breaches == nil {
		b.breaches = map[model.SourceID]map[string]scrape.Breach{}
	}
	if b.breaches[source.ID] == nil {
		b.breaches[source.ID] = map[string]scrape.Breach{}
	}
	b.breaches[source.ID][metric] |= breach
}

// declareBreaches has the inventory note the limits that a write is about to break.
func (s *Service) declareBreaches(ctx context.Context, b *resolvedWrite) error {
	streams := map[uint32]map[string]wire.Stream{}
	var entries []wire.Machine
	for id, byMetric := range b.breaches {
		if m := b.snapshot.MachineByID(id.Machine()); streams[m.ID] == nil {
			streams[m.ID] = map[string]wire.Stream{}
			entries = append(entries, wire.Machine{Name: m.Name, Term: m.Term(), Streams: streams[m.ID]})
		}
		broken := map[string][]string{}
		for metric, breach := range byMetric {
			broken[metric] = breach.Names()
		}
		streams[id.Machine()][b.snapshot.MetricName(id.Metric())] = wire.Stream{Target: &wire.Target{Broken: broken}}
	}
	slices.SortFunc(entries, func(x, y wire.Machine) int { return x.Term - y.Term })
	for some := range slices.Chunk(entries, undoubtedAtOnce) {
		if err := s.inventory.Amend(ctx, some); err != nil {
			return wire.Unavailablef("a scrape breaks a limit of its profile, and the inventory cannot note that (%v): send the request again", err)
		}
	}
	return nil
}
