package relay

import (
	"cmp"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/prompb"

	"github.com/lacuna-archive/lacuna/internal/feed/spool"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/model/scrape"
	"github.com/lacuna-archive/lacuna/wire"
)

// key names a source.
type key struct {
	machine string
	rule    *Rule
}

type sample struct {
	time  int64
	value float64
	// series is a hash of the labels that came with it, and replica of what tells its sender from
	// another that scrapes the same targets. series is never zero.
	series, replica int64
	// target is a hash of the labels that name what was scraped. It is not stored.
	target int64
	// scrape is set for a reading of a target, whose value is its digest. It is not stored either.
	scrape *scrape.Scrape
}

// instant returns the span of one millisecond.
func instant(t int64) model.Span { return model.Span{From: t, To: t + 1} }

func (s sample) isStale() bool { return value.IsStaleNaN(s.value) }

// delivery is what a request brings for one source.
type delivery struct {
	key
	// samples are by time. Of one time, stale markers come first.
	samples []sample
	// unusable has one sample for each series that gave something other than a number with a usable time.
	unusable []sample
	// reports tell of the failed scrapes of targets that may feed a source of one series.
	reports []report
	// disowned has the times of the scrapes whose exporter says that its value for a plain stream is no measurement.
	disowned []int64
	// arrivals are the series that it was taken from, and for a sum the ups that pass its selector.
	arrivals []arrival
	// remnants are for a target.
	remnants []remnant
	// ran is time in which the machine ran, though it has no sample to show for that.
	ran model.Span
	// downSince is when a target that would feed the source was first found down, if it has never been up.
	// downNoted is when the relay learnt of that, if a note says so.
	downSince, downNoted int64
	// unnamed are the targets that are down and have not named their machines, if the source stands for those.
	unnamed []downTarget
}

func (d *delivery) noteRan(ran model.Span) {
	if !d.ran.Empty() {
		ran = model.Span{From: min(ran.From, d.ran.From), To: max(ran.To, d.ran.To)}
	}
	d.ran = ran
}

// begins returns the time from which the source must exist, or zero if the delivery says nothing of that.
func (d *delivery) begins() int64 {
	times := []int64{d.ran.From, d.downSince}
	if i := slices.IndexFunc(d.samples, func(s sample) bool { return !s.isStale() }); i >= 0 {
		times = append(times, d.samples[i].time)
	}
	if times = slices.DeleteFunc(times, func(t int64) bool { return t == 0 }); len(times) == 0 {
		return 0
	}
	return slices.Min(times)
}

// withoutSamples returns a delivery for another machine, which says only when this one ran.
func (d *delivery) withoutSamples(machine string) *delivery {
	other := &delivery{key: key{machine, d.rule}, ran: d.ran, downSince: d.downSince}
	for _, s := range d.samples {
		if !s.isStale() {
			other.noteRan(instant(s.time))
		}
	}
	return other
}

const (
	// earliestTime, in 1973, is later than any time in seconds.
	earliestTime = 100_000_000_000
	// futureSlack is how far ahead of its clock the archive takes a reading.
	futureSlack  = 10 * time.Minute
	unusableTime = "%s of %s has the time %d: send Unix milliseconds, at most %v ahead of the relay's clock"
)

// request is one remote write request on its way into the spool.
type request struct {
	*Relay
	tally
	now, interval int64
	// sender is the host that the request came from, and program its User-Agent.
	sender, program string
	// carrier is as in [connectionOf]. So is connection, if that shows targets to have one sender, and it is zero otherwise.
	// joined has the instances of which it has shown that.
	carrier, connection int64
	joined              []*instance
	// mixesSenders says that one job and instance may have series of several senders in this request.
	mixesSenders bool
	deliveries   []*delivery
	bySource     map[key]*delivery
	// sightings holds what series say of the labels that are passed on, by machine.
	sightings    map[string][]sighting
	relabellings map[string]*relabelling
	taken        []takenSeries
	// proofs are the ups that have replica labels.
	proofs []identity
	// admissions are its health series that tell of a failure.
	admissions []heardAdmission
	// sitesChanged says that it has changed what the relay knows of the label site.
	sitesChanged bool
	// heardReports are its ups and counts, if the relay reads its senders.
	heardReports []heardReport
	// recall is set if it brings what a sender has stored.
	recall *recall

	// packet is its body, and incoming the series that may belong to selected scrapes.
	packet    packet
	incoming  []incoming
	interests map[instanceKey]interest
	// counted has nil for an exporter without a census.
	counted map[instanceKey]*countedPart
	// wasOpen is set if it is a parcel that is read again.
	wasOpen func(instanceKey, int64) bool
	// due has the gatherings to look at, which then stay open or close. changed has the instances to store.
	due, staying, closing []*gathering
	changed               []*instance
	parcel                *parcel
	// repacked has the parcels to replace.
	repacked []repacked
	// undo puts back what its transaction has changed of those, if that fails.
	undo []func()
	// During its transaction, it has copies of the books and origins that it changes. A nil one is removed.
	tx         *spool.Tx
	newBooks   map[key]*book
	newOrigins map[originKey]*origin
	// forgets says that it is to look for idle ones, makesRoom for futile pages, and reviews for short scrapes in censuses.
	forgets, makesRoom, reviews bool
}

