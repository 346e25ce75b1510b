package query

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/lacuna-archive/lacuna/internal/base/buffers"
	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/internal/inventory"
	"github.com/lacuna-archive/lacuna/internal/query/gist"
	"github.com/lacuna-archive/lacuna/internal/query/sched"
	"github.com/lacuna-archive/lacuna/internal/view"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// This file serves gists to the nodes of the release before, which ask for them during an upgrade. This release has the
// replicas evaluate every window, so the file can go once the oldest features are placement.DatedFeatures.

const (
	// The rough processor times of a replica for a source, for each of its slots, and for each of its gists.
	gistSourceCost, gistSlotCost, gistCost = time.Microsecond, 2 * time.Nanosecond, 50 * time.Nanosecond
	// gistTaskCost bounds a task.
	gistTaskCost = 2 * time.Millisecond
	// gistBytes is the most that a gist takes in a reply.
	gistBytes = 64
)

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
