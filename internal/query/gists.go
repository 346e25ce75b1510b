package query

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/lacuna-archive/lacuna/internal/base/buffers"
	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/internal/inventory"
	"github.com/lacuna-archive/lacuna/internal/memory"
	"github.com/lacuna-archive/lacuna/internal/query/gist"
	"github.com/lacuna-archive/lacuna/internal/query/sched"
	"github.com/lacuna-archive/lacuna/internal/view"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

const (
	// The rough processor times of a replica for a source, for each of its slots, and for each of its gists.
	gistSourceCost, gistSlotCost, gistCost = time.Microsecond, 2 * time.Nanosecond, 50 * time.Nanosecond
	// gistPageCost bounds what is asked of the replicas at once, and gistTaskCost a task.
	gistPageCost, gistTaskCost = 100 * time.Millisecond, 2 * time.Millisecond
	// pageGists bounds a page too, so that its replies fit pooled buffers.
	pageGists = 1 << 18
	// gistBytes is the most that one takes in a reply, and sourceGistsBytes what a source takes besides its holes.
	gistBytes, sourceGistsBytes = 64, 256
	gistHoleBytes               = 48
)

// SourceGists is one state of a source.
type SourceGists struct {
	Source *catalog.Source
	// Holes, their Counts and LimitsBroken are as in a report on the selection.
	Holes        []model.Hole
	Counts       model.Counts
	LimitsBroken bool
	// Gists has that of each window, for [gist.Windows.Read]. It is empty if no window has a reading
	// that stands.
	Gists []byte
}

// Gists calls use with the gists of every matched source, in the order of names and terms. They are valid
// until it returns. The selection must span the windows, as far as those lie after 1970.
func (e *Service) Gists(
	ctx context.Context, asker string, s wire.Selection, w gist.Windows, use func([]SourceGists) error,
) error {
	if err := checkRange(s); err != nil {
		return err
	}
	held := e.Account.Open(ctx, asker)
	defer held.Release()
	g := gistGatherer{Service: e, asker: asker, held: held}
	g.like = gistsRequest{Span: model.Span{From: s.From, To: s.To}, Windows: w}
	defer func() { putAll(g.lent) }()
	var all []SourceGists
	err := e.withPlan(ctx, asker, s, view.OwnSpan, func(p *plan) (err error) {
		held.Release()
		if err := p.checkIsMetric(s.Metric); err != nil {
			return err
		}
		all, err = g.gather(ctx, p)
		all = byName(nil, &e.order, p.snapshot, all, func(d *SourceGists) uint32 { return d.Source.ID.Machine() })
		return err
	})
	if err != nil {
		return err
	}
	return use(all)
}

func putAll(lent [][]byte) {
	for _, b := range lent {
		buffers.Put(b)
	}
}

// gistGatherer is the state of one request for gists.
type gistGatherer struct {
	*Service
	asker string
	like  gistsRequest
	held  *memory.Reservation
	// lent has the buffers that the gists lie in.
	lent [][]byte
}

// gather asks for a plan's sources a page at a time, in the order in which they are stored.
func (g *gistGatherer) gather(ctx context.Context, p *plan) ([]SourceGists, error) {
	like, held := g.like, g.held
	if err := held.Grow(ctx, queryBytes+int64(p.sources)*sourceGistsBytes); err != nil {
		return nil, err
	}
	all := make([]SourceGists, 0, p.sources)
	for _, selected := range p.selected {
		for i := range selected.Sources {
			all = append(all, SourceGists{Source: &selected.Sources[i]})
		}
	}
	for rest := all; len(rest) > 0; {
		call := g.newCall(p, g.asker, methodGists)
		call.final = call.final || len(rest) < len(all) // only the first page sends the plan back
		wanted, index := map[int][]gistSource{}, map[model.SourceID]*SourceGists{}
		most := max(pageGists/like.Windows.Buckets, 1)
		for cost := time.Duration(0); len(rest) > 0 && cost < gistPageCost && len(index) < most; rest = rest[1:] {
			s := rest[0].Source
			source, shard := gistSource{pageSourceOf(s), s.Period, view.RetractedIn(s, like.Span)}, s.Machine.Shard
			own := like.cost(source)
			wanted[shard], index[s.ID] = append(wanted[shard], source), &rest[0]
			cost, call.costs[shard] = cost+own, call.costs[shard]+own
		}
		call.body = func(shards []int) message {
			body := like
			for _, shard := range shards {
				body.Sources = append(body.Sources, wanted[shard])
			}
			return &body
		}
		expected := int64(len(index)) * int64(like.Windows.Buckets) * gistBytes
		if err := held.Grow(ctx, expected); err != nil {
			return nil, err
		}
		got := call.run(ctx)
		g.lent = append(g.lent, got.lent...)
		if err := got.failure(false); err != nil {
			return nil, err
		}
		received, err := readGists(got.replies, like.Span, index)
		if err == nil {
			err = held.Grow(ctx, received-expected)
		}
		if err != nil {
			return nil, err
		}
	}
	return all, nil
}

// readGists fills in the sources that some replies are about, and returns the memory that they take.
func readGists(replies [][]byte, span model.Span, index map[model.SourceID]*SourceGists) (size int64, _ error) {
	for _, reply := range replies {
		size += int64(cap(reply))
		for r := (codec.Reader{B: reply}); len(r.B) > 0; {
			var entry pageEntry
			d, gists := index[entry.read(&r)], r.Sized()
			if d == nil {
				r.Fail()
			}
			if r.Err() != nil {
				return 0, internalError(r.Err())
			}
			d.Holes, d.Counts = view.Corrected(d.Source, entry.holes, span)
			d.Gists = gists
			_, d.LimitsBroken = d.Source.Limits(entry.least, entry.greatest)
			size += int64(cap(d.Holes)) * gistHoleBytes
		}
	}
	return size, nil
}

