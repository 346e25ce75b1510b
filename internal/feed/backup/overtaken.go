package backup

import (
	"context"
	"fmt"
	"slices"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/wire"
)

// A producer may write between the restores of an older backup and a newer one. Its readings may then lie in the way of a
// term that the newer one brings, or in the time of a reset, where they look like the dropped ones. A restore hides and
// splits nothing unless it is told to.

var (
	errOvertaken = &client.Error{Code: client.CodeConflict, Message: "its readings lie in the way of a term of the backup: " +
		"add --one-machine to restore that under another name"}
	errMayBeDropped = &client.Error{Code: client.CodeConflict, Message: "it has readings in the time of a reset: " +
		"add --drop-readings or --keep-readings"}
)

func (o Options) drops(name string) bool { return says(o.DropReadings, o.KeepReadings, name) }

func (o Options) keeps(name string) bool { return says(o.KeepReadings, o.DropReadings, name) }

// maySplit tells whether terms of a known machine may go under another name.
func (r *restorer) maySplit(name string) bool {
	return says(r.OneMachine, r.TwoMachines, name) || r.drops(name) && len(r.listed[name].beyond(nil, wire.ResetAway)) > 0
}

// findOvertaken returns the clashes of known machines of which the restore has not been told.
func (r *restorer) findOvertaken(ctx context.Context, machines []terms) (untold []Clash, _ error) {
	var open []placed
	for _, m := range machines {
		homes := r.homes(m)
		if len(homes) == 1 && len(r.newResets(m, homes[0])) > 0 {
			if err := r.try(ctx, wire.Restore{Refit: true}, placed{m, homes[0]}); err == nil {
				continue
			} else if !disagrees(err) {
				return nil, err
			}
		}
		suspect, err := r.suspectTime(ctx, m, homes)
		switch {
		case err != nil:
			return nil, err
		case suspect != "":
			untold = append(untold, Clash{m.name(), Reset, suspect})
		case !r.maySplit(m.name()) && r.bringsTerm(m, homes):
			open = append(open, placed{m, homes[0]})
		}
	}
	clashes, err := r.findClashes(ctx, Overtaken, open)
	return append(untold, clashes...), err
}

// suspectTime spells a time in which a machine has facts that may be dropped ones, unless the restore has been told.
func (r *restorer) suspectTime(ctx context.Context, m terms, homes []string) (string, error) {
	if r.drops(m.name()) || r.keeps(m.name()) {
		return "", nil
	}
	for _, home := range homes {
		spans, err := r.droppedTime(ctx, m, home)
		if err != nil {
			return "", err
		} else if len(spans) > 0 {
			return fmt.Sprintf("a reset has dropped facts of %s, and the archive has some from %s to %s",
				spans[0].Metric, spellTime(spans[0].From), spellTime(spans[0].To)), nil
		}
	}
	return "", nil
}

// bringsTerm tells whether a machine of the backup has a term that changes what the archive has for its time. One that was
// only planned is no news if this backup, or a later one, has been restored. Nor is one that has expired from its own archive.
func (r *restorer) bringsTerm(m terms, homes []string) bool {
	seen := r.own || slices.ContainsFunc(r.lineage.Histories, func(h wire.Coverage) bool {
		return h.Newest.Archive == r.header.archive() && h.Newest.Began >= r.header.Began
	})
	return slices.ContainsFunc(m, func(term client.Machine) bool {
		return (!seen || !r.wasPlanned(term)) && !slices.ContainsFunc(homes, func(home string) bool {
			has := r.target.machines[home].at(sinceOf(&term))
			return has == nil && r.own || has != nil && isAlike(has, &term)
		})
	})
}
