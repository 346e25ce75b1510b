package relay

import (
	"cmp"
	"maps"
	"slices"

	"github.com/lacuna-archive/lacuna/internal/feed/health"
	"github.com/lacuna-archive/lacuna/internal/feed/spool"
)

// An exporter of Slurm may give zeros for a collector that it says has failed. A plain stream takes its samples without waiting
// for that word, which may come in an earlier or a later request. So the sample is stored, and its slot is retracted. The word
// is stored too, whatever the rules are, in the exporter's origin without an address.

// admission is an exporter's word that a collector has failed in some scrapes.
type admission struct {
	collector string
	// times has the latest to come.
	times []int64
}

// heardAdmission is an admission of a request. exporter is an [identity]'s instance.
type heardAdmission struct {
	exporter int64
	admission
}

// An origin keeps so many times of so many collectors.
const maxAdmittedTimes, maxAdmissions = 1024, 64

func (a *admission) code(c *coder) {
	var t int64
	c.texts(&a.collector)
	codeList(c, &a.times, func(next *int64) { c.after(&t, next) })
}

// supplyKey names an exporter, by [anySibling], and a plain rule.
type supplyKey struct {
	target int64
	rule   *Rule
}

func (r *Rule) mayBeDisowned() bool { return !r.Sum && health.MayDisown(r.Name) }

// noteSupply notes that an exporter feeds a source. The caller holds the lock.
func (t *targets) noteSupply(target int64, k key) {
	if !k.rule.mayBeDisowned() {
		return
	}
	if t.supplies == nil || len(t.supplies) > 2*spool.MaxSources {
		t.supplies = map[supplyKey]map[string]bool{}
	}
	supply := supplyKey{anySibling(target), k.rule}
	if t.supplies[supply] == nil {
		t.supplies[supply] = map[string]bool{}
	}
	t.supplies[supply][k.machine] = true
}

// supplied returns the machines whose streams an exporter feeds.
func (t *targets) supplied(target int64, rule *Rule) []string {
	t.mu.Lock()
	defer t.mu.Unlock()
	return slices.Sorted(maps.Keys(t.supplies[supplyKey{anySibling(target), rule}]))
}

// hearAdmission notes a series of the request, if it says that a collector of Slurm has failed.
func (r *request) hearAdmission(name string, s *sent) {
	if !health.MayDisown(name) {
		return
	}
	var word admission
	for _, given := range s.samples {
		collector, hasFailed := health.FailedOfSlurm(name, s.labels.get, given.Value)
		if hasFailed && isReal(given) && r.isPlausible(given.Timestamp) {
			word = admission{collector, append(word.times, given.Timestamp)}
		}
	}
	if len(word.times) > 0 {
		r.admissions = append(r.admissions, heardAdmission{r.identify(s.labels).instance, word})
	}
}

// disown gives the request's admissions to the plain streams on which they bear, and the stored ones to its samples.
func (r *request) disown() {
	for _, word := range r.admissions {
		r.origin(originKey{instance: word.exporter}).admit(word.admission)
		for i := range r.Rules {
			rule := &r.Rules[i]
			if !rule.mayBeDisowned() || !health.CollectorGives(word.collector, rule.Name) {
				continue
			}
			for _, machine := range r.targets.supplied(word.exporter, rule) {
				d := r.deliveryFor(key{machine, rule})
				d.disowned = append(d.disowned, word.times...)
				r.warn("collector", health.Warning, "machine", machine, "collector", word.collector)
			}
		}
	}
	for _, d := range r.deliveries {
		for i := 0; i < len(d.arrivals) && d.rule.mayBeDisowned(); i++ {
			for _, word := range cmp.Or(r.peek(originKey{instance: d.arrivals[i].instance}), &origin{}).admissions {
				for _, given := range d.arrivals[i].samples {
					if slices.Contains(word.times, given.Timestamp) && health.CollectorGives(word.collector, d.rule.Name) {
						d.disowned = append(d.disowned, given.Timestamp)
					}
				}
			}
		}
	}
}

func (o *origin) admit(word admission) {
	var others []admission
	for _, known := range o.admissions {
		if known.collector == word.collector {
			word.times = slices.Compact(slices.Concat(known.times, word.times))
		} else {
			others = append(others, known)
		}
	}
	word.times = word.times[max(len(word.times)-maxAdmittedTimes, 0):]
	o.admissions, o.changed = append(others[max(len(others)+1-maxAdmissions, 0):], word), true
}
