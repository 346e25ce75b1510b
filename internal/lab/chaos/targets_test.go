package chaos

import (
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"math"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/model"
)

const (
	// slots is the metric whose series come and go. It also names the source that is its machine's nodeTarget.
	slots      = "slots"
	nodeTarget = client.TargetPrefix + "node"
	// debris is the metric of a flood.
	debris = "debris"
	// Sound scrapes often reach these limits.
	mostSlots, slotsInAll, slotsAtOnce = 60, 100, 5
	belowLimits, aboveLimits           = -7, 5 * slotsInAll
)

// slotLabels has those of every series. The guests, which come after the first four, take turns by the minute.
var slotLabels = []map[string]string{
	{"account": "atlas", "partition": "long"}, {"account": "atlas", "partition": "short"},
	{"account": "cms", "partition": "long"}, {"account": "lhcb"},
	{"account": "guest0", "partition": "short"}, {"account": "guest1", "partition": "short"}, {"account": "guest2", "partition": "long"},
	{"account": "guest3", "partition": "test"}, {"account": "guest4", "partition": "short", "site": "elsewhere"},
}

// mood is how an exporter misbehaves for some steps.
type mood struct {
	model.Span
	kind string
}

func breaksLimit(kind string) bool { return kind == "above" || kind == "below" || kind == "many" }

func (s *source) everBreaksLimit() bool {
	return slices.ContainsFunc(s.moods, func(m mood) bool { return breaksLimit(m.kind) })
}

func (s *source) moodAt(t int64) string {
	s.mu.Lock()
	defer s.mu.Unlock()
	if i := slices.IndexFunc(s.moods, func(m mood) bool { return touch(m.Span, stepOf(t)) }); i >= 0 {
		return s.moods[i].kind
	}
	return ""
}

// setMood begins one with the next step. A flood lasts for only that.
func (f *federation) setMood(m *machine, kind string, length time.Duration) {
	s, span := m.source(slots), stepOf(now()+step)
	if kind != "flood" {
		span.To = span.From + length.Milliseconds()
	}
	switch {
	case kind == "fails" && m.site == sites["r1"]:
		m.excuse(lost, "the scrape fails", span)
	case kind == "fails":
		s.excuse(lost, "the scrape fails", span)
	}
	f.correcting = f.correcting || breaksLimit(kind)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.moods = append(s.moods, mood{span, kind})
}

func (s *source) endMoods() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for i := range s.moods {
		s.moods[i].To = min(s.moods[i].To, stepOf(now()).To)
	}
	s.moods = slices.DeleteFunc(s.moods, mood.Empty)
}

// slotsAt returns the true value of each of slotLabels, or NaN for one that is absent.
func (s *source) slotsAt(t int64) []float64 {
	const regular = slotsAtOnce - 1
	kind, guest := s.moodAt(t), regular+int(t/step/6)%(len(slotLabels)-regular)
	var present []int
	for i := range slotLabels {
		stays := rand.NewPCG(s.seed+uint64(i), uint64(t/step/int64(1+i%regular))).Uint64()%3 > 0
		if stays && (i < regular || i == guest) && kind != "empty" || kind == "many" {
			present = append(present, i)
		}
	}
	values, random := slices.Repeat([]float64{math.NaN()}, len(slotLabels)), rand.New(rand.NewPCG(s.seed, uint64(t/step)))
	for _, i := range present {
		most := min(mostSlots, slotsInAll/len(present))
		values[i] = float64(min(max(random.IntN(200*most)-25*most, 0), 100*most)) / 100
	}
	if beyond, breaks := map[string]float64{"above": aboveLimits, "below": belowLimits}[kind]; breaks {
		values[0] = beyond
	}
	return values
}

// exposed returns what a machine's exporter gives at some time. That has the machine's queue too.
func (s *source) exposed(t int64) []client.Sample {
	kind := s.moodAt(t)
	var samples []client.Sample
	for i, v := range s.slotsAt(t) {
		if !math.IsNaN(v) {
			samples = append(samples, client.Sample{Metric: slots, Labels: slotLabels[i], Value: client.Float(v)})
		}
	}
	if unknown, hides := map[string]float64{"nan": math.NaN(), "inf": math.Inf(1)}[kind]; hides && len(samples) > 0 {
		samples[int(t/step)%len(samples)].Value = client.Float(unknown)
	}
	for i := 0; kind == "flood" && i <= client.DefaultQuota; i++ {
		samples = append(samples, client.Sample{Metric: debris, Labels: map[string]string{"id": fmt.Sprint(i)}, Value: client.Float(i % 7)})
	}
	return append(samples,
		client.Sample{Metric: "slots_info", Labels: map[string]string{"version": fmt.Sprint(t / step / 12)}, Value: 1},
		client.Sample{Metric: queue, Value: client.Float(s.machine.source(queue).valueAt(t))})
}

