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
}

func (s sample) isStale() bool { return value.IsStaleNaN(s.value) }

// delivery is what a request brings for one source.
type delivery struct {
	key
	// samples are by time. Of one time, stale markers come first.
	samples []sample
	// due is a time from which the source must exist, though it may have no sample; or zero.
	due int64
}

// begins returns the time from which the source must exist, or some other if the delivery says nothing of that.
func (d *delivery) begins(otherwise int64) int64 {
	if i := slices.IndexFunc(d.samples, func(s sample) bool { return !s.isStale() }); i >= 0 {
		return min(cmp.Or(d.due, d.samples[i].time), d.samples[i].time)
	}
	return cmp.Or(d.due, otherwise)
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
	// Targets that are up go first, since they show what the others of their job would give.
	slices.SortStableFunc(reports, func(a, b report) int { return cmp.Compare(one(b.up), one(a.up)) })
	for _, report := range reports {
		rules, since := r.targets.expected(report, r.interval)
		for _, rule := range rules {
			d := r.deliveryFor(key{report.machine, rule})
			d.due = cmp.Or(d.due, since)
		}
	}
	for _, d := range r.deliveries {
		slices.SortStableFunc(d.samples, func(a, b sample) int {
			return cmp.Or(cmp.Compare(a.time, b.time), cmp.Compare(one(b.isStale()), one(a.isStale())))
		})
	}
	return err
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
	r.targets.gives(machine, s.labels.get("job"), rule)
	d := r.deliveryFor(key{machine, rule})
	series, replica := uint64(0), xxh3.HashString(r.sender)
	for _, label := range s.labels {
		hash := xxh3.HashStringSeed(label.Value, xxh3.HashString(label.Name))
		if r.isReplicaLabel(label.Name) {
			replica += hash
		} else {
			series += hash
		}
	}
	// A machine whose samples are all unusable must still show as a hole.
	if s.histograms > 0 {
		r.reject(s.histograms, "%s is a histogram: relay a recording rule that makes one number of it", rule.Name)
		d.due = r.now
	}
	for _, given := range s.samples {
		if r.isPlausible(given.Timestamp) {
			d.samples = append(d.samples, sample{given.Timestamp, given.Value, int64(series | 1), int64(replica)})
			continue
		}
		r.reject(1, "%s of %s has the time %d: send Unix milliseconds, at most %v ahead of the relay's clock",
			rule.Name, machine, given.Timestamp, futureSlack)
		d.due = r.now
	}
}

// takeUnnamed leaves a hole for a series whose machine is not known.
func (r *request) takeUnnamed(s *sent, rule *Rule, why error) {
	r.reject(len(s.samples)+s.histograms, "%s: its label %s must name the machine (see --machine-label): %w. "+
		"Totals are incomplete until that is mended, or a selector leaves it out, and the machine %s is retired",
		rule.Name, r.MachineLabel, why, r.Unnamed)
	due := r.now
	for _, given := range s.samples {
		if r.isPlausible(given.Timestamp) {
			due = min(due, given.Timestamp)
		}
	}
	if s.histograms > 0 || slices.ContainsFunc(s.samples, isReal) {
		d := r.deliveryFor(key{r.Unnamed, rule})
		d.due = min(cmp.Or(d.due, due), due)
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
	if wire.CheckName("machine", machine) != nil {
		return nil
	}
	var rules []*Rule
	for i := range r.Rules {
		if rule := &r.Rules[i]; rule.mayMatch(s.labels) {
			rules = append(rules, rule)
		}
	}
	for _, given := range s.samples {
		if (given.Value == 0 || given.Value == 1) && r.isPlausible(given.Timestamp) {
			reports = append(reports, report{machine, s.labels.get("job"), given.Timestamp, given.Value == 1, rules})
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
