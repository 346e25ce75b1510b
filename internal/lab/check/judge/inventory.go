package judge

import (
	"cmp"
	"maps"
	"math"
	"reflect"
	"slices"
	"sort"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/lab/check/record"
)

const (
	never   = time.Duration(math.MaxInt64)
	forever = int64(math.MaxInt64)
	// electionTime is the least that the inventory takes to replace a leader that has fallen silent.
	electionTime = 400 * time.Millisecond
)

// fate is what became of a fact or declaration, over all the times that it was sent.
type fate struct {
	first       *record.Event
	tries       int
	sent, acked time.Duration
	// accepted and refused are the earliest replies that said so.
	accepted, refused *record.Event
}

func (f *fate) note(e *record.Event, accepted, refused bool) {
	if f.first == nil {
		f.first, f.sent, f.acked = e, e.Begin, never
	}
	f.tries++
	f.sent = min(f.sent, e.Begin)
	if accepted && e.End < f.acked {
		f.accepted, f.acked = e, e.End
	}
	if refused && f.refused == nil {
		f.refused = e
	}
}

// stage is a machine as one declaration leaves it.
type stage struct {
	fate
	end     int64
	streams map[string]client.Stream
	// earliest is the first inventory version that may hold the stage, if it was accepted at the first try.
	earliest uint64
}

type machine struct {
	name   string
	labels map[string]string
	// stages are the declarations that were not refused, and rejected those that were.
	stages, rejected []*stage
	sources          map[string]*source
}

func (j *judge) readDeclarations() {
	sent := map[string][]*stage{}
	for _, e := range j.events {
		if e.Kind != record.Declare {
			continue
		}
		name := e.Declaration.Machines[0].Name
		i := slices.IndexFunc(sent[name], func(s *stage) bool { return reflect.DeepEqual(s.first.Declaration, e.Declaration) })
		if i < 0 {
			i, sent[name] = len(sent[name]), append(sent[name], &stage{})
		}
		sent[name][i].note(e, e.Status == 200, e.Decided() && e.Status != 200)
	}
	for _, name := range slices.Sorted(maps.Keys(sent)) {
		m := &machine{name: name, sources: map[string]*source{}}
		for _, s := range sent[name] {
			j.addStage(m, s)
		}
		if len(m.stages) > 0 {
			j.machines[name], j.ordered = m, append(j.ordered, m)
		}
	}
}

func (j *judge) addStage(m *machine, s *stage) {
	d := s.first.Declaration.Machines[0]
	s.end, s.streams = forever, map[string]client.Stream{}
	if n := len(m.stages); n > 0 {
		s.end, s.streams = m.stages[n-1].end, maps.Clone(m.stages[n-1].streams)
	}
	maps.Copy(s.streams, d.Streams)
	if d.End != nil {
		s.end = *d.End
	}
	switch {
	case !s.first.Declaration.Backdate:
		j.count(Inventory, "declarations that needed backdate", 1)
		if e := cmp.Or(s.accepted, s.refused); e != nil && e.Code != "backdated" {
			j.fail(Inventory, e, "%s starts in the past, and got %d %s instead of 409 backdated", m.name, e.Status, e.Code)
		}
	case s.refused != nil && (d.End == nil || s.accepted != nil || s.refused.Status != 409):
		j.fail(Inventory, s.refused, "a sound declaration of %s was refused: %s", m.name, s.refused.Error)
	case s.refused != nil:
		m.rejected = append(m.rejected, s)
	case len(m.stages) > 0:
		j.count(Inventory, "retirements and wider limits", 1)
		m.stages = append(m.stages, s)
	case d.Start != nil:
		j.count(Inventory, "machines", 1)
		m.stages, m.labels = []*stage{s}, map[string]string{"machine": d.Name, "site": d.Site}
		maps.Copy(m.labels, d.Labels)
		for metric, stream := range d.Streams {
			period := max(1, int64(stream.Period))
			m.sources[metric] = &source{machine: m, metric: metric, period: period, start: floor(*d.Start, period),
				hold: int64(stream.Hold)}
		}
	}
}

// version is the inventory version that a reply names, or 0.
func version(e *record.Event) uint64 {
	switch {
	case e.Status != 200 || e.Malformed != "" || e.Kind == record.Restored:
		return 0
	case e.Answer != nil:
		return e.Answer.Inventory
	case e.Readings != nil:
		return e.Readings.Inventory
	case e.Listing != nil:
		return e.Listing.Inventory
	}
	return e.Version
}

// possible returns the first and last stage in which reply e may find the machine. Stage -1 is undeclared.
func (m *machine) possible(e *record.Event) (first, last int) {
	first, last = -1, -1
	named := version(e)
	for i, s := range m.stages {
		known := s.accepted != nil && named != 0
		switch {
		case s.acked < e.Begin, known && named >= s.accepted.Version:
			first, last = i, i
		case known && s.tries == 1 && named < s.earliest: // Only a first try tells which version made the change.
		case s.sent < e.End:
			last = i
		}
	}
	return first, last
}

