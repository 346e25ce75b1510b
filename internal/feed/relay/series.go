package relay

import (
	"cmp"
	"net"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/prompb"
	"github.com/zeebo/xxh3"

	"github.com/lacuna-archive/lacuna/model"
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
	// rivalled tells that its sender has another series at that time, which differs only in a replica label. It is not stored.
	rivalled bool
	// unjudged is the time for which the series came before any up, if it did and may be rivalled.
	unjudged *model.Span
	// bare is the replica that it would have without its exporter's replica labels, if it has any. It is not stored.
	bare int64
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
	// reports tell of the targets that may feed the source.
	reports []report
	// unplaced are the series of a sum that are not known to come from one sibling.
	unplaced []unplaced
	// findings are what its series have shown of their replica labels.
	findings []finding
	// ran is time in which the machine ran, though it has no sample to show for that.
	ran model.Span
	// downSince is when a target that would feed the source was first found down, if it has never been up.
	downSince int64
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
	futureSlack = 10 * time.Minute
)

// request is one remote write request on its way into the spool.
type request struct {
	*Relay
	tally
	now, interval int64
	// sender is the host that the request came from.
	sender     string
	deliveries []*delivery
	bySource   map[key]*delivery
	// sightings holds what series say of the labels that are passed on, by machine.
	sightings map[string][]sighting
	taken     []takenSeries
}

// takenSeries is a series whose target is settled once the whole request is read.
type takenSeries struct {
	instance int64
	labels   []uint64
	replicas []hashedLabel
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
	r.bySource = map[key]*delivery{}
	var reports []report
	err := decode(message, func(s *sent) {
		r.sent.samples += len(s.samples)
		r.sent.histograms += s.histograms
		r.sent.exemplars += s.exemplars
		name, wanted := s.labels.get(nameLabel), false
		for _, rule := range r.rulesByName[name] {
			if rule.matches(s.labels) {
				r.take(s, rule)
				wanted = true
			}
		}
		if !wanted {
			r.counts[ignored] += len(s.samples) + s.histograms
			r.watch.sawUnwanted(name, s.samples)
		}
		if wanted || name == "up" {
			r.sight(s)
		}
		if name == "up" {
			reports = append(reports, r.reportsIn(s)...)
		}
	})
	r.deliverReports(reports)
	for _, taken := range r.taken { // a target's up comes after its series
		target := r.siblings.targetOf(taken.instance, taken.labels)
		for i := taken.from; i < taken.to; i++ {
			taken.delivery.samples[i].target = target
		}
		if d := taken.delivery; d.rule.Sum && target == taken.instance && taken.from < taken.to && len(taken.labels) > 0 {
			d.unplaced = append(d.unplaced, unplaced{d.samples[taken.from].series, taken.labels})
		}
		r.ownLabels.markRivalled(origin{r.sender, taken.instance}, taken.delivery, taken.replicas,
			taken.delivery.samples[taken.from:taken.to], r.now, r.interval)
	}
	for _, d := range r.deliveries {
		slices.SortStableFunc(d.samples, func(a, b sample) int {
			return cmp.Or(cmp.Compare(a.time, b.time), cmp.Compare(one(b.isStale()), one(a.isStale())))
		})
	}
	return err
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
			if report.owedSince = 0; rule.Sum {
				report.owedSince, report.wasUp = r.targets.owes(&report, rule)
			}
			if k := (key{report.machine, rule}); (rule.Sum || report.failed()) && r.targets.feeds(k) {
				d := r.deliveryFor(k)
				d.reports = append(d.reports, report)
			}
		}
		if report.gone {
			continue
		}
		rules, since := r.targets.expected(report, r.interval)
		for _, rule := range rules {
			if report.machine == "" {
				r.warn("unnamed target", "a target is down and has never named its machine, so totals are incomplete "+
					"until it is up and the machine that stands for it is retired", "target", report.instance, "machine", r.Unnamed)
				d := r.deliveryFor(key{r.Unnamed, rule})
				d.unnamed = append(d.unnamed, downTarget{report.target, model.Span{From: max(since, report.time-2*r.interval), To: report.time + 1}})
				continue
			}
			d := r.deliveryFor(key{report.machine, rule})
			d.downSince = min(cmp.Or(d.downSince, since), since)
		}
	}
}

func one(set bool) int64 {
	if set {
		return 1
	}
	return 0
}

