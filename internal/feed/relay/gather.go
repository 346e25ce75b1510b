package relay

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/prometheus/prompb"
	"github.com/zeebo/xxh3"

	"github.com/lacuna-archive/lacuna/internal/feed/selection"
	"github.com/lacuna-archive/lacuna/model/scrape"
)

// A sender spreads a scrape over its requests. The relay gathers the samples by exporter and time (this file), gives
// each to the target whose up it fits (attribute.go), and stores the scrapes that are whole (assemble.go). Meanwhile the
// requests themselves are durable (parcels.go). See journal/gathering-scrapes.md.

// instanceKey names an exporter, as the senders at one address have it. Only one without an instance has a machine.
type instanceKey struct{ address, job, instance, machine string }

// exporterOf returns the key of a series' exporter.
func (r *Relay) exporterOf(address string, series labelSet) instanceKey {
	k := instanceKey{address, series.get("job"), series.get("instance"), ""}
	if k.instance == "" {
		k.machine = series.get(r.MachineLabel)
	}
	return k
}

func (k instanceKey) labels() map[string]string {
	return map[string]string{"job": k.job, "instance": k.instance}
}

func (k instanceKey) anywhere() instanceKey { return instanceKey{"", k.job, k.instance, k.machine} }

// instance is all that is known of an exporter's series and recent scrapes.
type instance struct {
	instanceKey
	members map[scrape.Series]*member
	views   []*view
	// superseded has the latest identities that others have followed.
	superseded []string
	// senderOf names a sender for each identity that has come on one connection with another. It is only replaced.
	senderOf map[string]string
	// generation changes with the set of views.
	generation int32
	// open is by time.
	open []*gathering
	// newest is the time of its latest sample, and closedTo that of the latest scrape which is done with.
	newest, closedTo int64
	// size is how many samples its latest whole scrape had, and wholeTo the time of that. A start takes closedTo for it.
	size    int
	wholeTo int64
	standing
	// born and heard are when it first and last came, by the relay's clock.
	born, heard int64
	// unscraped has a rule for each metric whose samples belong to no scrape.
	unscraped map[string]*Rule
	// knownChanged says that a member's history has a run that is not stored.
	knownChanged bool
}

// member is a series of an instance. It has all its labels but the job and the instance.
type member struct {
	series scrape.Series
	// names are the metrics as which it is stored. It has none if it is not selected.
	names []string
	// sums are those in which it has a part.
	sums []key
	// fit is the view whose labels it has, as of a generation of the instance. view is that of its latest whole scrape.
	fit, view  *view
	generation int32
	// heard is when it last came, by the relay's clock.
	heard int64
	// history is kept only under --whole-after.
	history history
	// value is its value in the scrape that is being looked at, if stamp is that look's.
	value float64
	stamp int64
	// layout is the one that it was last put in.
	layout *layout
	// scraped says that it has come with an up, and resumed that it may have, before a restart.
	scraped, resumed bool
	// isLookalike says that it stands for a series which is named like a report.
	isLookalike bool
	// sign is set if it is among the series by which its exporter tells of failed collectors.
	sign *sign
	// hasOwnTimes says that it has joined a scrape of another time. passedOver counts the whole scrapes that have since done without it.
	hasOwnTimes bool
	passedOver  uint8
}

// gathering is what has come of an instance for one time, and is not done with.
type gathering struct {
	of             *instance
	time, interval int64
	samples        []gathered
	reports        []reported
	// By the relay's clock: when it began, when it last grew, when its sender was seen to have gone on, and when to look again.
	opened, arrived, passed, wake int64
	// stuck says that it has had its time, and is not whole. evicted says that it is to make room.
	stuck, evicted, closed bool
	// isJudged says that it had settled by the last look, so that the sums know of any failed collector.
	isJudged bool
	// lackedOutlet says that one of its views had none at the last look.
	lackedOutlet bool
	// between has the replicas that have consecutive scrapes on both sides of it.
	between []int64
	// The sums may lack parts of one that isResumed after a restart, or that wasUndone by a failed transaction.
	isResumed, wasUndone bool
	// hasLooseParts says that it has some of no known target, and hasLooseSeries that selected ones have yet to be given to one.
	hasLooseParts, hasLooseSeries bool
	// told has the views of which the sums know that their scrapes are whole.
	told []*view
	// dueFor has the streams that are known to reach back to it.
	dueFor []*Rule
	// parcels are the requests that brought it. fresh is how many samples it has had since the last.
	parcels []share
	fresh   int
}