// dateStages finds the earliest version of each stage. That is the one in its reply, unless a version
// before it, and after all that were seen when it was sent, is in the reply to no declaration. A leader
// may have committed that one and fallen, so that the node which was asked declared the stage again.
// A declaration that took as long as an election may even be in a version that another was told: they
// were committed together, and the other was asked again sooner.
func (j *judge) dateStages() {
	seen, acked := map[uint64]time.Duration{}, map[uint64]bool{}
	oldest := uint64(math.MaxUint64)
	for _, e := range j.events {
		if v := version(e); v != 0 {
			seen[v], acked[v], oldest = min(e.End, cmp.Or(seen[v], never)), acked[v] || e.Kind == record.Declare, min(oldest, v)
		}
	}
	for _, m := range j.ordered {
		for _, s := range m.stages {
			if s.accepted == nil {
				continue
			}
			s.earliest = s.accepted.Version
			for v := s.earliest; v >= oldest && cmp.Or(seen[v], never) > s.sent; v-- {
				if !acked[v] || s.acked-s.sent >= electionTime {
					s.earliest = v
				}
			}
		}
	}
}

// checkVersions checks that every request sees the versions acknowledged before it.
func (j *judge) checkVersions() {
	var acks []*record.Event
	for _, e := range j.events {
		if answered(e, record.Declare) {
			acks = append(acks, e)
		}
	}
	slices.SortFunc(acks, func(a, b *record.Event) int { return cmp.Compare(a.End, b.End) })
	newest := slices.Clone(acks)
	for i := 1; i < len(newest); i++ {
		if newest[i].Version < newest[i-1].Version {
			newest[i] = newest[i-1]
		}
	}
	for _, e := range j.events {
		i := sort.Search(len(acks), func(i int) bool { return acks[i].End >= e.Begin })
		if i == 0 || version(e) == 0 {
			continue
		}
		j.count(Inventory, "versions in replies", 1)
		if ack := newest[i-1]; version(e) < ack.Version {
			j.fail(Inventory, e, "names version %d, after line %d was told %d", version(e), ack.Line, ack.Version)
		}
	}
}

// matching returns the machines that a question's matchers select, by name.
func (j *judge) matching(e *record.Event) []*machine {
	matchers, err := parser.NewParser(parser.Options{}).ParseMetricSelector(e.Query.Match)
	if err != nil {
		j.fail(Form, e, "the record's matchers cannot be read: %v", err)
		return nil
	}
	var found []*machine
	for _, m := range j.ordered {
		if !slices.ContainsFunc(matchers, func(want *labels.Matcher) bool { return !want.Matches(m.labels[want.Name]) }) {
			found = append(found, m)
		}
	}
	return found
}

func (j *judge) checkNoMatch(e *record.Event) {
	j.count(Inventory, "replies of no_match", 1)
	for _, m := range j.matching(e) {
		if first, _ := m.possible(e); first >= 0 {
			j.fail(Inventory, e, "no_match, after line %d declared %s", m.stages[0].accepted.Line, m.name)
		}
	}
}

func (j *judge) checkListing(e *record.Event) {
	j.count(Inventory, "listings", 1)
	listed := map[string]client.Machine{}
	for _, m := range e.Listing.Machines {
		listed[m.Name] = m
	}
	for _, m := range j.matching(e) {
		first, last := m.possible(e)
		got, there := listed[m.name]
		delete(listed, m.name)
		if !there && first < 0 {
			continue
		}
		if !there || !slices.ContainsFunc(m.stages[max(first, 0):last+1], func(s *stage) bool { return s.describes(got) }) {
			j.fail(Inventory, e, "%s is not listed as it was declared", m.name)
		}
	}
	for name := range listed {
		j.fail(Inventory, e, "%s is listed, but no declaration of it was accepted", name)
	}
}

func (s *stage) describes(m client.Machine) bool {
	return (m.End == nil) == (s.end == forever) && maps.EqualFunc(m.Streams, s.streams, func(a, b client.Stream) bool {
		return a.Period == b.Period && a.Hold == b.Hold && limitsOf(a) == limitsOf(b)
	})
}

// limits are the least and greatest value that a source may take.
type limits struct{ lo, hi float64 }

func limitsOf(s client.Stream) limits {
	l := limits{math.Inf(-1), math.Inf(1)}
	if s.Min != nil {
		l.lo = float64(*s.Min)
	}
	if s.Max != nil {
		l.hi = float64(*s.Max)
	}
	return l
}

func floor(t, period int64) int64 { return t - t%period }

func ceil(t, period int64) int64 {
	if t == forever {
		return t
	}
	return floor(t+period-1, period)
}
