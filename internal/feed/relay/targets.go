package relay

import (
	"cmp"
	"sync"

	"github.com/lacuna-archive/lacuna/internal/feed/spool"
	"github.com/lacuna-archive/lacuna/model"
)

// report is a sample of the metric up, by which a sender tells whether it could scrape a target.
type report struct {
	// machine is empty if the report does not name it. instance then tells the target from others of its job.
	machine, instance, job string
	// target and replica are as in a [sample].
	time, target, replica int64
	// gone says that it is a stale marker: the sender no longer has the target.
	up, gone bool
	// rules are those whose matchers the target's labels do not rule out.
	rules []*Rule
}

func (r *report) failed() bool { return !r.up && !r.gone }

// targets works out which sources a target would feed if it has been down from the start. Without
// them, a total that lacks the machine would be called complete.
type targets struct {
	mu       sync.Mutex
	jobs     map[string]*job
	machines map[string]map[string]*target // by machine and job
	// fed holds the sources that have had a series.
	fed map[key]bool
	// named holds the machine of each target that has given a series, by [anySibling].
	named    map[int64]string
	supplies map[supplyKey]map[string]bool
	// downs is by machine and job; see downs.go.
	downs        map[name]downtime
	unsavedDowns []name
}

type job struct {
	// wasUp is set once any of its targets has been scraped, and gives holds what those had.
	wasUp bool
	gives map[*Rule]bool
	// signs holds those whose series name the job. A recording rule may have dropped the label from others.
	signs map[*Rule]bool
}

type target struct {
	// upSince and downSince are the times of its earliest reports of each kind, or Forever.
	upSince, downSince int64
}

func (t *targets) makeRoom() {
	if t.jobs == nil || len(t.jobs)+len(t.machines)+len(t.named)/2 > spool.MaxSources {
		t.jobs, t.machines, t.named = map[string]*job{}, map[string]map[string]*target{}, map[int64]string{}
	}
}

func (t *targets) job(name string) *job {
	if t.makeRoom(); t.jobs[name] == nil {
		t.jobs[name] = &job{gives: map[*Rule]bool{}, signs: map[*Rule]bool{}}
	}
	return t.jobs[name]
}

// gives notes that a machine has a series for a rule.
func (t *targets) gives(machine, job string, target int64, rule *Rule) {
	t.mu.Lock()
	defer t.mu.Unlock()
	own := t.job(job)
	own.gives[rule], own.signs[rule] = true, true
	t.noteFed(key{machine, rule})
	t.named[anySibling(target)] = machine
	t.noteSupply(target, key{machine, rule})
	if job == "" { // a recording rule has dropped the label
		for name := range t.machines[machine] {
			t.job(name).gives[rule] = true
		}
	}
}

// downBefore returns since when a machine's target had been down, if that lasted from its start until a source's first sample.
func (t *targets) downBefore(k key, job string, first int64) (down downMetric) {
	t.mu.Lock()
	defer t.mu.Unlock()
	one := cmp.Or(t.machines[k.machine][job], &target{model.Forever, model.Forever})
	noted := t.downs[name{k.machine, job}]
	if noted.upSince == 0 || first <= noted.upSince {
		down = noted.of(k.rule.As)
	}
	down.since = earlier(down.since, one.downSince)
	if down.since < first && first <= one.upSince && !t.fed[k] {
		return down
	}
	return downMetric{}
}

func (t *targets) noteFed(k key) {
	if t.fed == nil || len(t.fed) > 2*spool.MaxSources {
		t.fed = map[key]bool{}
	}
	t.fed[k] = true
}

// resume takes up a source of the spool, and a target that has fed it, unless that is zero.
func (t *targets) resume(k key, target int64) {
	t.noteFed(k)
	t.makeRoom()
	if target != 0 {
		t.named[anySibling(target)] = k.machine
		t.noteSupply(target, k)
	}
}

// machineOf returns the machine that a target's series have named, if it has given any.
func (t *targets) machineOf(target int64) string {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.named[anySibling(target)]
}

// hasGiven tells whether a job has given a series for a rule, since the relay's start.
func (t *targets) hasGiven(job string, rule *Rule) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.jobs[job] != nil && t.jobs[job].signs[rule]
}

func (t *targets) feeds(k key) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.fed[k]
}

// expected takes in a report. If the target had not been up before, it returns the rules that others of
// its job feed. If the whole job is down, that could be any, once two more scrapes have shown it.
func (t *targets) expected(r report, interval int64) (rules []*Rule, since int64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	j, since := t.job(r.job), t.neverUpSince(cmp.Or(r.machine, "\n"+r.instance), &r)
	if j.wasUp = j.wasUp || r.up; since == 0 {
		return nil, 0
	}
	for _, rule := range r.rules {
		if j.gives[rule] || !j.wasUp && r.time-since > interval*3/2 {
			rules = append(rules, rule)
		}
	}
	return rules, since
}

// neverUpSince takes in a report about what has some name in its job. It returns since when that has been down, or
// zero if it has been up before.
func (t *targets) neverUpSince(name string, r *report) int64 {
	if t.machines[name] == nil {
		t.machines[name] = map[string]*target{}
	}
	one := t.machines[name][r.job]
	if one == nil {
		one = &target{model.Forever, model.Forever}
		t.machines[name][r.job] = one
	}
	if r.up {
		one.upSince = min(one.upSince, r.time)
	}
	if r.time >= one.upSince {
		return 0
	}
	one.downSince = min(one.downSince, r.time)
	return one.downSince
}