// takenSeries is a series whose target is settled once the whole request is read.
type takenSeries struct {
	instance int64
	labels   []uint64
	// Its samples are those in [from, to) of the delivery.
	delivery *delivery
	from, to int
}

func (r *request) deliveryFor(k key) *delivery {
	d := r.bySource[k]
	if d == nil {
		d = &delivery{key: k}
		r.bySource[k], r.deliveries = d, append(r.deliveries, d)
	}
	return d
}

// read sorts the samples of the relayed metrics into deliveries.
func (r *request) read(message []byte, decode decoder) error {
	r.bySource, r.interests, r.counted = map[key]*delivery{}, map[instanceKey]interest{}, map[instanceKey]*countedPart{}
	var reports []report
	var ups []arrival
	size := 0
	err := decode(message, func(s *sent) {
		// In version 2.0, a few bytes can refer to a long label again and again.
		for i := range s.labels {
			size += len(s.labels[i].Name) + len(s.labels[i].Value)
		}
		if size > maxLabels {
			return
		}
		r.sent.samples += len(s.samples)
		r.sent.histograms += len(s.histograms)
		name, wanted := s.labels.get(nameLabel), false
		unwritten := 0
		for _, rule := range r.rulesByName[name] {
			if rule.matches(s.labels) {
				wanted, unwritten = true, r.take(s, rule)
				r.sight(s, witness{metric: rule.As})
			}
		}
		if !wanted && s.labels.isMalformed() {
			r.reject(len(s.samples), "the series %.300v lacks a name, or has a label twice", s.labels)
			wanted, unwritten = true, len(s.samples)
		}
		r.bring(name, s, wanted)
		r.countSeries(name, s)
		r.hearReport(name, s)
		r.hearAdmission(name, s)
		if wanted {
			r.unwritten += unwritten
		} else {
			r.counts[ignored] += len(s.samples) + len(s.histograms)
			r.watch.sawUnwanted(name, s.samples)
		}
		if name == "up" {
			r.sight(s, exporterWitness(s.labels.get("job"), s.labels.get("instance")))
			reports = append(reports, r.reportsIn(s)...)
			ups = append(ups, r.upIn(s))
		}
	})
	if size > maxLabels {
		return errLongLabels
	}
	r.deliverReports(reports)
	r.deliverUps(ups)
	for _, taken := range r.taken { // a target's up comes after its series
		target := r.siblings.targetOf(taken.instance, taken.labels)
		for i := taken.from; i < taken.to; i++ {
			taken.delivery.samples[i].target = target
		}
	}
	for _, d := range r.deliveries {
		sortSamples(d.samples)
	}
	return err
}

func sortSamples(samples []sample) {
	slices.SortStableFunc(samples, func(a, b sample) int {
		return cmp.Or(cmp.Compare(a.time, b.time), cmp.Compare(one(b.isStale()), one(a.isStale())))
	})
}

// upIn returns a series of the metric up, with its usable samples.
func (r *request) upIn(s *sent) arrival {
	up := arrival{address: r.sender, labels: slices.Clone(s.labels), identity: r.identify(s.labels), isTarget: true}
	for _, given := range s.samples {
		if r.isReport(given) {
			up.samples = append(up.samples, given)
		}
	}
	return up
}

func (r *request) isReport(s prompb.Sample) bool {
	return (s.Value == 0 || s.Value == 1 || !isReal(s)) && r.isPlausible(s.Timestamp)
}

// deliverUps gives each up to the sums of its machine whose selectors it passes.
func (r *request) deliverUps(ups []arrival) {
	for _, up := range ups {
		if len(up.doubtful) > 0 {
			r.proofs = append(r.proofs, up.identity)
		}
		r.tellPools(&up)
		machine := r.machineOfUp(&up)
		for _, rule := range r.sums {
			if machine != "" && len(up.samples) > 0 && r.mayFeed(rule, up.labels) {
				d := r.deliveryFor(key{machine, rule})
				d.arrivals = append(d.arrivals, up)
			}
		}
	}
}

// deliverReports gives what the sender says of its targets to the sources on which that bears.
func (r *request) deliverReports(reports []report) {
	for i := range reports {
		if reports[i].machine == "" {
			reports[i].machine = r.targets.machineOf(reports[i].target)
		}
	}
	// Targets that are up go first, since they show what the others of their job would give.
	slices.SortStableFunc(reports, func(a, b report) int { return cmp.Compare(one(b.up), one(a.up)) })
	for _, report := range reports {
		for _, rule := range report.rules {
			if k := (key{report.machine, rule}); !rule.Sum && report.failed() && r.targets.feeds(k) {
				d := r.deliveryFor(k)
				d.reports = append(d.reports, report)
			}
		}
		if report.gone {
			continue
		}
		rules, since := r.targets.expected(report, r.interval)
		r.targets.noteDown(&report, since, r.now)
		for _, rule := range rules {
			if report.machine == "" {
				r.warn("unnamed target", "a target is down and has never named its machine, so totals are incomplete "+
					"until it is up and the machine that stands for it is retired", "target", report.instance, "machine", r.Unnamed)
				d := r.deliveryFor(key{r.Unnamed, rule})
				d.unnamed = append(d.unnamed, downTarget{report.target, model.Span{From: max(since, report.time-2*r.interval), To: report.time + 1}})
				continue
			}
			d := r.deliveryFor(key{report.machine, rule})
			d.downSince = earlier(d.downSince, since)
			d.addDowntime(r.targets.notedDown(d.key, report.job))
		}
	}
}

