package relay

import (
	"slices"

	"github.com/lacuna-archive/lacuna/internal/feed/spool"
)

// Only another target of its job can show which metrics a target would give that is down from the start. That may come after a
// restart, and the stream must then still begin where the target did. So the spool has a note until the target is up or gone.

// downtime is the content of a [downNote], whose name has a machine and a job.
type downtime struct {
	metrics []downMetric
	// isOver says that the target has been up. Its first samples may come after that report.
	isOver bool
}

// downMetric says since when a target has been down while a plain metric was wanted.
type downMetric struct {
	name  string
	since int64
}

func (d downtime) sinceOf(metric string) int64 {
	at := slices.IndexFunc(d.metrics, func(m downMetric) bool { return m.name == metric })
	if at < 0 {
		return 0
	}
	return d.metrics[at].since
}

// noteDown takes in a report. Unless since is zero, its target has been down from then on, and never up.
func (t *targets) noteDown(r *report, since int64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	of := name{r.machine, r.job}
	d, isKnown := t.downs[of]
	switch {
	case r.machine == "" || d.isOver && (since == 0 || len(d.metrics) > 0) || !isKnown && (since == 0 || len(t.downs) >= spool.MaxSources):
	case r.gone:
		t.setDown(of, downtime{isOver: true})
	case r.up:
		t.setDown(of, downtime{d.metrics, true})
	case since != 0:
		for _, rule := range r.rules {
			if !rule.Sum && !t.fed[key{r.machine, rule}] && d.sinceOf(rule.As) == 0 {
				d = downtime{metrics: append(slices.Clip(d.metrics), downMetric{rule.As, since})}
				t.setDown(of, d)
			}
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

// notedDown returns since when a machine's target has been down for a source that has had no series, or zero.
func (t *targets) notedDown(k key, job string) int64 {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.fed[k] {
		return 0
	}
	return t.downs[name{k.machine, job}].sinceOf(k.rule.As)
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
		if t.downs[of].isOver {
			r.tx.SetNote(noteID(downNote, of, 0), nil)
		} else {
			r.save(0, &note{kind: downNote, name: of, down: t.downs[of]})
		}
	}
	t.unsavedDowns = nil
	r.undo = append(r.undo, func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		t.unsavedDowns = append(t.unsavedDowns, unsaved...)
	})
}
