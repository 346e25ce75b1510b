package backup

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"reflect"
	"slices"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/model"
)

// A source may end between a backup's listing and its read. Its holes then make sense only with that end. So it is put
// off until the machines have been listed again, and follows a frame with those that have an end now. Their later terms
// go there too, without readings: with the end alone, a machine that ran on would seem retired.
//
// Likewise readings may have been saved after a declaration that the listing lacks, such as a retraction. So a listing
// follows every read, and the machines that it amends go in such a frame too.

// hasEnded tells whether a source that is listed as endless no longer is.
func hasEnded(s *client.SourceReadings, l life) bool {
	return l.end == model.Forever && (len(s.Tails) == 0 || s.Tails[len(s.Tails)-1].To != 0)
}

// amended returns all the terms of the machines of which a later listing says anything else, apart from new streams
// and the feeder.
func amended(listed, later []client.Machine) (machines []client.Machine) {
	before := map[termName]client.Machine{}
	for _, m := range listed {
		before[termName{m.Name, m.Term}] = m
	}
	differs := func(m client.Machine) bool {
		was, ok := before[termName{m.Name, m.Term}]
		if !ok || *was.Start != *m.Start {
			return false
		}
		m.Feeder, m.Streams = was.Feeder, maps.Clone(m.Streams)
		maps.DeleteFunc(m.Streams, func(metric string, _ client.Stream) bool { return was.Streams[metric].Period == 0 })
		return !reflect.DeepEqual(was, m)
	}
	for _, m := range byMachine(later) {
		if slices.ContainsFunc(m, differs) {
			machines = append(machines, m...)
		}
	}
	return machines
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
	var amendments []placed
	for _, m := range byMachine(entries) {
		last := ""
		for _, term := range m {
			switch name := cmp.Or(r.names[termName{term.Name, term.Term}], last); {
			case name == "" || r.hasRenumbered(name, &term):
			case name == last:
				amendments[len(amendments)-1].terms = append(amendments[len(amendments)-1].terms, term)
			default:
				amendments, last = append(amendments, placed{terms{term}, name}), name
			}
		}
	}
	doubted := doubts{}
	for _, term := range entries {
		for metric := range term.Unaware {
			r.noteDoubts(doubted, sourceName{term.Name, metric, term.Term})
		}
	}
	if err := r.amend(ctx, amendments); err != nil {
		return err
	}
	return r.declareDoubts(ctx, doubted)
}

// amend halves a declaration that is refused, until it has found the machines that are at fault. Those still get
// their retractions and doubts.
func (r *restorer) amend(ctx context.Context, machines []placed) error {
	if len(machines) == 0 {
		return nil
	}
	err := r.place(ctx, machines...)
	switch half := len(machines) / 2; {
	case !disagrees(err):
		return err
	case half == 0:
		r.refused.note(fmt.Errorf("the end of machine %s: %w", machines[0].as, err))
		for _, term := range machines[0].terms {
			entry := client.Machine{Name: machines[0].as, Retracted: term.Retracted, Unaware: term.Unaware}
			if _, err := r.client.Declare(ctx, client.Declaration{Machines: []client.Machine{entry}}); err != nil && !disagrees(err) {
				return err
			}
		}
		return nil
	default:
		if err := r.amend(ctx, machines[:half]); err != nil {
			return err
		}
		return r.amend(ctx, machines[half:])
	}
}
