package backup

import (
	"context"
	"fmt"
	"slices"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/model"
)

// A source may end between a backup's listing and its read. Its holes then make sense only with that end. So it is put
// off until the machines have been listed again, and follows a frame with those that have an end now. Their later terms
// go there too, without readings: with the end alone, a machine that ran on would seem retired.

// hasEnded tells whether a source that is listed as endless no longer is.
func hasEnded(s *client.SourceReadings, l life) bool {
	return l.end == model.Forever && (len(s.Tails) == 0 || s.Tails[len(s.Tails)-1].To != 0)
}

// newlyEnded returns all the terms of the machines that have given an end to a listed source.
func newlyEnded(machines []client.Machine, listed map[sourceName]life) (ended []client.Machine) {
	for _, m := range byMachine(machines) {
		for name, now := range livesOf(m) {
			if before, ok := listed[name]; ok && before.end != now.end {
				ended = append(ended, m...)
				break
			}
		}
	}
	return ended
}

// declareEnds amends the restored machines with a frame of ends. No readings may be under way.
func (r *restorer) declareEnds(ctx context.Context, packed []byte) error {
	var entries []client.Machine
	if err := unpackJSON(packed, &entries); err != nil {
		return err
	}
	if err := r.learnLives(entries); err != nil {
		return err
	}
	known, err := r.list(ctx, "")
	if err != nil {
		return err
	}
	var amendments [][]client.Machine
	for _, m := range byMachine(entries) {
		name, restored := r.names[m.name()]
		m = slices.DeleteFunc(m, func(term client.Machine) bool { return term.Term < r.firstKept[term.Name] })
		for i := range m {
			m[i].Name = name
		}
		if restored && len(m) > 0 {
			amendments = append(amendments, fitTerms(m, known[name]))
		}
	}
	return r.amend(ctx, amendments)
}

// amend halves a declaration that is refused, until it has found the machines that are at fault.
func (r *restorer) amend(ctx context.Context, machines [][]client.Machine) error {
	if len(machines) == 0 {
		return nil
	}
	err := r.declareAll(ctx, slices.Concat(machines...))
	switch half := len(machines) / 2; {
	case !disagrees(err):
		return err
	case half == 0:
		r.refused.note(fmt.Errorf("the end of machine %s: %w", machines[0][0].Name, err))
		return nil
	default:
		if err := r.amend(ctx, machines[:half]); err != nil {
			return err
		}
		return r.amend(ctx, machines[half:])
	}
}