type gathered struct {
	*member
	value float64
	// flawed says that it is selected and was refused, so that its scrape is never whole.
	flawed bool
	// isCovered says that it belongs to no scrape, and that a stored one shows its metric as unknown.
	isCovered bool
}

// reported is a sample of up or its kin. Its value is NaN if it was refused.
type reported struct {
	*view
	metric string
	value  float64
	stored bool
}

// incoming is a series of a request.
type incoming struct {
	key     instanceKey
	series  scrape.Series
	samples []prompb.Sample
	// histograms is how many of the samples, the last, stand for those.
	histograms int
	// fault is why the archive would not take the series. relayed says that a --metric has taken it too.
	fault   error
	relayed bool
}

// interest is what the selectors and the sums may want of an instance.
type interest struct{ inReports, inSeries, inSums bool }

func (r *Relay) interestOf(k instanceKey) interest {
	if exporter := k.labelsOf("", nil); k.instance != "" && slices.ContainsFunc(r.sums, func(rule *Rule) bool { return r.mayFeed(rule, exporter) }) {
		return interest{true, true, true}
	}
	set := r.selectorsOf(k).For(k.labels())
	return interest{inReports: len(set) > 0, inSeries: slices.ContainsFunc(set, func(s *selection.Selector) bool { return !selection.IsReport(s.Rule.Metric) })}
}

// interestIn is interestOf, worked out once in a request.
func (r *request) interestIn(k instanceKey) interest {
	in, known := r.interests[k]
	if !known {
		in = r.interestOf(k)
		if r.interests[k] = in; r.scraped[[2]string{k.job, k.instance}] {
			r.warn("scraped", "a sender's series are ignored, since the relay scrapes that exporter itself", "job", k.job, "instance", k.instance)
		}
	}
	return in
}

// bring takes note of a series, if its target may have any that is selected.
func (r *request) bring(name string, s *sent, relayed bool) {
	if len(r.Series)+len(r.sums) == 0 || len(s.samples)+len(s.histograms) == 0 {
		return
	}
	in := incoming{key: r.exporterOf(r.sender, s.labels), histograms: len(s.histograms), relayed: relayed}
	if wanted := r.interestIn(in.key); !wanted.inSeries && (!wanted.inReports || !selection.IsReport(name)) {
		return
	}
	own := make([]scrape.Label, 0, 16)
	for _, l := range s.labels {
		if l.Name != nameLabel && l.Name != "job" && l.Name != "instance" {
			own = append(own, scrape.Label{Name: l.Name, Value: l.Value})
		}
	}
	in.series, in.fault = scrape.NewSeries(name, own...)
	if in.series == "" { // it still counts
		for i, l := range own {
			own[i] = scrape.Label{Name: strings.ToValidUTF8(l.Name, "?"), Value: strings.ToValidUTF8(l.Value, "?")}
		}
		in.series, _ = scrape.NewSeries(strings.ToValidUTF8(name, "?"), own...) // it has its fault
	}
	if len(in.series) > longSeries && r.rulesByName[name] == nil && !selection.IsReport(name) && !r.Series.Selects(in.series, in.key.labels()) {
		in.series = shortened(in.series)
	}
	in.samples = slices.Concat(s.samples, s.histograms)
	if r.incoming == nil {
		r.incoming = make([]incoming, 0, min(len(r.packet.body)/8, usualRequest))
	}
	r.incoming = append(r.incoming, in)
}

// longSeries is the size beyond which a series that is only counted is not kept whole.
const longSeries = 2048

// shortened returns a series that stands for a long one: it has the short labels of that, and a hash.
func shortened(long scrape.Series) scrape.Series {
	own := labelsOf(long)
	slices.SortStableFunc(own, func(a, b scrape.Label) int { return cmp.Compare(len(a.Name)+len(a.Value), len(b.Name)+len(b.Value)) })
	size := 0
	own = slices.DeleteFunc(own, func(l scrape.Label) bool { size += len(l.Name) + len(l.Value); return size > longSeries })
	short, _ := scrape.NewSeries(shortenedPrefix+strconv.FormatUint(xxh3.HashString(string(long)), 16), own...) // they are text, and few
	return short
}

// shortenedPrefix begins the name of such a series, which no selector takes.
const shortenedPrefix = "__shortened_"

