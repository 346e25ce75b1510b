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
	l.planning.Lock() // so no attempt is under way
	s, reigning := l.Current(), l.lasting.Err() == nil && l.reign.Lasts()
	l.planning.Unlock()
	if len(s.Ending) == 0 || !reigning {
		return reigning
	}
	var lifts []model.Fact
	for _, end := range s.Ending {
		if s.MachineByID(end.Source.Machine()) != nil {
			lifts = append(lifts, end.Lift())
		}
	}
	if len(judgeEnds(l.lasting, l.cfg.SaveEnds, s, lifts)) > 0 {
		return false
	}
	_, err := l.edit(func(now *inventory.Snapshot) (*inventory.Change, error) {
		change := now.Next()
		change.Ending = now.Ending[len(s.Ending):] // others only append
		return change, nil
	})
	return err == nil
}
