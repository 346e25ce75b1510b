package keeper

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"time"

	"github.com/lacuna-archive/lacuna/internal/base/sleep"
	"github.com/lacuna-archive/lacuna/internal/inventory"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// A machine's end races with its writes, so it is first saved as End facts on the machine's shard.
// The leader lists those facts in the inventory before it saves them, and takes them off the list
// with the change that retires the machine. Whatever stays listed belongs to an attempt that lost
// a race or its leader, and is lifted.

const endsTimeout = 20 * time.Second

// failedEnds says, by machine, why it cannot be retired.
type failedEnds map[string]error

// judgeEnds checks or saves End facts.
func judgeEnds(ctx context.Context, step EndsFunc, s *inventory.Snapshot, ends []model.Fact) failedEnds {
	if len(ends) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, endsTimeout)
	defer cancel()
	verdicts, err := step(ctx, s, ends)
	if err != nil {
		verdicts = slices.Repeat([]error{err}, len(ends))
	}
	failed := failedEnds{}
	for i, verdict := range verdicts {
		machine, metric := s.MachineByID(ends[i].Source.Machine()).Name, s.MetricName(ends[i].Source.Metric())
		if conflict, ok := errors.AsType[*model.Conflict](verdict); ok {
			failed[machine] = wire.Errorf(http.StatusConflict, wire.CodeConflict,
				"machine %q, stream %q: %s; give a later time", machine, metric, conflict.Reason)
		} else if verdict != nil {
			failed[machine] = wire.Unavailablef("the end of machine %q cannot be saved now (%v); send the declaration again", machine, verdict)
		}
	}
	return failed
}

// against returns the first failure that concerns a declaration.
func (f failedEnds) against(d *wire.Declaration) error {
	for _, m := range d.Machines {
		if err := f[m.Name]; err != nil && mayEnd(&m) {
			return err
		}
	}
	return nil
}

// mayEnd tells whether an entry can end a source.
func mayEnd(m *wire.Machine) bool {
	for _, s := range m.Streams {
		if s.End != nil {
			return true
		}
	}
	return m.End != nil || m.Term > 1
}

// liftFailedEnds lets the sources of failed retirements take readings again.
func (l *leader) liftFailedEnds() {
	for range l.Watch(l.lasting) {
		for len(l.Current().Ending) > 0 && !l.lift() && sleep.For(l.lasting, surveyBusy) == nil {
		}
	}
}

// lift reports whether it has lifted all that was listed.
func (l *leader) lift() bool {
	s, err := l.abandonedEnds()
	if err != nil || len(s.Ending) == 0 {
		return err == nil
	}
	var lifts []model.Fact
	attempts := map[int64]bool{} // an attempt lists all its ends at once
	for _, end := range s.Ending {
		if attempts[end.Seq] = true; s.MachineByID(end.Source.Machine()) != nil {
			lifts = append(lifts, end.Lift())
		}
	}
	if len(judgeEnds(l.lasting, l.cfg.SaveEnds, s, lifts)) > 0 {
		return false
	}
	_, err = l.edit(func(now *inventory.Snapshot) (*inventory.Change, error) {
		change := now.Next()
		change.Ending = slices.DeleteFunc(slices.Clone(now.Ending), func(end model.Fact) bool { return attempts[end.Seq] })
		return change, nil
	})
	return err == nil
}

// abandonedEnds returns a snapshot whose listed ends can never take effect. Only one that this reign has
// committed proves that: the ledger also takes a successor's changes from any peer, long before Raft
// tells this node that it is deposed, and those list ends that are being saved.
func (l *leader) abandonedEnds() (*inventory.Snapshot, error) {
	l.planning.Lock() // so no attempt is under way
	defer l.planning.Unlock()
	s, err := l.Current(), l.lasting.Err()
	if err != nil || len(s.Ending) == 0 {
		return s, err
	}
	if s.Branch() != l.branch {
		if s, err = l.commit(s.Next()); err == nil && s.Branch() != l.branch {
			err = notLeader(l.cfg.Name + " no longer leads")
		}
	}
	return s, err
}
