package pool

import (
	"cmp"
	"context"
	"slices"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/feed/cadence"
	"github.com/lacuna-archive/lacuna/model"
)

// A member that two consecutive rosters lack is ended at the first of them. The time since its last reading is a pause if no
// reading was due in it, and otherwise stays a tail. A member that returns before the archive could be told gets only pauses.

// mendFor is how long a late sample or marker may still close the tail before an absence.
const mendFor = 6 * model.Hour

// Standing is how far the feed has come with a member.
type Standing struct {
	// IsFed says that the feed has sources of it, and IsDeclared that the archive has all of those as they are.
	IsFed, IsDeclared bool
	// IsKept says that the feed scrapes it itself, so that it cannot end.
	IsKept bool
	// Last is the time of its last reading, and Reach where the numbers of its sources end.
	Last, Reach int64
}

// Leave is an absence whose pauses are to be numbered.
type Leave struct {
	Machine string
	Absence
	// Until is where they end, unless a reading follows.
	Until int64
	// IsClean says that no later call could make a pause begin earlier, and Resumes that each source has a reading after the absence.
	IsClean, Resumes bool

	interval int64
	of       *Absence
}

// Follows tells whether no reading was due between one of some time and the absence.
func (l *Leave) Follows(last int64) bool {
	hasStopped := l.Stopped != 0 && last >= l.Stopped && l.Latest+l.interval+l.Slack() > l.Listed
	return last+l.interval-l.interval/50 > l.From || hasStopped
}

// Slack returns how much later than it was due a reading may be.
func (l *Leave) Slack() int64 { return l.interval / 10 }

// isEnding tells whether the archive has been asked for an end, and has not answered.
func (m *member) isEnding() bool {
	return slices.ContainsFunc(m.Absences, func(a *Absence) bool { return a.End != 0 && !a.HasEnded })
}

// settleDepartures numbers the pauses of absences, and ends the members that are still absent.
func (k *Keeper) settleDepartures(ctx context.Context) error {
	now := k.Now().UnixMilli()
	due := k.dueLeaves(now)
	if len(due) == 0 {
		return nil
	}
	var leaves, ending []*Leave
	for _, l := range due {
		standing := k.Feed.Standing(l.Machine)
		switch {
		case standing.IsKept:
			continue
		case l.End != 0:
			l.Until = l.End
		case l.Due != 0:
			l.Until = model.Floor(cmp.Or(l.Broke, l.To), k.Period)
		case (k.Command != "" || standing.Last >= l.From) && now < max(standing.Last, l.From)+cadence.Hold(k.Interval)+k.Settling:
			continue // a reading outranks the roster, and one may be on its way
		default:
			l.Until = max(model.Ceil(l.From, k.Period), standing.Reach)
			if standing.Reach > l.To+k.Period {
				continue
			}
		}
		leaves = append(leaves, l)
		if !l.HasEnded && (l.End != 0 || l.Due == 0 && standing.IsDeclared) {
			ending = append(ending, l)
		}
	}
	err := k.Feed.Rest(leaves)
	if err != nil {
		return err
	}
	k.changeLeaves(leaves, func(l *Leave) { l.of.Rested, l.of.HasResumed = l.Until, l.Resumes })
	err = k.end(ctx, ending)
	if err != nil {
		k.tryAllAgain()
	}
	k.forget(leaves, now)
	return err
}

func (k *Keeper) dueLeaves(now int64) (due []*Leave) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.noteReports()
	for name, m := range k.members {
		if len(m.Absences) > 0 {
			k.noteStop(m)
		}
		for _, a := range m.Absences {
			if a.IsSure && a.isDue(now) {
				due = append(due, &Leave{Machine: name, Absence: *a, interval: k.Interval, of: a})
			}
		}
	}
	return due
}

// changeLeaves alters the absences of some leaves, and stores those that have changed.
func (k *Keeper) changeLeaves(leaves []*Leave, alter func(*Leave)) {
	k.mu.Lock()
	for _, l := range leaves {
		before := *l.of
		if alter(l); *l.of != before {
			k.changed[l.Machine] = true
		}
	}
	hasChanged := len(k.changed) > 0
	k.mu.Unlock()
	if hasChanged {
		k.store()
	}
}

// end has the archive end the members of some leaves. The ledger has each end before the archive does, since no pause may lie beyond one.
func (k *Keeper) end(ctx context.Context, leaves []*Leave) error {
	if len(leaves) == 0 {
		return nil
	}
	var names []string
	for _, l := range leaves {
		names = append(names, l.Machine)
	}
	known, err := k.Spool.Terms(ctx, names)
	if err != nil {
		return err
	}
	ends := map[string]client.Machine{}
	k.changeLeaves(leaves, func(l *Leave) {
		terms, a := known[l.Machine], l.of
		if len(terms) == 0 || a.From != l.From { // its first samples may be on their way
			a.End = 0
			return
		}
		latest := &terms[len(terms)-1]
		switch ended := slices.IndexFunc(terms, func(t client.Machine) bool { return t.End != nil && *t.End == a.End }); {
		case ended >= 0:
			a.HasEnded = true
		case a.Due != 0:
			a.End = 0
		case latest.End != nil:
			a.End, a.HasEnded = *latest.End, true
		case !k.Has(func(name string) string { return latest.Labels[name] }): // it has left the pool, and runs on
			a.End, a.HasEnded = a.From, true
		default:
			a.End = l.Until
			ends[l.Machine] = client.Machine{Name: latest.Name, Term: latest.Term, End: new(a.End)}
		}
	})
	refused, err := k.Spool.Retire(ctx, ends, known)
	k.changeLeaves(leaves, func(l *Leave) {
		_, isAsked := ends[l.Machine]
		switch a := l.of; {
		case !isAsked || a.End == 0:
		case refused[l.Machine] != nil: // as when it has later readings
			a.End, a.Listed, a.From = 0, a.To, max(a.From, a.To)
		case err == nil:
			a.HasEnded = true
		}
	})
	for name, why := range refused {
		k.warnMember.Do(func() {
			k.Log.Warn("rosters lack a machine that the archive will not end", "pool", k.Name, "machine", name, "error", why)
		})
	}
	return err
}

// forget drops the absences that are done with, and the members of which nothing is left.
func (k *Keeper) forget(leaves []*Leave, now int64) {
	k.changeLeaves(leaves, func(l *Leave) {
		m, a := k.members[l.Machine], l.of
		isDone := m != nil && l.IsClean && a.From == l.From && (l.HasEnded || l.Resumes && l.End == 0) && (a.Due != 0 || len(m.Visits) == 0)
		isGivenUp := now-a.From > keepFor || now-a.From > mendFor && (a.HasEnded || a.HasResumed)
		if m == nil || !isDone && !isGivenUp {
			return
		}
		m.Absences, k.changed[m.Name] = slices.DeleteFunc(m.Absences, func(other *Absence) bool { return other == a }), true
		if !m.IsListed && len(m.Absences)+len(m.Visits) == 0 {
			delete(k.members, m.Name)
			k.forgotten[m.Name] = true
		}
	})
}
