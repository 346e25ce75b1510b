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

// EveryClash, in [Options.OneMachine] or [Options.TwoMachines], stands for all that neither names.
const EveryClash = "*"

// Clash is a machine whose namesake in the archive is declared otherwise.
type Clash struct {
	Name string
	// Reason is the first difference.
	Reason string
}

// ClashError refuses a restore that has not been told of some clashes. Nothing has been changed.
type ClashError struct{ Clashes []Clash }

func (e *ClashError) Error() string {
	return fmt.Sprintf("the archive declares %d of the backup's machines otherwise, such as %q", len(e.Clashes), e.Clashes[0].Name)
}

// check refuses options that contradict each other.
func (o Options) check() error {
	for _, name := range o.OneMachine {
		if slices.Contains(o.TwoMachines, name) {
			return fmt.Errorf("%q is given both as one machine and as two: leave one out", name)
		}
	}
	return nil
}

// settleClashes decides, for the machines that no backup has brought to the archive, which are one with their namesakes.
func (r *restorer) settleClashes(ctx context.Context, machines []terms) error {
	for _, name := range slices.Concat(r.OneMachine, r.TwoMachines) {
		if name != EveryClash && r.target.machines[name] == nil {
			return fmt.Errorf("nothing is restored, since the archive has no machine %q with which one could clash: check the name", name)
		}
	}
	var open []terms
	for _, m := range machines {
		namesake := r.target.machines[m.name()]
		switch {
		case namesake == nil || r.isAnother(m, namesake) || r.taken[m.name()]:
		case slices.Contains(r.TwoMachines, m.name()):
			r.apart[m.name()] = true
		case !endsBefore(m, namesake) && !endsBefore(namesake, m):
			open = append(open, m)
		}
	}
	var untold []Clash
	for some := range slices.Chunk(open, frameMachines) {
		clashes, err := r.findClashes(ctx, some)
		if err != nil {
			return err
		}
		for _, c := range clashes {
			switch {
			case slices.Contains(r.OneMachine, c.Name) || slices.Contains(r.OneMachine, EveryClash):
				r.known[c.Name] = true
			case slices.Contains(r.TwoMachines, EveryClash):
				r.apart[c.Name] = true
			default:
				untold = append(untold, c)
			}
		}
	}
	if untold != nil {
		return &ClashError{untold}
	}
	return nil
}

// findClashes tries to join machines with their namesakes, and halves those that are refused.
func (r *restorer) findClashes(ctx context.Context, machines []terms) ([]Clash, error) {
	var entries []client.Machine
	var err error
	for _, m := range machines {
		if r.wouldGainHold(m, r.target.machines[m.name()]) {
			err = errGainsHold
		}
		entries = append(entries, r.entries(placed{m, m.name()})...)
	}
	if err == nil {
		_, err = r.client.Declare(ctx, client.Declaration{
			Backdate: true, Machines: entries, Restore: &wire.Restore{Try: true, Terms: wire.TermsAgree},
		})
	}
	half := len(machines) / 2
	switch {
	case !disagrees(err):
		return nil, err
	case half == 0:
		return []Clash{{machines[0].name(), differenceIn(err)}}, nil
	}
	first, err := r.findClashes(ctx, machines[:half])
	if err != nil {
		return nil, err
	}
	second, err := r.findClashes(ctx, machines[half:])
	return append(first, second...), err
}

var errGainsHold = &client.Error{Code: client.CodeConflict, Message: "the archive gives it a hold, and the backup none"}

// differenceIn returns the refusal of a declaration without its remedy, which is not one for a restore.
func differenceIn(refusal error) string {
	difference, _, _ := strings.Cut(refusal.Error(), "; ")
	return difference
}