// gather adds the request's series to their gatherings. To do so again changes nothing, so it need not be undone if the
// transaction fails.
func (r *request) gather() {
	var of *instance
	for i := range r.incoming {
		in := &r.incoming[i]
		if of == nil || of.instanceKey != in.key {
			of = r.instance(in.key, r.now)
			of.heard = r.now
		}
		if selection.IsReport(in.series.Metric()) {
			r.gatherReports(of, in)
		} else {
			r.gatherSamples(of, in)
		}
	}
}

func (r *Relay) instance(k instanceKey, now int64) *instance {
	if r.instances[k] == nil {
		r.instances[k] = &instance{instanceKey: k, members: map[scrape.Series]*member{}, generation: 1, born: now, heard: now}
		r.namesakes[k.anywhere()] = append(r.namesakes[k.anywhere()], r.instances[k])
	}
	return r.instances[k]
}

// selectorsOf returns none for an exporter that the relay scrapes itself.
func (r *Relay) selectorsOf(of instanceKey) selection.Set {
	if r.scraped[[2]string{of.job, of.instance}] {
		return nil
	}
	return r.Series
}

func (r *Relay) member(of *instance, series scrape.Series) *member {
	m := of.members[series]
	if m == nil {
		m = &member{series: series, sums: r.sumsWith(of, series)}
		if r.checks.Reads(series.Metric()) {
			m.sign = new(sign)
		}
		if !strings.HasPrefix(string(series), shortenedPrefix) && series.Metric() != scrape.FailedMetric {
			m.names = r.selectorsOf(of.instanceKey).Names(series, of.labels())
		}
		if of.members[series] = m; !of.isWanted && len(m.names)+len(m.sums) > 0 {
			of.standing = standing{isWanted: true}
			r.respell(of)
		}
	}
	return m
}

func (r *request) gatherReports(of *instance, in *incoming) {
	for _, given := range in.samples {
		if !isReal(given) {
			of.noteGone(in.series, given.Timestamp)
			continue
		}
		if !r.isPlausible(given.Timestamp) { // its target must still show as a hole
			given = prompb.Sample{Timestamp: r.now, Value: math.NaN()}
		}
		if g := r.gathering(of, given.Timestamp); g != nil {
			v := r.viewOf(of, labelsOf(in.series), false)
			v.saw(given.Timestamp, r.interval)
			r.noteConnection(of, v)
			of.noteReport(v, in.series.Metric())
			if in.series.Metric() == countName {
				r.noteCounted(of, v, given.Timestamp)
			}
			g.reports = append(g.reports, reported{view: v, metric: in.series.Metric(), value: given.Value})
			r.countGathered(in, r.reportOf(v, in.series.Metric()).target != nil, math.IsNaN(given.Value))
		}
	}
}

func (r *request) gatherSamples(of *instance, in *incoming) {
	m := r.member(of, in.series)
	m.heard = r.now
	selected := len(m.names) > 0
	for i, given := range in.samples {
		one, isHistogram := gathered{member: m, value: given.Value}, i >= len(in.samples)-in.histograms
		switch {
		case !selected && !r.isPlausible(given.Timestamp), !isReal(given) && (!selected || r.WholeAfter == 0 || !r.isPlausible(given.Timestamp)):
			continue
		case !selected || !isReal(given):
		case !r.isPlausible(given.Timestamp):
			r.reject(1, unusableTime, in.series.Metric(), of.instance, given.Timestamp, futureSlack)
			given.Timestamp, one.flawed = r.now, true
		case in.fault != nil:
			r.reject(1, "%w", in.fault)
			one.flawed = true
		case isHistogram:
			r.reject(1, "%s is a native histogram, so its value is unknown: have the sender scrape classic ones, or leave it out", in.series.Metric())
			one.value = math.NaN()
		}
		g := r.gathering(of, given.Timestamp)
		if g == nil {
			continue
		}
		if selected && r.WholeAfter != 0 {
			of.record(m, g, stateOf(given, false))
		}
		if isReal(given) {
			g.samples = append(g.samples, one)
			m.sign.see(given)
			r.countGathered(in, selected, one.flawed || isHistogram)
		}
	}
}

func (r *request) countGathered(in *incoming, selected, rejected bool) {
	if !selected || in.relayed {
		return
	}
	r.counts[ignored]--
	if rejected {
		r.unwritten += int(one(in.histograms == 0))
	} else {
		r.count(selectedSeries)
	}
}

