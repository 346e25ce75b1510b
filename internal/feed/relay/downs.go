package relay

import (
	"slices"
	"time"

	"github.com/lacuna-archive/lacuna/internal/feed/spool"
)

// Only another target of its job can show which metrics a target would give that is down from the start. That may come after a
// restart, and the stream must then still begin where the target did. So the spool has a note until the target has given them.
// A stale marker does not end the note, since the target may return.

// downtime is the content of a [downNote], whose name has a machine and a job.
type downtime struct {
	metrics []downMetric
	// upSince is the time of the target's earliest up of 1, or zero. Its first samples may come after that report.
	upSince int64
	// heard is when the target came up or was last found down, by the relay's clock, to within a day.
	heard int64
}

// samplesLag is how far a sender's samples may be behind its reports. Prometheus keeps what it has not sent for that long.
const samplesLag = 2 * time.Hour

// downMetric says since when a target has been down while a plain metric was wanted.
type downMetric struct {
	name  string
	since int64
	// noted is when the relay learnt of that, by its own clock. The flags that it had then describe the machine.
	noted int64
}

func (d downtime) of(metric string) downMetric {
	at := slices.IndexFunc(d.metrics, func(m downMetric) bool { return m.name == metric })
	if at < 0 {
		return downMetric{}
	}
	return d.metrics[at]
}

func (d *delivery) addDowntime(down downMetric) {
	d.downSince, d.downNoted = earlier(d.downSince, down.since), earlier(d.downNoted, down.noted)
}

// noteDown takes in a report that is no stale marker. Unless since is zero, its target has been down from then on,
// and has not been up since the relay's start.
func (t *targets) noteDown(r *report, since, now int64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	of := name{r.machine, r.job}
	d, isKnown := t.downs[of]
	switch {
	case r.machine == "" || !isKnown && (since == 0 || len(t.downs) >= spool.MaxSources):
	case r.up && earlier(d.upSince, r.time) != d.upSince:
		t.setDown(of, downtime{d.metrics, r.time, now})
	case since != 0:
		isAgain, known := d.upSince != 0 && since > d.upSince, len(d.metrics)
		if isAgain && since-d.upSince > samplesLag.Milliseconds() { // it was up without those metrics
			d.metrics = nil
		}
		if isAgain {
			d.upSince = 0
		}
		for _, rule := range r.rules {
			if !rule.Sum && !t.fed[key{r.machine, rule}] && d.of(rule.As).since == 0 {
				d.metrics = append(slices.Clip(d.metrics), downMetric{rule.As, since, now})
			}
		}
		if isAgain || len(d.metrics) > known || isKnown && distance(now, d.heard) > (24*time.Hour).Milliseconds() {
			t.setDown(of, downtime{d.metrics, d.upSince, now})
		}
	}
}

// forgetDowns removes the notes whose metrics have all come, and those that were last heard of before some time.
func (r *request) forgetDowns(before int64) {
	t := &r.targets
	t.mu.Lock()
	defer t.mu.Unlock()
	for of, d := range t.downs {
		isAwaited := func(m downMetric) bool { return !t.fed[key{of.machine, r.ruleAs(m.name)}] }
		if d.heard < before || d.upSince != 0 && !slices.ContainsFunc(d.metrics, isAwaited) {
			delete(t.downs, of)
			t.unsavedDowns = append(t.unsavedDowns, of)
		}
	}
}

func (t *targets) setDown(of name, d downtime) {
	t.resumeDown(of, d)
	t.unsavedDowns = append(t.unsavedDowns, of)
}

func (t *targets) resumeDown(of name, d downtime) {
	if t.downs == nil {
		t.downs = map[name]downtime{}
	}
	t.downs[of] = d
}

// notedDown returns since when a machine's target has been down for a source that has had no series, if it has.
func (t *targets) notedDown(k key, job string) downMetric {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.fed[k] {
		return downMetric{}
	}
	return t.downs[name{k.machine, job}].of(k.rule.As)
}

// saveDowns stores the notes that have changed.
func (r *request) saveDowns() {
	t := &r.targets
	t.mu.Lock()
	defer t.mu.Unlock()
	unsaved := t.unsavedDowns
	if len(unsaved) == 0 {
		return
	}
	for _, of := range unsaved {
		d, isKept := t.downs[of]
		if isKept {
			r.tx.RememberFlags()
			r.save(0, &note{kind: downNote, name: of, down: d})
		} else {
			r.tx.SetNote(noteID(downNote, of, 0), nil)
		}
	}
	t.unsavedDowns = nil
	r.undo = append(r.undo, func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		t.unsavedDowns = append(t.unsavedDowns, unsaved...)
	})
}
