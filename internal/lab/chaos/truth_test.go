package chaos

import (
	"hash/fnv"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/model"
)

const (
	// step is how long a true value stands. Every period divides it, and every producer reads in its first slot. So a
	// machine's level is known without a look at any term, hold or reading.
	step = int64(10 * client.Second)

	jobs, queue = "running_jobs", "queue_length"
	// heldJobs is the only series of an agent's second exporter, and a relay's second sum.
	heldJobs = "held_jobs"
	// True values lie from 1 to 60, within limits of 0 and 64. Only a wrong clock's readings have falseValue.
	falseValue = 63.5
)

func now() int64 { return time.Now().UnixMilli() }

func stepOf(t int64) model.Span {
	return model.Span{From: model.Floor(t, step), To: model.Floor(t, step) + step}
}

func from(t int64) model.Span { return model.Span{From: t, To: model.MaxTime} }

func touch(a, b model.Span) bool { return a.From < b.To && b.From < a.To }

// machine is what really happens on one, and what the archive may therefore say of it.
type machine struct {
	name, site string
	life       model.Span
	// off lists the times in which it was retired.
	off []*model.Span
	// changes lists when terms may have begun.
	changes []model.Span
	// termsSeen is how many were last listed.
	termsSeen int
	// clone, if set, is another machine that has run under its name.
	clone *machine
	// renamed is set once a restore has given a part of its life another name, lostTerm once an archive may have lost a term
	// of it, and stoodIn once that has a stand-in.
	renamed, lostTerm, stoodIn bool
	// dropped is set once a restore into this cluster has been told to drop its false readings.
	dropped bool
	// replaced is set once an import has replaced some of its readings. Plain ones may then be refused.
	replaced bool
	// known is set once the archive must have heard of it. Until then, totals may leave it out.
	known   bool
	sources []*source
	// labellings is the history of its labels, in order.
	labellings []*labelling
	// hasZone is set if a relay passes that label on from its targets.
	hasZone bool
	// planned is when the last term begins that was declared ahead of its time.
	planned int64
	// reselections lists when its target's metrics changed. cedesQueue is set once that has answered for its queue.
	reselections []reselection
	cedesQueue   bool
}

// source is a stream or the target of a machine, in all its terms.
type source struct {
	machine *machine
	metric  string
	seed    uint64
	// parts is how many values it can take between two whole numbers.
	parts uint64
	// begun is when a target was first scraped, or MaxTime.
	begun atomic.Int64
	// added is the earliest time that it may get readings of, if it was added to a machine that ran.
	added int64
	// genuine has the metrics of the stored scrapes that have been found true.
	genuine map[scrapeKey][]string

	mu    sync.Mutex
	taken []int64
	moods []mood
	// shown holds the readings that the archive has returned, and so must keep.
	shown   map[int64]bool
	excuses []*excuse
	// voids has those that stand, in the order in which they were made.
	voids []*void
}

// leeway is what an excuse allows. Each allows all that those before it do.
type leeway int

const (
	// vague time may be a hole, but its readings must be stored.
	vague leeway = iota
	// lost time may lack its readings.
	lost
	// unclear time has no one truth, as the slot in which a machine starts.
	unclear
)

// excuse is why some time of a source need not be complete, even after healing.
type excuse struct {
	model.Span
	leeway leeway
	reason string
}

func (f *federation) newMachine(name, site string, parts uint64, metrics ...string) *machine {
	m := &machine{name: name, site: site, life: from(model.Floor(now(), step))}
	for _, metric := range metrics {
		seed := fnv.New64a()
		_, _ = seed.Write([]byte(name + metric)) // cannot fail
		s := &source{machine: m, metric: metric, seed: seed.Sum64(), parts: parts, shown: map[int64]bool{}}
		if metric == slots || metric == heldJobs {
			s.genuine = map[scrapeKey][]string{}
			s.begun.Store(model.MaxTime)
		}
		m.sources = append(m.sources, s)
	}
	if m.relabel("site", site); len(metrics) == 1 { // a producer gives the others theirs
		m.relabel("rack", "")
	}
	f.machines, f.byName[name] = append(f.machines, m), m
	return m
}

// sourceOf finds a source by the archive's name for its machine, which may be a spare one.
func (f *federation) sourceOf(name, metric string) *source {
	own, _, _ := strings.Cut(name, "@")
	if m := f.byName[own]; m != nil {
		return m.source(metric)
	}
	return nil
}

func (m *machine) source(metric string) *source {
	if i := slices.IndexFunc(m.sources, func(s *source) bool { return s.metric == metric }); i >= 0 {
		return m.sources[i]
	}
	return nil
}

func (m *machine) hasTwoNames() bool { return m.clone != nil || m.renamed || m.stoodIn }

