package backup

import (
	"cmp"
	"errors"
	"fmt"
	"sync"

	"github.com/lacuna-archive/lacuna/client"
)

// refusals is what a restore could not save.
type refusals struct {
	mu    sync.Mutex
	count int64
	// conflict is the first fact that the archive has otherwise, and other the first of the rest.
	conflict, other error
}

func (r *refusals) note(err error) { r.add(&r.other, err) }

func (r *refusals) noteConflict(err error) { r.add(&r.conflict, err) }

func (r *refusals) add(first *error, err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.count, *first = r.count+1, cmp.Or(*first, err)
}

// first returns the one to report. Nobody can mend a conflict, so it must not hide any other.
func (r *refusals) first() error { return cmp.Or(r.other, r.conflict) }

func reasonOf(refusal client.Refusal, metric, machine string) error {
	return fmt.Errorf("of %s on %s: %w", metric, machine, &client.Error{Code: refusal.Code, Message: refusal.Message})
}

var errLacksStream = errors.New("some facts lie in a later term of the archive, which lacks their stream, " +
	"so they are left out: restore into an empty archive")

// salvage returns the parts of a refused run that are to be sent again. A run is refused whole for any one of its readings.
func (r *restorer) salvage(run client.Run, refusal client.Refusal, all rivals) []client.Run {
	if n := run.Len(); n > 1 && (refusal.Code == client.CodeConflict || refusal.Code == client.CodeInvalid) {
		return []client.Run{partOf(run, 0, n/2), partOf(run, n/2, n)}
	}
	if name := (sourceName{machine: run.Machine, metric: run.Metric}); refusal.Code == client.CodeConflict {
		all[name] = append(all[name], rival{run, refusal})
	} else {
		r.giveUp(refusal, run.Metric, run.Machine, run.Times[0])
	}
	return nil
}

// giveUp notes a refused fact of some time.
func (r *restorer) giveUp(refusal client.Refusal, metric, machine string, when int64) {
	switch {
	case refusal.Code == client.CodeConflict:
		r.refused.noteConflict(reasonOf(refusal, metric, machine))
	case refusal.Code == client.CodeInvalid && r.target.machines[machine].lacks(metric, when):
		r.refused.note(fmt.Errorf("%s of %s: %w", metric, machine, errLacksStream))
	default:
		r.refused.note(reasonOf(refusal, metric, machine))
	}
}

// lacks tells whether the term of some time has no stream of a metric.
func (t terms) lacks(metric string, when int64) bool {
	term := t.at(when)
	return term != nil && term.Streams[metric].Period == 0
}

// partOf returns the readings from i to j of a run with times.
func partOf(run client.Run, i, j int) client.Run {
	run.Seq, run.Times = run.Seq+int64(i), run.Times[i:j]
	if run.Scrapes != nil {
		run.Scrapes = run.Scrapes[i:j]
	} else {
		run.Values = run.Values[i:j]
	}
	return run
}
