package expr

import (
	"cmp"
	"context"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/internal/view"
	"github.com/lacuna-archive/lacuna/wire"
)

const (
	// sampleBytes is for a reading in hand, in a slice that may have doubled. A hole takes as much as holeSamples.
	sampleBytes, holeSamples = 32, 5
	// batchSamples is how many readings are gathered before the cores work on them.
	batchSamples = 1 << 19
)

// reader gathers the readings of a range selector into the histories of series.
type reader struct {
	*evaluation
	plan *plan
	span wire.Selection
	// batch has the series that have not been passed on. Those from machineFrom on are the latest machine's.
	batch       []*history
	machineFrom int
	machine     string
	current     *history
	// sieve is for the readings of the latest source.
	sieve view.Sieve
	// spare has histories whose memory can be used again.
	spare []*history
	// inBatch counts the batch's readings, paid those for which memory is held, and total all so far.
	inBatch, paid, total, limit int64
	builder                     labels.ScratchBuilder
}

// read calls flush with every series of a plan, some at a time. They are valid until it returns.
func (r *reader) read(ends Instants, flush func([]*history) error) error {
	from, to := r.plan.span(ends)
	if to <= 0 { // nothing was taken before 1970
		return nil
	}
	r.span = wire.Selection{Metric: r.plan.Metric(), Match: r.plan.Machines.String(), From: max(from, 0), To: to}
	_, err := r.Archive.Readings(r.ctx, r.Asker, r.span, func(source *wire.SourceReadings) error {
		if source.Machine != r.machine {
			if r.inBatch >= batchSamples {
				if err := flush(r.batch); err != nil {
					return err
				}
				r.spare, r.batch, r.inBatch = append(r.spare, r.batch...), r.batch[:0], 0
			}
			r.machine, r.machineFrom = source.Machine, len(r.batch)
		}
		return r.add(source)
	})
	if err != nil {
		return r.excuseNoMatch(r.plan, err)
	}
	return flush(r.batch)
}

// add takes a source. One with very many readings comes in several calls, and only the first has its report.
func (r *reader) add(source *wire.SourceReadings) error {
	if r.total += source.Stored; r.total > r.limit {
		return wire.TooLargef("the range selector covers over %d readings: narrow it, or stream them from /v1/readings",
			r.limit)
	}
	r.inBatch += source.Stored + holeSamples*(1+source.GapCount+source.TailCount)
	if r.inBatch > r.paid {
		more := max(r.inBatch-r.paid, r.paid/4)
		if err := r.hold(r.held + more*sampleBytes); err != nil {
			return err
		}
		r.paid += more
	}
	if source.Stored+source.Missing > 0 {
		machine := reportedTerm(r.planned(), source.Machine, source.Term)
		r.current = r.seriesOf(
			r.plan.labelsOf(&r.builder, machine, map[string]string{catalog.MachineLabel: source.Machine}),
		)
		r.current.missing += source.Missing
		r.current.addHoles(holesOf(&source.Report), r.streamOf(machine), source.LimitsBroken, r.span.To)
		r.sieve = view.SieveOf(&source.Report)
		r.current.Samples = slices.Grow(r.current.Samples, int(source.Stored))
	}
	for _, run := range source.Runs {
		samples := r.current.Samples
		for i, t := range run.Times {
			if r.sieve.Stands(t) {
				samples = append(samples, promql.FPoint{T: t, F: run.Values[i]})
			}
		}
		r.current.Samples = samples
	}
	return nil
}

// seriesOf returns the history of an earlier term with the same labels, or else a new one.
func (r *reader) seriesOf(set labels.Labels) *history {
	for _, h := range r.batch[r.machineFrom:] {
		if labels.Equal(h.labels, set) {
			return h
		}
	}
	h := &history{}
	if n := len(r.spare); n > 0 {
		h, r.spare = r.spare[n-1], r.spare[:n-1]
	}
	h.Reset()
	h.labels, h.missing = set, 0
	r.batch = append(r.batch, h)
	return h
}

// streamOf returns a machine's stream of the metric, or nil. The machine may be nil.
func (r *reader) streamOf(machine *catalog.Machine) *catalog.Stream {
	if metric, known := r.planned().MetricID(r.span.Metric); known && machine != nil {
		if source, ok := machine.Source(metric); ok {
			return source.Stream
		}
	}
	return nil
}

// ofReadings applies a function to the windows of each series of a range selector.
func (e *evaluation) ofReadings(p *plan, w *windows) (v vector, _ error) {
	r := &reader{evaluation: e, plan: p, limit: maxReadings}
	err := r.read(w.ends, func(batch []*history) error {
		if err := e.reserve(len(v), len(batch), w.ends.Count); err != nil || len(batch) == 0 {
			return err
		}
		v = append(v, make(vector, len(batch))...)
		added, share := v[len(v)-len(batch):], float64(p.window)/float64(r.span.To-r.span.From)
		err := e.each(len(batch), w.visits(int(min(share, 1)*float64(r.inBatch))/len(batch)), func(i int) {
			added[i] = Series{Labels: batch[i].labels, Points: w.of(e.ctx, &batch[i].History)}
		})
		return cmp.Or(err, e.ctx.Err())
	})
	return v, err
}

// Stored is one series of a range selector.
type Stored struct {
	Labels   labels.Labels
	Readings []promql.FPoint
	// Missing is the most readings that can be absent.
	Missing int64
}

// Readings evaluates a request whose expression is a range selector, at its first instant. It returns the series
// in order, and when their window ends.
func (g *Engine) Readings(ctx context.Context, request Request) (_ []Stored, end int64, _ Notes, _ error) {
	c := g.begin(ctx, request).newCompiler()
	if err := c.interpret(); err != nil {
		return nil, 0, Notes{}, c.explain(err)
	}
	p := c.planRange(Unwrap(c.Expr).(*parser.MatrixSelector))
	if c.err != nil {
		return nil, 0, Notes{}, c.err
	}
	var all []Stored
	var err error
	ends := p.of(request.At)
	if !p.hasSeries() {
		all, err = c.storedStreams(p, ends)
		c.findTargets(&p.Selector) // the question has brought the inventory up to date
	}
	if p.hasSeries() {
		c.Notes = Notes{}
		c.basis.Reset()
		all, err = c.storedSeries(p, ends)
	}
	if err := cmp.Or(err, c.err); err != nil {
		return nil, 0, Notes{}, c.explain(err)
	}
	slices.SortStableFunc(all, func(a, b Stored) int { return labels.Compare(a.Labels, b.Labels) })
	c.Corrections = c.basis.Corrections()
	return all, ends.First, c.Notes, nil
}

func (e *evaluation) storedStreams(p *plan, ends Instants) (all []Stored, _ error) {
	r := &reader{evaluation: e, plan: p, limit: maxListed}
	err := r.read(ends, func(batch []*history) error {
		for _, h := range batch {
			all, h.Samples = append(all, Stored{h.labels, h.Samples, h.missing}), nil
		}
		r.paid = 0 // the readings are kept, so the next batch needs memory of its own
		return e.hold(e.held + int64(len(batch))*seriesBytes)
	})
	return all, err
}
