package backup

import (
	"context"
	"slices"

	"github.com/lacuna-archive/lacuna/client"
)

// A backup knows where a source paused, but not always in which epoch: the epoch's readings may
// have expired, or it took none. Its marks then name a stand-in, and conflict with those of a backup
// that knew the epoch, although both say the same of every slot. So a mark that is refused is said
// again in the archive's own epochs. It counts as a conflict only if the archive disagrees about
// the readings.

// pause is a mark of a backup, and the time since which the source had taken nothing.
type pause struct {
	client.Mark
	since int64
}

// restate returns the anchors that tell an archive what a pause does, given the archive's stretches.
func restate(p pause, archive []stretch) (anchors []anchor, agrees bool) {
	for _, s := range slices.Backward(archive) {
		end := min(s.last.at, p.Through)
		switch {
		case s.first.at >= p.Through:
		case s.tail && s.first.at >= p.since:
			anchors = append(anchors, anchor{s.first.epoch, s.first.seq, end})
		case s.last.at <= p.Epoch:
			return anchors, p.Seq == 0
		case s.tail: // the archive has a pause from its end on, so the count there is the same
			return append(anchors, anchor{p.Epoch, p.Seq, end}), true
		case s.last.at <= p.since:
			return anchors, s.last.epoch == p.Epoch && s.last.seq == p.Seq
		case s.run == nil && s.first.at < p.since && s.last.at <= p.Through: // a gap's readings lie before the pause
			return append(anchors, anchor{s.last.epoch, s.last.seq, p.since}), true
		default:
			return nil, false
		}
	}
	return anchors, true
}

// crossesSeam tells whether the archive's tail from a seam ends in an epoch of the term before, at a count that agrees with
// a pause. No epoch can begin at that seam, so the tail stays.
func crossesSeam(p pause, archive []stretch, seam int64) bool {
	if len(archive) < 2 || !archive[0].tail || archive[0].first.at != seam {
		return false
	}
	end := archive[1].first
	return end.epoch < seam && (end.seq == 0 || end.epoch == p.Epoch && end.seq == p.Seq)
}

// lifeAt returns the life of the archive's source to which a mark goes. That may be of another term than in the backup.
func (r *restorer) lifeAt(ctx context.Context, mark client.Mark) (_ life, found bool, _ error) {
	listing, err := r.client.Machines(ctx, client.MatchMachines(mark.Machine))
	if err != nil {
		return life{}, false, err
	}
	lives := livesOf(listing.Machines)
	for _, m := range listing.Machines {
		if l, ok := lives[sourceName{m.Name, mark.Metric, m.Term}]; ok && l.end >= mark.Through {
			return l, true, nil
		}
	}
	return life{}, false, nil
}

// disputed is a pause that the archive has refused as a conflict.
type disputed struct {
	pause
	reason error
}

// rejoinAll comes last, when the archive has all else that the backup knows of the sources.
func (r *restorer) rejoinAll(ctx context.Context) error {
	return inParallel(ctx, len(r.disputed), func(ctx context.Context, i int) error {
		for _, d := range r.disputed[i] {
			err := r.restoreFrame(ctx, func(ctx context.Context, p *pass) error {
				return r.rejoin(ctx, d.pause, p.HorizonOf(d.Metric), d.reason)
			})
			if err != nil {
				return err
			}
		}
		return nil
	})
}

// rejoin restates a pause of a source that the archive has refused, for the reason given.
func (r *restorer) rejoin(ctx context.Context, p pause, horizon int64, reason error) error {
	if p.Through < horizon {
		return nil
	}
	l, found, err := r.lifeAt(ctx, p.Mark)
	if err != nil {
		return err
	} else if !found {
		r.refused.noteConflict(reason)
		return nil
	}
	match := client.MatchMachines(p.Machine)
	selection := client.Selection{Metric: p.Metric, From: horizon, To: client.MaxTime, Match: match}
	readings, err := r.client.Readings(ctx, selection)
	if err != nil {
		return err
	}
	var archive []stretch
	var crossed bool
	for i := range readings.Sources {
		if s := &readings.Sources[i]; termOf(s) == l.term {
			s.Tails = slices.DeleteFunc(s.Tails, client.Tail.Retracted)
			crossed = crossesSeam(p, stretches(s, l, horizon), l.seam)
			s.Tails = slices.DeleteFunc(s.Tails, isAnchor)
			archive = stretches(s, l, horizon)
		}
	}
	anchors, agrees := restate(p, archive)
	var w client.Write
	for _, a := range anchors {
		if !crossed || a.epoch != l.seam {
			w.Marks = append(w.Marks, a.mark(p.Machine, p.Metric))
		}
	}
	if len(w.Marks) > 0 {
		result, err := r.client.Write(ctx, &w)
		if err != nil {
			return err
		}
		agrees = agrees && len(result.Refused) == 0
	}
	if !agrees && !r.differsOnlyInNumbers(p, archive) {
		r.refused.noteConflict(reason)
	}
	return nil
}
