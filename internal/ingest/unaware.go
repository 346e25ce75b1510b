package ingest

import (
	"context"
	"encoding/json"
	"errors"
	"maps"
	"math"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/internal/inventory"
	"github.com/lacuna-archive/lacuna/internal/replica"
	"github.com/lacuna-archive/lacuna/internal/store"
	"github.com/lacuna-archive/lacuna/internal/view"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// Under a shortened hold, a refusal would make some producers that state no hold drop their readings. So their facts
// are saved as they come, once the holes that they fall in are declared [wire.Machine.Unaware].

const (
	methodHoles = "ingest.holes"
	// unawareAtOnce is the most machines in one declaration, and shardsAtOnce how many shards are asked for holes at a time.
	unawareAtOnce = 4000
	shardsAtOnce  = 16
)

// unawareSource is a source that gets facts without a hold outside the time that is doubted.
type unawareSource struct {
	catalog.Source
	facts []model.Fact
	// claimable spans their [catalog.Stream.Claimable] time.
	claimable model.Span
}

func (r *resolver) noteUnaware(source catalog.Source, f *model.Fact) {
	r.plain = source.Machine
	claimable, undoubted := source.Claimable(f, r.snapshot.Horizon)
	if !undoubted {
		return
	}
	if r.unaware == nil {
		r.unaware = map[model.SourceID]*unawareSource{}
	}
	noted := r.unaware[source.ID]
	if noted == nil {
		noted = &unawareSource{Source: source, claimable: claimable}
		r.unaware[source.ID] = noted
	}
	noted.facts = append(noted.facts, *f)
	noted.claimable = model.Span{From: min(noted.claimable.From, claimable.From), To: max(noted.claimable.To, claimable.To)}
}

// declareUnaware declares the holes that a write's facts without a hold fall in, and tells whether any needed that.
func (s *Service) declareUnaware(ctx context.Context, b *resolvedWrite) (declared bool, _ error) {
	if len(b.unaware) == 0 {
		return false, nil
	}
	entries, err := s.unawareHoles(ctx, b)
	if err != nil {
		return false, err
	}
	return len(entries) > 0, declareInParts(ctx, s.inventory.Amend, entries)
}

// doubtSaved makes up for a former hold that was declared before a write, but that this node learnt of only from its replicas.
func (s *Service) doubtSaved(ctx context.Context, b *resolvedWrite, current *inventory.Snapshot) error {
	missed := func(id model.SourceID) bool {
		before, after := b.snapshot.MachineByID(id.Machine()), current.MachineByID(id.Machine())
		if before == after || before == nil || after == nil {
			return false
		}
		was, had := before.Source(id.Metric())
		is, has := after.Source(id.Metric())
		return had && has && is.HoldShortened() && is.FormerHold > was.FormerHold
	}
	if !slices.ContainsFunc(b.writes, func(p shardWrite) bool {
		return slices.ContainsFunc(p.facts, func(f model.Fact) bool { return missed(f.Source) })
	}) {
		return nil
	}
	var entries unawareEntries
	for id, source := range s.resolveOn(current, b.write, b.mayWrite).unaware {
		if missed(id) {
			entries.add(current, source.Source, source.claimable)
		}
	}
	return declareInParts(ctx, s.inventory.Doubt, entries.list)
}

func declareInParts(ctx context.Context, declare func(context.Context, []wire.Machine) error, entries []wire.Machine) error {
	for some := range slices.Chunk(entries, unawareAtOnce) {
		if err := declare(ctx, some); err != nil {
			return wire.Unavailablef(`a hold has been shortened, and the inventory cannot note that this write states none (%v): `+
				`send the request again, or give its "hold"`, err)
		}
	}
	return nil
}

// unawareEntries gathers a declaration, which takes one entry for all of a machine's streams and terms.
type unawareEntries struct {
	list   []wire.Machine
	byName map[string]map[string][]wire.Span
}

func (e *unawareEntries) add(snapshot *inventory.Snapshot, source catalog.Source, span model.Span) {
	name, metric := source.Machine.Name, snapshot.MetricName(source.Metric)
	if e.byName == nil {
		e.byName = map[string]map[string][]wire.Span{}
	}
	if e.byName[name] == nil {
		e.byName[name] = map[string][]wire.Span{}
		e.list = append(e.list, wire.Machine{Name: name, Unaware: e.byName[name]})
	}
	e.byName[name][metric] = append(e.byName[name][metric], wire.Span(span))
}

func (s *Service) unawareHoles(ctx context.Context, b *resolvedWrite) ([]wire.Machine, error) {
	sources := slices.Collect(maps.Values(b.unaware))
	questions := make([]holesOf, len(sources))
	for i, source := range sources {
		questions[i] = holesOf{Source: source.ID, Life: model.Span{From: source.Start, To: source.End}, Facts: codec.AppendFacts(nil, source.facts)}
	}
	holes, err := s.holesOfAll(ctx, b.snapshot, questions)
	if err != nil {
		return nil, err
	}
	var entries unawareEntries
	for i, source := range sources {
		for _, span := range source.NewlyUnaware(holes[i], source.claimable, b.snapshot.Horizon) {
			entries.add(b.snapshot, source.Source, span)
		}
	}
	return entries.list, nil
}

// CutToHoles returns each of some entries with those parts of its unaware spans that no acknowledged fact has filled.
func (s *Service) CutToHoles(ctx context.Context, snapshot *inventory.Snapshot, entries []wire.Machine) ([]wire.Machine, error) {
	cut := make([]wire.Machine, len(entries))
	var questions []holesOf
	var owners []*wire.Machine
	for i := range entries {
		cut[i] = wire.Machine{Name: entries[i].Name, Unaware: map[string][]wire.Span{}}
		for source, spans := range snapshot.UnawareBySource(&entries[i]) {
			life := model.Span{From: source.Start, To: source.End}
			questions, owners = append(questions, holesOf{Source: source.ID, Life: life, Spans: spans}), append(owners, &cut[i])
		}
	}
	holes, err := s.holesOfAll(ctx, snapshot, questions)
	if err != nil {
		return nil, err
	}
	for i, q := range questions {
		metric := snapshot.MetricName(q.Source.Metric())
		for _, hole := range holes[i] {
			for _, span := range q.Spans {
				if part := span.Intersect(hole.Span()); !part.Empty() {
					owners[i].Unaware[metric] = append(owners[i].Unaware[metric], wire.Span(part))
				}
			}
		}
	}
	return cut, nil
}

// holesOfAll asks the shards of some sources, and returns the holes for each question.
func (s *Service) holesOfAll(ctx context.Context, snapshot *inventory.Snapshot, questions []holesOf) ([][]model.Hole, error) {
	byShard := map[int][]int{}
	for i, q := range questions {
		shard := snapshot.MachineByID(q.Source.Machine()).Shard
		byShard[shard] = append(byShard[shard], i)
	}
	all := make([][]model.Hole, len(questions))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(shardsAtOnce)
	for shard, indexes := range byShard {
		group.Go(func() error {
			request := &holesRequest{Shard: shard}
			for _, i := range indexes {
				request.Sources = append(request.Sources, questions[i])
			}
			holes, err := s.holes(ctx, snapshot, request)
			for i := range holes {
				all[indexes[i]] = holes[i]
			}
			return err
		})
	}
	return all, group.Wait()
}

type holesRequest struct {
	Shard   int
	Sources []holesOf
}

// holesOf asks for the holes of a source that some facts would change, or else for those that touch some spans.
type holesOf struct {
	Source model.SourceID
	Life   model.Span
	Facts  []byte       // as [codec.AppendFacts] writes them
	Spans  []model.Span `json:",omitempty"`
}

// askHoles returns, for each source, the holes that no acknowledged fact has filled.
func (s *Service) askHoles(ctx context.Context, snapshot *inventory.Snapshot, request *holesRequest) (holes [][]model.Hole, err error) {
	err = s.askShard(ctx, snapshot, request.Shard, methodHoles, request, &holes)
	return holes, err
}

func (s *Service) tellHoles(ctx context.Context, _ string, payload []byte) ([]byte, error) {
	var request holesRequest
	if err := json.Unmarshal(payload, &request); err != nil {
		return nil, err
	}
	if !s.origin.serving(request.Shard) {
		return nil, errors.New("node " + s.transport.Name() + " is behind")
	}
	view := (*s.origin.replica.Load()).Barrier(ctx, []int{request.Shard})[0]
	holes := make([][]model.Hole, len(request.Sources))
	for i := range request.Sources {
		var err error
		if holes[i], err = request.Sources[i].find(&view); err != nil {
			return nil, err
		}
	}
	return json.Marshal(holes)
}

func (h *holesOf) find(shard *replica.View) (holes []model.Hole, _ error) {
	touched, err := h.touched(shard)
	if err != nil {
		return nil, err
	}
	var reader view.Reader
	noReadings := model.Span{From: model.MaxTime - 1, To: model.MaxTime}
	if err := reader.OpenOutlined(shard, []view.Outline{{ID: h.Source, End: h.Life.To}}, noReadings, nil); err != nil {
		return nil, err
	}
	defer reader.Close()
	timeline := reader.Timeline(0)
	for _, span := range touched {
		holes = append(holes, timeline.Holes(nil, h.Life, span)...)
	}
	return slices.Compact(holes), nil
}

// touched returns the slots of those facts that may be saved as news. A repeat or a conflict stays one, unless the
// conflict is with an end, which may yet be removed.
func (h *holesOf) touched(view *replica.View) (slots []model.Span, _ error) {
	if h.Spans != nil {
		return h.Spans, nil
	}
	facts, err := new(codec.FactBuffer).Decode(h.Facts)
	if err != nil {
		return nil, err
	}
	from := int64(model.MaxTime)
	for i := range facts {
		from = min(from, facts[i].Time) // its slot may begin before the horizon
	}
	reader, err := view.Read([]model.SourceID{h.Source}, model.Span{From: from, To: model.Forever})
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	for i := range facts {
		f := &facts[i]
		news, err := reader.Timeline(0).Check(f, firstSource{reader})
		if conflict, ok := errors.AsType[*model.Conflict](err); ok {
			news = conflict.Reason == model.ReasonEnded
		} else if err != nil {
			return nil, err
		}
		known := f.Known()
		if f.Kind == model.Mark { // it closes the slot before it, unless its epoch begins with it
			known.From = max(f.Time-f.Period, f.Epoch)
		}
		if news && known.From < known.To {
			slots = append(slots, model.Span{From: known.From, To: known.To})
		}
	}
	return model.Union(slots, math.MaxInt), nil
}

// firstSource is the [model.Readings] of a reader's first source.
type firstSource struct{ reader *store.Reader }

func (s firstSource) Count(span model.Span) (int64, error)       { return s.reader.Count(0, span) }
func (s firstSource) Runs(span model.Span) ([]model.Fact, error) { return s.reader.Runs(0, span) }