// expose is the first exporter that an agent scrapes.
func (s *source) expose() (*http.Response, error) {
	if s.moodAt(now()) == "fails" {
		return nil, io.ErrUnexpectedEOF
	}
	s.take(now())
	var text strings.Builder
	for _, sample := range s.exposed(now()) {
		text.WriteString(sample.Metric + "{")
		for name, value := range sample.Labels {
			fmt.Fprintf(&text, "%s=%q,", name, value)
		}
		fmt.Fprintln(&text, "}", float64(sample.Value))
	}
	return exposition(text.String()), nil
}

func exposition(text string) *http.Response {
	return &http.Response{
		StatusCode: http.StatusOK, Header: http.Header{"Content-Type": {"text/plain; version=0.0.4"}},
		Body: io.NopCloser(strings.NewReader(text)),
	}
}

var (
	narrowSlots = fmt.Sprintf(`slots{job="node"},min=0,max=%d,total_max=%d,max_series=%d`, mostSlots, slotsInAll, slotsAtOnce)
	// selections are the values of --series, beside that of floods. With "queue", the series take the place of that stream.
	selections = map[string][]string{
		"narrow":  {narrowSlots},
		"wide":    {`slots{job="node"},min=0,total_max=1000`},
		"pattern": {narrowSlots, `{__name__=~"slots.*",job="node"}`},
		"both":    {narrowSlots, queue + `{job="node"},min=0,max=64,max_series=1`},
		"queue":   {narrowSlots, queue + `{job="node"},min=0,max=64,max_series=1`},
	}
)

// seriesFlags returns those of its selection, and the given ones for as long as its queue is a stream.
func (p *feeder) seriesFlags(ofQueue ...string) (flags []string) {
	for _, selector := range selections[p.selection] {
		flags = append(flags, "--series", selector)
	}
	if p.selection != "" {
		flags = append(flags, "--series", debris+`{job="node"}`)
	}
	if p.selection != "" && p.isAgent() {
		flags = append(flags, "--scrape", "node=http://127.0.0.1:9100")
	}
	if flags = append(flags, p.secondFlags()...); p.selection == "queue" {
		return flags
	}
	return append(flags, ofQueue...)
}

const (
	undeclared = "the archive may not know of the target"
	reselected = "its term may have another selection"
)

// reselect restarts it with another selection.
func (f *federation) reselect(p *feeder, selection string) {
	before := p.selection
	if before == selection || p.machines != nil && (p.kill == nil || p.machines[0].clone != nil) {
		return
	}
	f.stop(p)
	p.selection = selection
	onlyLimits := slices.Contains([]string{"narrow wide", "wide narrow"}, before+" "+selection)
	for _, m := range p.machines {
		m.changes, f.correcting = append(m.changes, from(now())), true
		if !onlyLimits {
			at := min(p.handedOver(), p.awaited(), m.undeclaredSince())
			if s := m.source(slots); s.added == 0 {
				s.added = at
			}
			m.reselections = append(m.reselections, reselection{at, before == "queue" || selection == "queue"})
			m.excuseReselections(at)
		}
	}
	if p.machines != nil {
		f.start(p)
	}
}

// retireQueue ends that stream once its feeder has given it up. The series count from the next term on.
func (f *federation) retireQueue(m *machine) {
	for _, p := range f.feeders {
		if p.selection == "queue" && slices.Contains(p.machines, m) {
			m.source(queue).excuse(vague, reselected, from(now()))
			m.changes = append(m.changes, from(now()))
			f.operate("machines", "retire", m.name, "--metric", queue, "--yes")
		}
	}
}

// blockTerms plans the end of the queue's stream, which its feeder has yet to give up. No term can begin before that.
func (f *federation) blockTerms(m *machine, lead time.Duration) {
	p := f.feeder(m.name)
	if m.planned > now() || p.kill == nil || p.selection != "narrow" && p.selection != "wide" || f.isMistaken(m.sources...) {
		return
	}
	m.planned = model.Floor(now()+lead.Milliseconds(), step)
	f.operate("machines", "retire", m.name, "--metric", queue, fmt.Sprint("--at=", m.planned), "--yes")
	f.reselect(p, "queue")
}

