package backup

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/wire"
)

// A machine of the backup may have a namesake in the archive that is declared otherwise. They may be one machine, which
// must not count twice, or two, which must both count. Only a person knows, so a restore looks for these before it changes anything.

// EveryClash, in one of two opposite [Options], stands for all the machines that neither names.
const EveryClash = "*"

// says tells whether one of two opposite options is for a machine.
func says(this, other []string, name string) bool {
	return slices.Contains(this, name) || slices.Contains(this, EveryClash) && !slices.Contains(other, name)
}

// ClashKind is what a restore must be told about a machine.
type ClashKind int

const (
	// Namesake is declared otherwise in the archive. It needs [Options.OneMachine] or [Options.TwoMachines].
	Namesake ClashKind = iota
	// Overtaken has been written past a term that the backup brings. It needs [Options.OneMachine].
	Overtaken
	// Reset has readings in the time of a reset that the backup brings. It needs [Options.DropReadings] or [Options.KeepReadings].
	Reset
	// SecondName is a NAME@SITE that shares some time with a NAME at that site, and only one of them is the backup's. It needs
	// [Options.TwoMachines] by that name, or a void of the archive's.
	SecondName
)

// Clash is a machine of the backup that does not fit the archive's.
type Clash struct {
	Name string
	Kind ClashKind
	// Reason is the first difference.
	Reason string
}

// ClashError refuses a restore that has not been told of some clashes. Nothing has been changed.
type ClashError struct{ Clashes []Clash }

func (e *ClashError) Error() string {
	return fmt.Sprintf("the archive has %d of the backup's machines otherwise, such as %q", len(e.Clashes), e.Clashes[0].Name)
}

// check refuses options that contradict each other.
func (o Options) check() error {
	for _, name := range o.OneMachine {
		if slices.Contains(o.TwoMachines, name) {
			return fmt.Errorf("%q is given both as one machine and as two: leave one out", name)
		}
	}
	for _, name := range o.DropReadings {
		if slices.Contains(o.KeepReadings, name) {
			return fmt.Errorf("the readings of %q are both to be dropped and to be kept: leave one out", name)
		}
	}
	return nil
}

// settleClashes refuses a restore that has not been told enough. Known has the machines that a backup has brought to the archive.
func (r *restorer) settleClashes(ctx context.Context, known, others []terms) error {
	for _, name := range slices.Concat(r.OneMachine, r.TwoMachines, r.DropReadings, r.KeepReadings) {
		if name != EveryClash && r.target.machines[name] == nil && !r.isSiteName(name) {
			return fmt.Errorf("nothing is restored, since the archive has no machine %q with which one could clash: check the name", name)
		}
	}
	untold, err := r.settleNamesakes(ctx, others)
	if err != nil {
		return err
	}
	more, err := r.findOvertaken(ctx, known)
	if err != nil {
		return err
	}
	untold = slices.Concat(untold, more, r.findSecondNames(others))
	if untold != nil {
		return &ClashError{untold}
	}
	return nil
}

// settleNamesakes decides which machines are one with their namesakes, and returns the clashes of which it has not been told.
func (r *restorer) settleNamesakes(ctx context.Context, machines []terms) (untold []Clash, _ error) {
	var open []placed
	for _, m := range machines {
		namesake := r.target.machines[m.name()]
		switch {
		case namesake == nil || r.isAnother(m, namesake) || r.taken[m.name()]:
		case slices.Contains(r.TwoMachines, m.name()):
			r.apart[m.name()] = true
		case !endsBefore(m, namesake) && !endsBefore(namesake, m):
			open = append(open, placed{m, m.name()})
		}
	}
	clashes, err := r.findClashes(ctx, Namesake, open)
	for _, c := range clashes {
		switch {
		case says(r.OneMachine, r.TwoMachines, c.Name):
			r.known[c.Name] = true
		case says(r.TwoMachines, r.OneMachine, c.Name):
			r.apart[c.Name] = true
		default:
			untold = append(untold, c)
		}
	}
	return untold, err
}

// findClashes tries to join machines with those of the archive, and halves those that are too many or refused.
func (r *restorer) findClashes(ctx context.Context, kind ClashKind, machines []placed) ([]Clash, error) {
	if len(machines) == 0 {
		return nil, nil
	}
	if len(machines) <= frameMachines {
		switch err := r.try(ctx, wire.Restore{}, machines...); {
		case !disagrees(err):
			return nil, err
		case len(machines) == 1:
			return []Clash{{machines[0].name(), kind, differenceIn(err)}}, nil
		}
	}
	first, err := r.findClashes(ctx, kind, machines[:len(machines)/2])
	if err != nil {
		return nil, err
	}
	second, err := r.findClashes(ctx, kind, machines[len(machines)/2:])
	return append(first, second...), err
}

// try is place, but changes nothing.
func (r *restorer) try(ctx context.Context, step wire.Restore, machines ...placed) error {
	step.Try, step.Terms = true, wire.TermsByTime
	var entries []client.Machine
	for _, m := range machines {
		if !r.known[m.name()] {
			step.Terms = wire.TermsAgree
			if r.wouldGainHold(m.terms, r.target.machines[m.as]) {
				return errGainsHold
			}
		}
		entries = append(entries, r.entries(m)...)
	}
	_, err := r.client.Declare(ctx, client.Declaration{Backdate: true, Machines: entries, Restore: &step})
	return err
}

var errGainsHold = &client.Error{Code: client.CodeConflict, Message: "the archive gives it a hold, and the backup none"}

// differenceIn returns the refusal of a declaration without its remedy, which is not one for a restore.
func differenceIn(refusal error) string {
	difference, _, _ := strings.Cut(refusal.Error(), "; ")
	return difference
}