// gathering returns the one that takes a sample. It returns nil if the request is being replayed, and that is done with.
func (r *request) gathering(of *instance, t int64) *gathering {
	at, found := of.find(t)
	if !found {
		if r.wasOpen != nil && !r.wasOpen(of.instanceKey, t) {
			return nil
		}
		of.open = slices.Insert(of.open, at, &gathering{of: of, time: t, opened: r.now})
	}
	g := of.open[at]
	if n := len(r.due); n == 0 || r.due[n-1] != g {
		r.due = append(r.due, g)
	}
	g.arrived, g.interval, g.fresh, g.evicted, of.newest = r.now, r.interval, g.fresh+1, false, max(of.newest, t)
	return g
}

// find returns the place of time t among the open gatherings.
func (of *instance) find(t int64) (at int, found bool) {
	return slices.BinarySearchFunc(of.open, t, func(g *gathering, t int64) int { return cmp.Compare(g.time, t) })
}

// openIn returns the open gatherings from one time up to another.
func (of *instance) openIn(from, to int64) []*gathering {
	first, _ := of.find(from)
	end, _ := of.find(to)
	return of.open[first:end]
}

const (
	// A member is forgotten after a silence of keepMember, unless scrapes still wait for it. So is a view.
	keepMember = 10 * time.Minute
	// usualRequest is how many series Prometheus sends at once.
	usualRequest = 2000
	// gatheringsAtOnce is how many one transaction looks at when their time has come.
	gatheringsAtOnce = 256
)

// dueGatherings returns the requests that look at the gatherings whose time has come.
func (r *Relay) dueGatherings(now int64) (requests []*request) {
	r.mu.Lock()
	defer r.mu.Unlock()
	sweeps := distance(now, r.sweptAt) > time.Minute.Milliseconds()
	if sweeps {
		r.sweptAt = now
	}
	var all []*gathering
	for _, of := range r.instances {
		all = append(all, of.open...)
		if sweeps {
			r.sweep(of, now)
		}
	}
	r.measureRoom(all, now)
	byInterval := map[int64][]*gathering{}
	r.stuckSamples = 0
	for _, g := range all {
		if g.wake <= now || g.evicted || g.arrived > now { // the last if the clock has been put back
			g.arrived, byInterval[g.interval] = min(g.arrived, now), append(byInterval[g.interval], g)
		}
		r.stuckSamples += one(g.stuck) * int64(len(g.samples))
	}
	for interval, due := range byInterval {
		for some := range slices.Chunk(due, gatheringsAtOnce) {
			requests = append(requests, &request{Relay: r, now: now, interval: interval, due: some, bySource: map[key]*delivery{}})
		}
	}
	return requests
}

// sweep forgets what has long been silent, of an instance or the instance itself.
func (r *Relay) sweep(of *instance, now int64) {
	patience := patienceAt(int64(r.Interval), keepMember)
	before, doneTo := now-patience, of.newest
	for _, g := range of.open {
		before, doneTo = min(before, g.opened), min(doneTo, g.time)
	}
	var forgotten []*view
	of.views = slices.DeleteFunc(of.views, func(v *view) bool {
		// It shows that its successor is none other, for as long as a twin still has its labels.
		gone := v.last != 0 && v.last < min(doneTo, now)-patience && (!v.isPlaced() || v.outlet.last < doneTo-patience)
		if gone {
			forgotten, of.generation = append(forgotten, v), of.generation+1
		}
		return gone
	})
	maps.DeleteFunc(of.members, func(_ scrape.Series, m *member) bool {
		if slices.Contains(forgotten, cmp.Or(m.view, m.fit)) { // it has ended with its target
			m.view, m.history = nil, nil
		}
		return m.heard < before && !m.history.goesOn()
	})
	if len(of.open) == 0 && of.heard < now-max(one(len(of.members) > 0)*keepIdle.Milliseconds(), patienceAt(int64(r.Interval), longMemory)) {
		delete(r.instances, of.instanceKey)
		r.namesakes[of.anywhere()] = slices.DeleteFunc(r.namesakes[of.anywhere()], func(other *instance) bool { return other == of })
		if len(r.namesakes[of.anywhere()]) == 0 {
			delete(r.namesakes, of.anywhere())
		}
		r.spentNotes = append(r.spentNotes, of.noteID(instanceNote, 0), of.noteID(knownNote, 0), of.noteID(sendersNote, 0))
	}
}
