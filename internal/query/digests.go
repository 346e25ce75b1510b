package query

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/lacuna-archive/lacuna/internal/base/buffers"
	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/internal/inventory"
	"github.com/lacuna-archive/lacuna/internal/memory"
	"github.com/lacuna-archive/lacuna/internal/query/digest"
	"github.com/lacuna-archive/lacuna/internal/query/scan"
	"github.com/lacuna-archive/lacuna/internal/query/sched"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

const (
	// The rough processor times of a replica for a source, for each of its slots, and for each of its digests.
	digestedSourceCost, digestedSlotCost, digestCost = time.Microsecond, 2 * time.Nanosecond, 50 * time.Nanosecond
	// digestPageCost bounds what is asked of the replicas at once, and digestTaskCost a task.
	digestPageCost, digestTaskCost = 100 * time.Millisecond, 2 * time.Millisecond
	// digestBytes is the most that one takes in a reply, and digestedBytes what a source takes besides its holes.
	digestBytes, digestedBytes = 64, 256
	digestedHoleBytes          = 48
)

// Digested is one state of a source.
type Digested struct {
	Source *inventory.Source
	// Holes, their Counts and LimitsBroken are as in a report on the selection.
	Holes        []model.Hole
	Counts       model.Counts
	LimitsBroken bool
	// Digests has that of each window, for [digest.Windows.Read]. It is empty if no window has a reading.
	Digests []byte
}