// take adds a series that a rule matches.
func (r *request) take(s *sent, rule *Rule) {
	r.watch.sawWanted(rule)
	machine := machineName(s.labels.get(r.MachineLabel))
	if err := wire.CheckName("machine", machine); err != nil {
		r.takeUnnamed(s, rule, err)
		return
	}
	d := r.deliveryFor(key{machine, rule})
	one, others := r.identify(s.labels)
	from, unusable := len(d.samples), s.histograms > 0
	r.targets.gives(machine, s.labels.get("job"), one.target, rule)
	if unusable {
		r.reject(s.histograms, "%s is a histogram: relay a recording rule that makes one number of it", rule.Name)
	}
	for _, given := range s.samples {
		if r.isPlausible(given.Timestamp) {
			one.time, one.value = given.Timestamp, given.Value
			d.samples = append(d.samples, one)
			continue
		}
		r.reject(1, "%s of %s has the time %d: send Unix milliseconds, at most %v ahead of the relay's clock",
			rule.Name, machine, given.Timestamp, futureSlack)
		unusable = unusable || isReal(given)
	}
	r.taken = append(r.taken, takenSeries{one.target, others, r.replicaLabelsOf(s.labels), d, from, len(d.samples)})
	if unusable { // its machine must still show as a hole
		d.unusable = append(d.unusable, one)
		d.noteRan(instant(r.now))
	}
}

// identify returns a sample that has only the hashes of some labels, and [anySibling] for a target. It also returns
// the hash of each label that may tell siblings apart.
func (r *request) identify(labels labelSet) (_ sample, others []uint64) {
	others = make([]uint64, 0, len(labels))
	var series, target uint64
	replica := xxh3.HashString(r.sender)
	for _, label := range labels {
		hash := xxh3.HashStringSeed(label.Value, xxh3.HashString(label.Name))
		if r.isReplicaLabel(label.Name) {
			replica += hash
		} else if series += hash; label.Name == "job" || label.Name == "instance" {
			target += hash
		} else if label.Name != nameLabel {
			others = append(others, hash)
		}
	}
	return sample{series: int64(series | 1), replica: int64(replica), target: anySibling(int64(target)) | (siblingBits + 1)}, others
}

// takeUnnamed leaves a hole for a series whose machine is not known.
func (r *request) takeUnnamed(s *sent, rule *Rule, why error) {
	r.reject(len(s.samples)+s.histograms, "%s: its label %s must name the machine (see --machine-label): %w. "+
		"Totals are incomplete until that is mended, or a selector leaves it out, and the machine %s is retired",
		rule.Name, r.MachineLabel, why, r.Unnamed)
	note := func(t int64) { r.deliveryFor(key{r.Unnamed, rule}).noteRan(instant(t)) }
	if s.histograms > 0 {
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

func (r *request) isReplicaLabel(name string) bool {
	return slices.ContainsFunc(r.ReplicaLabels, func(pattern string) bool {
		end, isPattern := strings.CutPrefix(pattern, "*")
		return name == pattern || isPattern && strings.HasSuffix(name, end)
	})
}

func (r *request) isPlausible(t int64) bool {
	return earliestTime <= t && t <= r.now+futureSlack.Milliseconds()
}

// reportsIn returns what a series of the metric up says of its target.
func (r *request) reportsIn(s *sent) (reports []report) {
	machine := machineName(s.labels.get(r.MachineLabel))
	if wire.CheckName("machine", machine) != nil { // exporters may name their machine themselves
		machine = ""
	}
	var rules []*Rule
	for i := range r.Rules {
		if rule := &r.Rules[i]; rule.mayMatch(s.labels) {
			rules = append(rules, rule)
		}
	}
	id, others := r.identify(s.labels)
	r.ownLabels.report(origin{r.sender, id.target}, r.replicaLabelsOf(s.labels))
	for _, given := range s.samples {
		if (given.Value == 0 || given.Value == 1 || !isReal(given)) && r.isPlausible(given.Timestamp) {
			target := r.siblings.report(id.target, others, !isReal(given))
			reports = append(reports, report{
				machine: machine, instance: s.labels.get("instance"), job: s.labels.get("job"), time: given.Timestamp, target: target, replica: id.replica,
				up: given.Value == 1, gone: !isReal(given), rules: rules,
			})
		}
	}
	return reports
}

// machineName leaves the port off an address. Anything else, such as a probed URL, stays whole.
func machineName(label string) string {
	host, port, err := net.SplitHostPort(label)
	if _, notPort := strconv.ParseUint(port, 10, 16); err != nil || notPort != nil || host == "" {
		return label
	}
	return host
}
