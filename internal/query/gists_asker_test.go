package query

import (
	"context"
	"time"

	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/internal/memory"
	"github.com/lacuna-archive/lacuna/internal/query/gist"
	"github.com/lacuna-archive/lacuna/internal/view"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// This file asks for gists as a node of the release before does.

const (
	// gistPageCost and pageGists bound what is asked of the replicas at once.
	gistPageCost, pageGists = 100 * time.Millisecond, 1 << 18
	// sourceGistsBytes is what a source takes besides its holes.
	sourceGistsBytes, gistHoleBytes = 256, 48
)

// SourceGists is one state of a source.
type SourceGists struct {
	Source *catalog.Source
	// Holes, their Counts and LimitsBroken are as in a report on the selection.
	Holes        []model.Hole
	Counts       model.Counts
	LimitsBroken bool
	// Gists has the gist of each window, for [gist.Windows.Read]. It is empty if no window has a reading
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