// finishHandovers retires the streams that only a lost spool knew to be given up.
func (f *federation) finishHandovers() {
	for _, name := range slices.Sorted(maps.Keys(f.feeders)) {
		p := f.feeders[name]
		if p.selection != "queue" || !p.replaced || p.kill == nil {
			continue
		}
		var listing client.Listing
		f.must(json.Unmarshal([]byte(f.operate("machines", "--format=json")), &listing))
		for _, term := range listing.Machines {
			if s, has := term.Streams[queue]; has && s.End == nil && term.End == nil && slices.Contains(p.machines, f.byName[term.Name]) {
				f.retireQueue(f.byName[term.Name])
			}
		}
	}
}

// undeclaredSince returns its start or its return, if the archive may not have heard of that. The term that it then gets has
// the latest selection.
func (m *machine) undeclaredSince() int64 {
	switch {
	case !m.known:
		return m.life.From
	case m.source(jobs).excusedAs(reviving, stepOf(now())):
		return m.off[len(m.off)-1].To
	}
	return model.MaxTime
}

// reselection is a change of what a machine's target may give.
type reselection struct {
	// It applies to all that is taken after it was made, and perhaps from the time at on.
	at int64
	// handsOver says that the queue goes from a stream to a series, or back.
	handsOver bool
}

// excuseReselections allows, from some time on, for readings that come before their term. They must count all the same.
func (m *machine) excuseReselections(since int64) {
	for _, r := range m.reselections {
		if r.at >= since {
			m.source(slots).excuse(vague, reselected, from(r.at))
		}
		if r.at >= since && r.handsOver {
			m.source(queue).excuse(vague, reselected, from(r.at))
		}
	}
}

// beginTargets notes which sources a start brings to life.
func (f *federation) beginTargets(p *feeder) {
	for _, m := range p.machines {
		m.cedesQueue = m.cedesQueue || p.selection == "queue"
		for metric, isRead := range map[string]bool{slots: p.selection != "", heldJobs: p.hasSecond} {
			if s := m.source(metric); isRead && !s.hasBegun() {
				s.begun.Store(model.Floor(now(), step))
				s.excuse(unclear, "the target starts", model.Span{From: p.awaited(), To: now() + 2*step})
				s.doubtStart()
			}
		}
	}
}

// doubtStart lets the archive lack a source that has begun after its machine, until it must have heard of that.
func (s *source) doubtStart() {
	if !s.hasBegun() || s.added == 0 {
		return
	}
	begun := s.begun.Load()
	if s.machine.site == sites["r1"] {
		begun = min(begun, s.added)
	}
	s.excuse(unclear, undeclared, from(begun))
}

// forgetStart excuses a target of which only a lost spool knew.
func (s *source) forgetStart(p *feeder) {
	if p.spoolMade >= s.begun.Load() && s.excusedAs(undeclared, model.Always) {
		s.excuse(unclear, forgotten, from(s.begun.Load()))
	}
}

// targets returns those that have begun.
func (f *federation) targets() (all []*source) {
	for _, m := range f.machines {
		if s := m.source(slots); s != nil && s.hasBegun() {
			all = append(all, s)
		}
	}
	return all
}

// metrics returns those that are worth asking about.
func (f *federation) metrics() []string {
	metrics := []string{jobs, queue}
	for _, metric := range []string{slots, heldJobs} {
		if slices.ContainsFunc(f.machines, func(m *machine) bool { return m.source(metric) != nil && m.source(metric).hasBegun() }) {
			metrics = append(metrics, metric)
		}
	}
	return metrics
}

// raiseQuotas lets in the floods that wait, as their refusals say to. It may be too early for that.
func (f *federation) raiseQuotas() {
	for _, s := range f.targets() {
		if slices.ContainsFunc(s.moods, func(m mood) bool { return m.kind == "flood" && !s.isShown(m.From) }) {
			_, _ = f.command(healWithin, "machines", "quota", "--match", fmt.Sprintf(`{machine=~"%s(@.*)?"}`, s.machine.name),
				"--target=node", "--samples=30000")
		}
	}
}
