package relay

import (
	"maps"
	"slices"

	"github.com/prometheus/prometheus/prompb"

	"github.com/lacuna-archive/lacuna/internal/feed/health"
	"github.com/lacuna-archive/lacuna/internal/feed/spool"
)

// An exporter of Slurm may give zeros for a collector that it says has failed. A plain stream takes its samples without waiting
// for that word, which may come in an earlier or a later request. So the sample is stored, and its slot is retracted.

// supplyKey names an exporter, by [anySibling], and a plain rule.
type supplyKey struct {
	target int64
	rule   *Rule
}

// supply has the machines whose streams an exporter feeds, and the times of the latest scrapes whose values it has disowned.
type supply struct {
	machines map[string]bool
	disowned []int64
}

const maxDisowned = 1024

func (r *Rule) mayBeDisowned() bool { return !r.Sum && health.MayDisown(r.Name) }

func (t *targets) supply(target int64, rule *Rule) *supply {
	if t.supplies == nil || len(t.supplies) > 2*spool.MaxSources {
		t.supplies = map[supplyKey]*supply{}
	}
	k := supplyKey{anySibling(target), rule}
	if t.supplies[k] == nil {
		t.supplies[k] = &supply{machines: map[string]bool{}}
	}
	return t.supplies[k]
}

// disownedAmong notes that an exporter feeds a source, and returns the times of the samples that it has already disowned.
func (t *targets) disownedAmong(samples []prompb.Sample, target int64, k key) (times []int64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	own := t.supply(target, k.rule)
	own.machines[k.machine] = true
	for _, s := range samples {
		if slices.Contains(own.disowned, s.Timestamp) {
			times = append(times, s.Timestamp)
		}
	}
	return times
}

// disown notes an exporter's word about its scrape of some time, and returns the machines that it feeds.
func (t *targets) disown(target int64, rule *Rule, time int64) []string {
	t.mu.Lock()
	defer t.mu.Unlock()
	own := t.supply(target, rule)
	own.disowned = append(own.disowned[max(len(own.disowned)+1-maxDisowned, 0):], time)
	return slices.Sorted(maps.Keys(own.machines))
}

// hearDisowning gives the word of a health series to the plain streams on which it bears.
func (r *request) hearDisowning(name string, s *sent) {
	for i := 0; i < len(r.Rules) && health.MayDisown(name); i++ {
		rule := &r.Rules[i]
		for _, given := range s.samples {
			if !rule.mayBeDisowned() || !isReal(given) || !r.isPlausible(given.Timestamp) || !health.Disowns(name, s.labels.get, given.Value, rule.Name) {
				continue
			}
			for _, machine := range r.targets.disown(r.identify(s.labels).instance, rule, given.Timestamp) {
				d := r.deliveryFor(key{machine, rule})
				d.disowned = append(d.disowned, given.Timestamp)
				r.warn("collector", health.Warning, "machine", machine, "by", name, "collector", s.labels.get("collector"))
			}
		}
	}
}
