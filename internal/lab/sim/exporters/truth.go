package exporters

import (
	"math"
	"slices"

	prom "github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
	"github.com/prometheus/prometheus/tsdb/chunks"
)

var upShape = shape{metric: "up", kind: up}

// shape returns the shape of a target's series number i. The one after its exporter's is "up".
func (t *Target) shape(i int) *shape {
	if i == len(t.shapes) {
		return &upShape
	}
	return &t.shapes[i]
}

// labels returns the labels of a target's series number i, as Lacuna answers them.
func (t *Target) labels(i int) labels.Labels {
	s := t.shape(i)
	pairs := []string{prom.MetricNameLabel, s.metric, "site", t.Site, "machine", t.Machine, "job", t.Job, "instance", t.Instance}
	for _, l := range s.labels {
		if l.Name == "machine" {
			l.Name = "exported_machine"
		}
		pairs = append(pairs, l.Name, l.Value)
	}
	return labels.FromStrings(pairs...)
}

// track gives the samples that Prometheus's storage would hold of a series.
type track struct {
	player
	present bool
	last    int64 // the time of the moment before
}

func (t *Target) track(i int) track {
	if i == len(t.shapes) {
		return track{player: player{shape: &upShape}}
	}
	return track{player: t.play(i)}
}

// sample returns the sample of the next moment, if there is one. A series ends with a stale marker when it leaves
// a scrape, and when a hole begins, which is one hold after the last scrape's slot began.
func (t *track) sample(m *moment) (at int64, v float64, stored bool) {
	at, v = m.at, t.next(m)
	if m.fate == lost || m.fate == failed && t.kind != up {
		at, v = t.last/period*period+Hold, math.NaN()
	}
	was := t.present
	t.present, t.last = !math.IsNaN(v), m.at
	if !t.present {
		return at, math.Float64frombits(value.StaleNaN), was
	}
	return at, v, true
}

// Select returns the series that match, whether or not they have samples.
func (w *World) Select(matchers ...*labels.Matcher) (found []storage.Series) {
	for _, t := range w.Targets {
		for i := range len(t.shapes) + 1 {
			if slices.ContainsFunc(matchers, func(m *labels.Matcher) bool { return m.Name == prom.MetricNameLabel && !m.Matches(t.shape(i).metric) }) {
				continue
			}
			own := t.labels(i)
			if slices.ContainsFunc(matchers, func(m *labels.Matcher) bool { return !m.Matches(own.Get(m.Name)) }) {
				continue
			}
			found = append(found, &storage.SeriesEntry{Lset: own, SampleIteratorFn: func(chunkenc.Iterator) chunkenc.Iterator {
				return storage.NewListSeriesIterator(t.history(i))
			}})
		}
	}
	return found
}

// Querier makes the world a [storage.Queryable] for expressions.
func (w *World) Querier(_, _ int64) (storage.Querier, error) {
	return &storage.MockQuerier{SelectMockFunction: func(_ bool, _ *storage.SelectHints, matchers ...*labels.Matcher) storage.SeriesSet {
		return &seriesSet{SeriesSet: storage.EmptySeriesSet(), left: w.Select(matchers...)}
	}}, nil
}

type seriesSet struct {
	storage.SeriesSet // an empty one, for its Err and Warnings
	left              []storage.Series
	current           storage.Series
}

func (s *seriesSet) At() storage.Series { return s.current }

func (s *seriesSet) Next() bool {
	if len(s.left) == 0 {
		return false
	}
	s.current, s.left = s.left[0], s.left[1:]
	return true
}

// history plays a target's series number i from its beginning.
func (t *Target) history(i int) history {
	all, track := make(history, 0, len(t.moments)), t.track(i)
	for k := range t.moments {
		at, v, stored := track.sample(&t.moments[k])
		if stored {
			all = append(all, sample{at: at, value: v})
		}
	}
	return all
}

// history is a [storage.Samples].
type history []sample

func (h history) Get(i int) chunks.Sample { return &h[i] }
func (h history) Len() int                { return len(h) }

type sample struct {
	chunks.Sample // nil, since nothing asks a float for its histogram
	at            int64
	value         float64
}

func (s *sample) T() int64                 { return s.at }
func (s *sample) ST() int64                { return 0 }
func (s *sample) F() float64               { return s.value }
func (s *sample) Type() chunkenc.ValueType { return chunkenc.ValFloat }
