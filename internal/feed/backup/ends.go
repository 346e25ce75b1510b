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
		m.Feeder, m.Unheard, m.Streams = was.Feeder, was.Unheard, maps.Clone(m.Streams)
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

// checkNumbers refuses a later listing in which a reset has renumbered a term. The readings of that may have gone under
// the number of another.
func checkNumbers(listed, later []client.Machine) error {
	before := map[string]terms{}
	for _, m := range byMachine(listed) {
		before[m.name()] = m
	}
	for _, m := range later {
		if was := before[m.Name].counterpart(&m); was != nil && was.Term != m.Term {
			return fmt.Errorf("a reset or a restore has renumbered the terms of %s meanwhile: back up again", m.Name)
		}
	}
	return nil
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
	if err := r.list(ctx); err != nil {
		return err
	}
	var machines []terms
	for _, m := range byMachine(entries) {
		if homes := r.homes(m); len(homes) > 0 {
			r.known[m.name()], machines = true, append(machines, r.kept(m, homes))
		}
	}
	if err := r.declareAll(ctx, slices.DeleteFunc(machines, func(m terms) bool { return len(m) == 0 })); err != nil {
		return err
	}
	doubted := doubts{}
	for _, term := range entries {
		for metric := range term.Unaware {
			r.noteDoubts(doubted, sourceName{term.Name, metric, term.Term})
		}
	}
	return cmp.Or(r.list(ctx), r.declareDoubts(ctx, doubted))
}