// Digests calls use with the digests of every matched source, in the order of names and terms. They are valid
// until it returns. The selection must span the windows, as far as those lie after 1970.
func (e *Service) Digests(
	ctx context.Context, asker string, s wire.Selection, w digest.Windows, use func([]Digested) error,
) error {
	if err := checkRange(s); err != nil {
		return err
	}
	held := e.Account.Open(ctx, asker)
	defer held.Release()
	g := digestGatherer{Service: e, asker: asker, held: held}
	g.like = digestsRequest{Span: model.Span{From: s.From, To: s.To}, Windows: w}
	defer func() { putAll(g.lent) }()
	var all []Digested
	err := e.withPlan(ctx, asker, s, func(p *plan) (err error) {
		held.Release()
		all, err = g.gather(ctx, p)
		all = byName(nil, &e.order, p.snapshot, all, func(d *Digested) uint32 { return d.Source.ID.Machine() })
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

// digestGatherer is the state of one request for digests.
type digestGatherer struct {
	*Service
	asker string
	like  digestsRequest
	held  *memory.Reservation
	// lent has the buffers that the digests lie in.
	lent [][]byte
}

// gather asks for a plan's sources a page at a time, in the order in which they are stored.
func (g *digestGatherer) gather(ctx context.Context, p *plan) ([]Digested, error) {
	like, held := g.like, g.held
	if err := held.Grow(ctx, queryBytes+int64(p.sources)*digestedBytes); err != nil {
		return nil, err
	}
	all := make([]Digested, 0, p.sources)
	for _, selected := range p.selected {
		for i := range selected.Sources {
			all = append(all, Digested{Source: &selected.Sources[i]})
		}
	}
	for rest := all; len(rest) > 0; {
		call := g.newCall(p, g.asker, methodDigests)
		call.final = call.final || len(rest) < len(all) // only the first page sends the plan back
		wanted, index := map[int][]digestedSource{}, map[model.SourceID]*Digested{}
		for cost := time.Duration(0); len(rest) > 0 && cost < digestPageCost; rest = rest[1:] {
			s := rest[0].Source
			source, shard := digestedSource{pageSource{s.ID, s.Start, s.End}, s.Period}, s.Machine.Shard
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
		expected := int64(len(index)) * int64(like.Windows.Buckets) * digestBytes
		if err := held.Grow(ctx, expected); err != nil {
			return nil, err
		}
		got := call.run(ctx)
		g.lent = append(g.lent, got.lent...)
		if err := got.failure(false); err != nil {
			return nil, err
		}
		received, err := readDigested(got.replies, like.Span, index)
		if err == nil {
			err = held.Grow(ctx, received-expected)
		}
		if err != nil {
			return nil, err
		}
	}
	return all, nil
}

// readDigested fills in the sources that some replies are about, and returns the memory that they take.
func readDigested(replies [][]byte, span model.Span, index map[model.SourceID]*Digested) (size int64, _ error) {
	for _, reply := range replies {
		size += int64(cap(reply))
		for r := (codec.Reader{B: reply}); len(r.B) > 0; {
			var entry pageEntry
			d, digests := index[entry.read(&r)], r.Sized()
			if d == nil {
				r.Fail()
			}
			if r.Err() != nil {
				return 0, internalError(r.Err())
			}
			s, a := d.Source, d.Source.Amendments()
			d.Holes = a.Retract(entry.holes, s.Period, span.Intersect(model.Span{From: s.Start, To: s.End}))
			d.Counts, d.Digests = a.Counts(d.Holes, s.Period, span), digests
			_, d.LimitsBroken = s.Limits(entry.least, entry.greatest)
			size += int64(cap(d.Holes)) * digestedHoleBytes
		}
	}
	return size, nil
}

// digestsRequest is like a [readingsRequest].
type digestsRequest struct {
	Span    model.Span
	Windows digest.Windows
	Sources [][]digestedSource
}

type digestedSource struct {
	pageSource
	Period int64
}

func (r *digestsRequest) code(c *coder) {
	w := &r.Windows
	codeNumbers(c, &r.Span.From, &r.Span.To, &w.From, &w.To, &w.Step, &w.Width)
	codeNumber(c, &w.Buckets)
	c.flags(&w.Counter)
	codeList(c, &r.Sources, func(c *coder, ofShard *[]digestedSource) {
		codeList(c, ofShard, func(c *coder, s *digestedSource) {
			codeNumber(c, &s.ID)
			codeNumbers(c, &s.Start, &s.End, &s.Period)
		})
	})
}

// cost estimates a replica's processor time for a source. One with a fine period mostly skips slots.
func (r *digestsRequest) cost(s digestedSource) time.Duration {
	life := r.Span.Intersect(model.Span{From: s.Start, To: s.End})
	slots := min(max(life.To-life.From, 0)/max(s.Period, int64(wire.Second)), pageReadings)
	return digestedSourceCost + time.Duration(slots)*digestedSlotCost + time.Duration(r.Windows.Buckets)*digestCost
}

func (e *Service) serveDigests(ctx context.Context, from string, payload []byte) ([]byte, error) {
	var r request
	var body digestsRequest
	if _, err := decode(payload, &r, &body); err != nil {
		return nil, err
	}
	shards, v, err := admit(ctx, e, from, &r)
	if err != nil || v.stale {
		return encode(&v), err
	}
	type task struct {
		shard   scan.Shard
		sources []digestedSource
	}
	var tasks []task
	job, digests := sched.Job{Client: r.Asker}, int64(0)
	for i, sources := range body.Sources {
		slices.SortFunc(sources, func(a, b digestedSource) int { return cmp.Compare(a.ID, b.ID) })
		for shard := shards[r.Shards[i]]; shard != nil && len(sources) > 0; {
			n, cost := 0, time.Duration(0)
			for ; n < len(sources) && cost < digestTaskCost; n++ {
				cost += body.cost(sources[n])
			}
			tasks, sources = append(tasks, task{shard, sources[:n]}), sources[n:]
			job.Cost, digests = job.Cost+cost, digests+int64(n*body.Windows.Buckets)
		}
	}
	held := e.Account.Open(ctx, r.Asker)
	defer held.Release()
	if err := held.TryGrow(2 * digests * digestBytes); err != nil { // in pieces, and joined
		return nil, err
	}
	pieces := make([][]byte, 1+len(tasks))
	pieces[0], job.Tasks = encode(&v), len(tasks)
	job.Run = func(i int) (err error) {
		pieces[1+i], err = body.read(ctx, tasks[i].shard, tasks[i].sources)
		return err
	}
	if err := e.Run(ctx, job); err != nil {
		return nil, e.explain(err, body.Span)
	}
	defer putAll(pieces[1:])
	return buffers.Join(pieces...), nil
}

// digester is a worker's memory for digests.
type digester struct {
	digest.Maker
	entry        pageEntry
	encoded, out []byte
}

var digesters = sync.Pool{New: func() any { return new(digester) }}

// read returns an entry and the digests for each of some sources, which are in order, from one snapshot.
func (r *digestsRequest) read(ctx context.Context, shard scan.Shard, sources []digestedSource) ([]byte, error) {
	ids, period := make([]model.SourceID, len(sources)), int64(model.Forever)
	for i, s := range sources {
		ids[i], period = s.ID, min(period, s.Period)
	}
	reader, err := shard.Read(ids, r.Span)
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	d, w := digesters.Get().(*digester), &r.Windows
	defer digesters.Put(d)
	d.out = d.out[:0]
	for i := 0; i < len(sources); {
		batch, err := d.Make(ctx, reader, w, i, len(sources), period)
		if err != nil {
			return nil, err
		}
		for digests := range slices.Chunk(batch, w.Buckets) {
			d.encoded = d.encoded[:0]
			if slices.ContainsFunc(digests, func(d digest.Digest) bool { return d.Count > 0 }) {
				for j := range digests {
					d.encoded = w.Append(d.encoded, j, &digests[j])
				}
			}
			d.entry.describe(reader, i, sources[i].pageSource, r.Span)
			d.out = codec.AppendSized(d.entry.append(d.out, ids[i]), d.encoded)
			i++
		}
	}
	return buffers.Join(d.out), nil
}