// gistsRequest is like a [readingsRequest].
type gistsRequest struct {
	Span    model.Span
	Windows gist.Windows
	Sources [][]gistSource
}

type gistSource struct {
	pageSource
	Period int64
	// retracted has the spans that touch the request's.
	retracted []model.Span
}

func (r *gistsRequest) code(c *coder) {
	w := &r.Windows
	codeNumbers(c, &r.Span.From, &r.Span.To, &w.From, &w.To, &w.Step, &w.Width)
	codeNumber(c, &w.Buckets)
	codeNumber(c, &w.Kind)
	codeList(c, &r.Sources, func(c *coder, ofShard *[]gistSource) {
		codeList(c, ofShard, func(c *coder, s *gistSource) {
			s.code(c)
			codeNumber(c, &s.Period)
		})
	})
	retracts := func(ofShard []gistSource) bool {
		return slices.ContainsFunc(ofShard, func(s gistSource) bool { return len(s.retracted) > 0 })
	}
	if !c.goesOn(slices.ContainsFunc(r.Sources, retracts)) {
		return
	}
	for _, ofShard := range r.Sources {
		for i := range ofShard {
			codeList(c, &ofShard[i].retracted, func(c *coder, s *model.Span) { codeNumbers(c, &s.From, &s.To) })
		}
	}
}

// cost estimates a replica's processor time for a source. One with a fine period mostly skips slots.
func (r *gistsRequest) cost(s gistSource) time.Duration {
	life := r.Span.Intersect(model.Span{From: s.Start, To: s.End})
	slots := min(max(life.To-life.From, 0)/max(s.Period, int64(wire.Second)), pageReadings)
	return gistSourceCost + time.Duration(slots)*gistSlotCost + time.Duration(r.Windows.Buckets)*gistCost
}

func (e *Service) serveGists(ctx context.Context, from string, payload []byte) ([]byte, error) {
	var r request
	var body gistsRequest
	if _, err := decode(payload, &r, &body); err != nil {
		return nil, err
	}
	shards, v, err := admit(ctx, e, from, &r)
	if err != nil || v.stale {
		return encode(&v), err
	}
	type task struct {
		shard   view.Shard
		sources []gistSource
	}
	var tasks []task
	job, gists := sched.Job{Client: r.Asker}, int64(0)
	for i, sources := range body.Sources {
		slices.SortFunc(sources, func(a, b gistSource) int { return cmp.Compare(a.ID, b.ID) })
		for shard := shards[r.Shards[i]]; shard != nil && len(sources) > 0; {
			n, cost := 0, time.Duration(0)
			for ; n < len(sources) && cost < gistTaskCost; n++ {
				cost += body.cost(sources[n])
			}
			tasks, sources = append(tasks, task{shard, sources[:n]}), sources[n:]
			job.Cost, gists = job.Cost+cost, gists+int64(n*body.Windows.Buckets)
		}
	}
	held := e.Account.Open(ctx, r.Asker)
	defer held.Release()
	if err := held.TryGrow(2 * gists * gistBytes); err != nil { // in pieces, and joined
		return nil, err
	}
	pieces := make([][]byte, 1+len(tasks))
	pieces[0], job.Tasks = encode(&v), len(tasks)
	job.Run = func(i int) error {
		return gistWorkers.With(func(d *gistWorker) (err error) {
			pieces[1+i], err = body.read(ctx, d, e.Inventory.Current(), tasks[i].shard, tasks[i].sources)
			return err
		})
	}
	if err := e.Run(ctx, job); err != nil {
		return nil, e.explain(err, body.Span)
	}
	defer putAll(pieces[1:])
	return buffers.Join(pieces...), nil
}

// gistWorker is a worker's memory for gists.
type gistWorker struct {
	gist.Maker
	reader       view.Reader
	entry        pageEntry
	encoded, out []byte
}

var gistWorkers sched.Rooms[gistWorker]

// read returns an entry and the gists for each of some sources, which are in order, from one snapshot.
func (r *gistsRequest) read(
	ctx context.Context, d *gistWorker, snapshot *inventory.Snapshot, shard view.Shard, sources []gistSource,
) ([]byte, error) {
	outlines, period := make([]view.Outline, len(sources)), int64(model.Forever)
	for i, s := range sources {
		outlines[i], period = s.outline(), min(period, s.Period)
		outlines[i].Retracted = s.retracted
	}
	reader, w := &d.reader, &r.Windows
	if err := reader.OpenOutlined(shard, outlines, r.Span, snapshot); err != nil {
		return nil, err
	}
	defer reader.Close()
	d.out = d.out[:0]
	for i := 0; i < len(sources); {
		batch, err := d.Make(ctx, reader, w, i, len(sources), period)
		if err != nil {
			return nil, err
		}
		for gists := range slices.Chunk(batch, w.Buckets) {
			d.encoded = d.encoded[:0]
			if slices.ContainsFunc(gists, func(d gist.Gist) bool { return d.Count > 0 }) {
				for j := range gists {
					d.encoded = w.Append(d.encoded, j, &gists[j])
				}
			}
			d.entry.describe(reader, i, r.Span)
			d.out = codec.AppendSized(d.entry.append(d.out, sources[i].ID), d.encoded)
			i++
		}
	}
	return buffers.Join(d.out), nil
}
