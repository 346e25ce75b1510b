package catalog

import (
	"cmp"
	"maps"
	"math/bits"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"unique"

	"github.com/lacuna-archive/lacuna/internal/placement"
)

// SliceSize is the most machines in a slice.
const SliceSize = placement.SliceSize

// Slice is some machines of one site, which live together on one shard. Snapshots share a *Slice
// until one of its machines changes, so the pointer can key a cache.
type Slice struct {
	ID       uint32
	Site     string
	Region   string // see SlicePlan
	Shard    int
	Machines []*Machine // sorted by name

	size         int64 // of the machines
	streamsOnce  sync.Once
	streams      int64 // of the machines
	patternsOnce sync.Once
	patternSet   patternSet
	weightOnce   sync.Once
	weight       int
	indexOnce    sync.Once
	index        []labelPostings // in the order of names
	metricsOnce  sync.Once
	metrics      []uint32
	targetsOnce  sync.Once
	targets      []Source
	byMetric     atomic.Pointer[[]metricEntry] // in the order of metrics

	corrected   correctedMachines
	late        lateIndex
	targetIndex targetIndex
	// counted is what [Catalog.Counted] last made of the slice, if that differs from it.
	counted atomic.Pointer[Slice]
}

// members is a set of indexes into Slice.Machines.
type members [SliceSize / 64]uint64

func firstMembers(n int) (m members) {
	for i := range m {
		m[i] = 1<<min(max(n-64*i, 0), 64) - 1
	}
	return m
}

func (m *members) add(i int)      { m[i/64] |= 1 << (i % 64) }
func (m *members) remove(i int)   { m[i/64] &^= 1 << (i % 64) }
func (m *members) has(i int) bool { return m[i/64]&(1<<(i%64)) != 0 }

func (m *members) subtract(other *members) {
	for i := range m {
		m[i] &^= other[i]
	}
}

func (m *members) count() (n int) {
	for _, word := range m {
		n += bits.OnesCount64(word)
	}
	return n
}

// first returns the least member of a set that is not empty.
func (m *members) first() int {
	word := slices.IndexFunc(m[:], func(word uint64) bool { return word != 0 })
	return 64*word + bits.TrailingZeros64(m[word])
}

// all yields the members in order.
func (m *members) all(yield func(int) bool) {
	for i, word := range m {
		for ; word != 0; word &= word - 1 {
			if !yield(64*i + bits.TrailingZeros64(word)) {
				return
			}
		}
	}
}

// among returns the rank that each member has in a set which has them all.
func (m *members) among(set *members) (ranks members) {
	if *set == firstMembers(set.count()) {
		return *m
	}
	rank := 0
	for i := range set.all {
		ranks[rank/64] |= m[i/64] >> (i % 64) & 1 << (rank % 64)
		rank++
	}
	return ranks
}

// posting is the machines of a slice that share one value of a label.
type posting struct {
	value   string
	members members
}

// postings returns the values of a label in the slice, the empty one included. It returns
// nothing if no machine has the label.
func (s *Slice) postings(label string) []posting {
	index := s.labelIndex()
	at, found := slices.BinarySearchFunc(index, label, func(l labelPostings, name string) int { return strings.Compare(l.name, name) })
	if !found {
		return nil
	}
	return index[at].postings
}

// labelPostings is a label that some machine of a slice has.
type labelPostings struct {
	name     string
	postings []posting
}

func (s *Slice) labelIndex() []labelPostings {
	s.indexOnce.Do(s.buildIndex)
	return s.index
}

// buildIndex has slices share the bytes of labels, which so stay in a core's cache.
func (s *Slice) buildIndex() {
	byName, place := map[string][]posting{}, map[Label]int{}
	for i, m := range s.Machines {
		for _, l := range m.Labels {
			at, ok := place[l]
			if !ok {
				at = len(byName[l.Name])
				place[l] = at
				byName[l.Name] = append(byName[l.Name], posting{value: unique.Make(l.Value).Value()})
			}
			byName[l.Name][at].members.add(i)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(byName)) {
		list, without := byName[name], firstMembers(len(s.Machines))
		for i := range list {
			without.subtract(&list[i].members)
		}
		if without != (members{}) {
			list = append(list, posting{members: without})
		}
		s.index = append(s.index, labelPostings{unique.Make(name).Value(), list})
	}
}

// Metrics returns, in order, the ids of the metrics that any of the slice's machines has.
func (s *Slice) Metrics() []uint32 {
	s.metricsOnce.Do(func() {
		seen := map[uint32]bool{}
		for _, m := range s.Machines {
			for i := range m.Streams {
				seen[m.Streams[i].Metric] = true
			}
		}
		s.metrics = slices.Sorted(maps.Keys(seen))
	})
	return s.metrics
}

// noSources stands for every metric that a slice lacks.
var noSources metricSources

// metricSources is a slice's sources of one metric.
type metricSources struct {
	members members
	sources []Source
	terms   bool // see Selected.Terms
	ends    ends
}

// Sources returns the slice's sources of the metric with that id, sorted by machine.
func (s *Slice) Sources(metric uint32) []Source { return s.metricSources(metric).sources }

// metricEntry repeats the metric of some sources, so that a search reads no others.
type metricEntry struct {
	metric  uint32
	sources *metricSources
}

func (s *Slice) metricSources(metric uint32) *metricSources {
	for {
		var known []metricEntry
		old := s.byMetric.Load()
		if old != nil {
			known = *old
		}
		at, found := slices.BinarySearchFunc(known, metric, func(e metricEntry, metric uint32) int { return cmp.Compare(e.metric, metric) })
		if found {
			return known[at].sources
		}
		if _, has := slices.BinarySearch(s.Metrics(), metric); !has {
			return &noSources
		}
		c := &metricSources{}
		for i, m := range s.Machines {
			if source, ok := m.Source(metric); ok {
				c.members.add(i)
				c.sources = append(c.sources, source)
				c.terms = c.terms || m.Term() > 1 || source.Resumes != 0
			}
		}
		shareStreams(c.sources)
		c.ends = endsOf(c.sources)
		if s.byMetric.CompareAndSwap(old, new(slices.Insert(slices.Clip(known), at, metricEntry{metric, c}))) {
			return c
		}
	}
}

// shareStreams gives sources that declare the same one stream. A wide question reads each, and would
// otherwise wait for memory once for every machine.
func shareStreams(sources []Source) {
	known := map[Stream]*Stream{}
	for i := range sources {
		s := &sources[i]
		s.Stream = cmp.Or(known[*s.Stream], s.Stream)
		known[*s.Stream] = s.Stream
	}
}