func (m *machine) runsAt(t int64) bool {
	return touch(m.life, stepOf(t)) && !slices.ContainsFunc(m.off, func(off *model.Span) bool { return touch(*off, stepOf(t)) })
}

func (s *source) String() string { return s.metric + " of " + s.machine.name }

// stream returns the archive's name for the sources of a metric.
func stream(metric string) string {
	if metric == slots {
		return nodeTarget
	}
	return metric
}

// listedAs returns its name among its machine's streams.
func (s *source) listedAs() string {
	if s.metric == heldJobs && s.machine.site != sites["r1"] {
		return client.TargetPrefix + "batch"
	}
	return stream(s.metric)
}

func (s *source) hasBegun() bool { return s.begun.Load() < model.MaxTime }

func (s *source) start() int64 { return max(s.machine.life.From, s.begun.Load()) }

// isClear tells whether some time has one truth, of which the archive must know.
func (s *source) isClear(span model.Span) bool {
	return !s.excused(unclear, span) && (s.machine.known || !touch(s.machine.life, span))
}

// strand is a stream, or one series that a target may give.
type strand struct {
	*source
	series int
	// while has names and values of labels. It counts only in the time in which it has those.
	while [][2]string
}

func (s *source) strands() (all []strand) {
	if s.metric != slots && s.hasBegun() {
		return []strand{{source: s}}
	}
	for i := 0; i < len(slotLabels) && s.hasBegun(); i++ {
		all = append(all, strand{source: s, series: i})
	}
	return all
}

func (s strand) label(name string) string {
	for _, pair := range s.while {
		if pair[0] == name {
			return pair[1]
		}
	}
	switch {
	case name == "site" || name == "rack" || name == "zone" && s.hasZone():
		return s.machine.valuesEver(name)[0]
	case name == "machine":
		return s.machine.name
	case s.metric == slots:
		return slotLabels[s.series][strings.TrimPrefix(name, "exported_")]
	}
	return ""
}

// appendAt adds its true value, if it has one at that time.
func (s strand) appendAt(values []float64, t int64) []float64 {
	switch void := s.voidAt(t); {
	case t < s.start() || !s.machine.runsAt(t) || void != nil && void.value == 0:
		return values
	case void != nil:
		return append(values, void.value)
	case s.metric != slots:
		return append(values, s.valueAt(t))
	}
	return slices.DeleteFunc(append(values, s.slotsAt(t)[s.series]), math.IsNaN)
}

func (s *source) valueAt(t int64) float64 {
	drawn := rand.NewPCG(s.seed, uint64(t/step)).Uint64()
	return float64(s.parts+drawn%(59*s.parts)) / float64(s.parts)
}

// take is a producer's reading. Producers call it from their own goroutines.
func (s *source) take(t int64) float64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.taken = append(s.taken, t)
	return s.valueAt(t)
}

// takenSoFar is in the order of time.
func (s *source) takenSoFar() []int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Sorted(slices.Values(s.taken))
}

// excuse covers the steps that a span touches.
func (s *source) excuse(l leeway, reason string, span model.Span) {
	span.From = model.Floor(span.From, step)
	if span.To != model.MaxTime {
		span.To = model.Ceil(span.To, step)
	}
	s.excuses = append(s.excuses, &excuse{span, l, reason})
}

func (m *machine) excuse(l leeway, reason string, span model.Span) {
	for _, s := range m.sources {
		s.excuse(l, reason, span)
	}
}

// endExcuse ends the endless excuses with a reason.
func (m *machine) endExcuse(reason string, at int64) {
	for _, s := range m.sources {
		for _, e := range s.excuses {
			if e.reason == reason && e.To == model.MaxTime {
				e.To = model.Ceil(at, step)
			}
		}
	}
}

func (s *source) dropExcuses(reason string) {
	s.excuses = slices.DeleteFunc(s.excuses, func(e *excuse) bool { return e.reason == reason })
}

// isAmong tells whether a reading is among those shown. One of two twins' is enough.
func isAmong(shown map[int64]bool, t int64) bool {
	return shown[t] || shown[t-twinLag] || shown[t+twinLag]
}

// loseUnshown excuses the readings of a span that some archive has not shown.
func (s *source) loseUnshown(reason string, shown map[int64]bool, span model.Span) {
	for _, t := range s.takenSoFar() {
		if span.From <= t && t < span.To && !isAmong(shown, t) {
			s.excuse(lost, reason, stepOf(t))
		}
	}
}

func (s *source) excused(least leeway, span model.Span) bool {
	return slices.ContainsFunc(s.excuses, func(e *excuse) bool { return e.leeway >= least && touch(e.Span, span) })
}

func (s *source) excusedAs(reason string, span model.Span) bool {
	return slices.ContainsFunc(s.excuses, func(e *excuse) bool { return e.reason == reason && touch(e.Span, span) })
}
