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
	// owedSince is set in the delivery for a sum: since when the target has been down, if its job has parts in such sums.
	// wasUp then tells whether its instance has been up before.
	owedSince int64
	wasUp     bool
	// mayGive is set there if it is up, and series that name no job may be its own.
	mayGive bool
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
	named map[int64]string
	// failing holds the first failed scrape of each target that is down.
	failing map[int64]int64
	// resumed holds the targets that had series in the sums of the spool, which shows that their jobs sign those.
	resumed map[targetPart]bool
}

type targetPart struct {
	target int64 // by [anySibling]
	rule   *Rule
}

type job struct {
	// wasUp is set once any of its targets has been scraped, and gives holds what those had.
	wasUp bool
	gives map[*Rule]bool
	// signs holds those whose series name the job. The others are a guess, since a recording rule has dropped the label.
	signs map[*Rule]bool
}

type target struct {
	// upSince and downSince are the times of its earliest reports of each kind, or Forever.
	upSince, downSince int64
}

func (t *targets) makeRoom() {
	if t.jobs == nil || len(t.jobs)+len(t.machines)+(len(t.named)+len(t.failing)+len(t.resumed))/2 > spool.MaxSources {
		t.failing, t.resumed = map[int64]int64{}, map[targetPart]bool{}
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
	if job == "" { // a recording rule has dropped the label
		for name := range t.machines[machine] {
			t.job(name).gives[rule] = true
		}
	}
}

func (t *targets) noteFed(k key) {
	if t.fed == nil || len(t.fed) > 2*spool.MaxSources {
		t.fed = map[key]bool{}
	}
	t.fed[k] = true
}

// resume takes up a source of the spool, and the targets that have fed it.
func (t *targets) resume(k key, m *memo) {
	t.noteFed(k)
	t.makeRoom()
	if m.ownerTarget != 0 {
		t.named[anySibling(m.ownerTarget)] = k.machine
	}
	for i := range m.members {
		if target := m.members[i].target; target != 0 {
			t.named[anySibling(target)] = k.machine
			if m.members[i].last != 0 {
				t.resumed[targetPart{anySibling(target), k.rule}] = true
			}
		}
	}
}

// machineOf returns the machine that a target's series have named, if it has given any.
func (t *targets) machineOf(target int64) string {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.named[anySibling(target)]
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

// owes takes in a report, and returns its owedSince and wasUp for a sum. A machine may have several targets in one job.
func (t *targets) owes(r *report, rule *Rule) (since int64, wasUp bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	j, here := t.job(r.job), t.machines[r.machine][r.job]
	if !r.failed() && r.time >= t.failing[r.target] {
		delete(t.failing, r.target)
	}
	if part := (targetPart{anySibling(r.target), rule}); t.resumed[part] {
		j.signs[rule] = true
		delete(t.resumed, part)
	}
	if r.gone {
		return 0, false
	}
	// A machine's series that name no job come from one that has been up there.
	gives := j.signs[rule] || j.gives[rule] && here != nil && here.upSince != model.Forever
	since = t.neverUpSince("\n"+r.instance, r)
	if r.mayGive = r.up && gives && !j.signs[rule]; r.up || !gives {
		return 0, false
	}
	if since != 0 {
		return since, false
	}
	t.failing[r.target] = min(cmp.Or(t.failing[r.target], r.time), r.time)
	return t.failing[r.target], true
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