func one(set bool) int64 {
	if set {
		return 1
	}
	return 0
}

// take adds a series that a rule matches. It returns how many of its samples it refuses.
func (r *request) take(s *sent, rule *Rule) (refused int) {
	r.watch.sawWanted(rule)
	r.spellings.add(s.labels.get(r.MachineLabel))
	machine := r.machineIn(s.labels)
	if err := wire.CheckName("machine", machine); err != nil {
		r.takeUnnamed(s, rule, err)
		return len(s.samples)
	}
	d := r.deliveryFor(key{machine, rule})
	a := arrival{address: r.sender, labels: slices.Clone(s.labels), identity: r.identify(s.labels), unusable: len(s.histograms) > 0}
	one, from := sample{series: a.series, replica: a.replica, target: a.instance}, len(d.samples)
	job := s.labels.get("job")
	if len(s.samples) > 0 {
		d.addDowntime(r.targets.downBefore(d.key, job, s.samples[0].Timestamp))
	}
	r.targets.gives(machine, job, a.instance, rule)
	if a.unusable {
		r.reject(len(s.histograms), "%s is a histogram: relay a recording rule that makes one number of it", rule.Name)
	}
	for _, given := range s.samples {
		if r.isPlausible(given.Timestamp) {
			one.time, one.value = given.Timestamp, given.Value
			d.samples, a.samples = append(d.samples, one), append(a.samples, given)
			continue
		}
		r.reject(1, unusableTime, rule.Name, machine, given.Timestamp, futureSlack)
		a.unusable = a.unusable || isReal(given)
	}
	r.taken = append(r.taken, takenSeries{a.instance, a.others, d, from, len(d.samples)})
	if a.unusable { // its machine must still show as a hole
		d.unusable = append(d.unusable, one)
		d.noteRan(instant(r.now))
	}
	if a.unusable || len(a.samples) > 0 {
		d.arrivals = append(d.arrivals, a)
	}
	return len(s.samples) - len(a.samples)
}

// machineIn returns the name of the machine that some labels name.
func (r *Relay) machineIn(labels labelSet) string {
	return r.machineNamed(labels.get(r.MachineLabel))
}

// namedIn is machineIn, but returns no name that the archive would refuse.
func (r *Relay) namedIn(labels labelSet) string {
	if name := r.machineIn(labels); wire.CheckName("machine", name) == nil {
		return name
	}
	return ""
}

// machineOfUp returns that of a target, if it is known. Exporters may name their machine themselves.
func (r *Relay) machineOfUp(up *arrival) string {
	return cmp.Or(r.namedIn(up.labels), r.targets.machineOf(up.instance))
}

// takeUnnamed leaves a hole for a series whose machine is not known.
func (r *request) takeUnnamed(s *sent, rule *Rule, why error) {
	r.reject(len(s.samples)+len(s.histograms), "%s: its label %s must name the machine (see --machine-label): %w. "+
		"Totals are incomplete until that is mended, or a selector leaves it out, and the machine %s is retired",
		rule.Name, r.MachineLabel, why, r.Unnamed)
	note := func(t int64) { r.deliveryFor(key{r.Unnamed, rule}).noteRan(instant(t)) }
	if len(s.histograms) > 0 {
		note(r.now)
	}
	for _, given := range s.samples {
		if isReal(given) && r.isPlausible(given.Timestamp) {
			note(given.Timestamp)
		} else if isReal(given) {
			note(r.now)
		}
	}
}

func isReal(s prompb.Sample) bool { return !value.IsStaleNaN(s.Value) }

func (r *request) isPlausible(t int64) bool {
	return earliestTime <= t && t <= r.now+futureSlack.Milliseconds()
}

// reportsIn returns what a series of the metric up says of its target.
func (r *request) reportsIn(s *sent) (reports []report) {
	machine := r.namedIn(s.labels)
	var rules []*Rule
	for i := range r.Rules {
		if rule := &r.Rules[i]; r.mayFeed(rule, s.labels) {
			rules = append(rules, rule)
		}
	}
	id := r.identify(s.labels)
	for _, given := range s.samples {
		if r.isReport(given) {
			target := r.siblings.report(id.instance, id.others, !isReal(given))
			reports = append(reports, report{
				machine: machine, instance: s.labels.get("instance"), job: s.labels.get("job"), time: given.Timestamp, target: target, replica: id.replica,
				up: given.Value == 1, gone: !isReal(given), rules: rules,
			})
		}
	}
	return reports
}
