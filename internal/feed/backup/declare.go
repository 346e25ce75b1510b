package backup

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/lacuna-archive/lacuna/client"
)

// Renamed is a machine of a backup whose name another machine has in the archive.
type Renamed struct{ From, To string }

// declare declares a backup's machines beside those that the archive has. One that cannot be
// declared is noted, and does not stop the others.
func (r *restorer) declare(ctx context.Context, machines []client.Machine) error {
	for i := range machines {
		m := &machines[i]
		for metric, stream := range m.Streams {
			l, ok := lifeOf(m, stream)
			if !ok || m.Start == nil {
				return fmt.Errorf("the backup is damaged: %s of %s has no period or start", metric, m.Name)
			}
			r.lives[sourceName{m.Name, metric}] = l
		}
	}
	machines = slices.DeleteFunc(machines, func(m client.Machine) bool { return m.End != nil && *m.End <= r.horizon })
	known, err := r.list(ctx, "")
	if err != nil {
		return err
	}
	if len(machines) == 0 {
		return r.declareAll(ctx, []client.Machine{})
	}
	for some := range slices.Chunk(machines, frameMachines) {
		if err := r.declareSome(ctx, some, known); err != nil {
			return err
		}
	}
	return nil
}

func (r *restorer) list(ctx context.Context, match string) (map[string]*client.Machine, error) {
	listing, err := r.client.Machines(ctx, match)
	if err != nil {
		return nil, err
	}
	known := make(map[string]*client.Machine, len(listing.Machines))
	for i := range listing.Machines {
		known[listing.Machines[i].Name] = &listing.Machines[i]
	}
	return known, nil
}

func (r *restorer) declareAll(ctx context.Context, machines []client.Machine) error {
	_, err := r.client.Declare(ctx, client.Declaration{Backdate: true, Machines: machines, Restored: r.covered})
	return err
}

// disagrees tells whether a declaration failed for something in it, so that a part of it may pass.
func disagrees(err error) bool {
	return client.HasCode(err, client.CodeConflict) || client.HasCode(err, client.CodeInvalid) ||
		client.HasCode(err, client.CodeTooLarge)
}

// declareSome halves a declaration that is refused, until it has found the machines that are at fault.
func (r *restorer) declareSome(ctx context.Context, machines []client.Machine, known map[string]*client.Machine) error {
	if len(machines) == 1 {
		return r.declareOne(ctx, machines[0])
	}
	if !slices.ContainsFunc(machines, func(m client.Machine) bool { return reusesName(&m, known[m.Name]) }) {
		entries := make([]client.Machine, len(machines))
		for i, m := range machines {
			entries[i] = fit(m, known[m.Name])
		}
		if err := r.declareAll(ctx, entries); !disagrees(err) {
			for _, m := range machines {
				r.names[m.Name] = m.Name
			}
			return err
		}
	}
	half := len(machines) / 2
	if err := r.declareSome(ctx, machines[:half], known); err != nil {
		return err
	}
	return r.declareSome(ctx, machines[half:], known)
}

// declareOne looks the machine up afresh, since its agent may have declared it meanwhile.
func (r *restorer) declareOne(ctx context.Context, m client.Machine) error {
	alias := m
	alias.Name += "@" + time.UnixMilli(*m.Start).UTC().Format("20060102T150405Z")
	known, err := r.list(ctx, client.MatchMachines(m.Name, alias.Name))
	if err != nil {
		return err
	}
	name, namesake := m.Name, known[m.Name]
	apart := reusesName(&m, namesake)
	if !apart {
		err = r.declareAll(ctx, []client.Machine{fit(m, namesake)})
		// It was declared anew since the backup, with another site, labels, period or hold.
		if apart = disagrees(err) && namesake != nil && *namesake.Start >= r.began; apart {
			alias.End = cmp.Or(m.End, namesake.Start)
		}
	}
	if apart {
		name, err = alias.Name, r.declareAll(ctx, []client.Machine{fit(alias, known[alias.Name])})
	}
	switch {
	case disagrees(err):
		r.refused.note(fmt.Errorf("machine %s, with all its readings: %w", m.Name, err))
		return nil
	case err != nil:
		return fmt.Errorf("declaring the backup's machines: %w", err)
	case apart:
		r.renamed = append(r.renamed, Renamed{m.Name, name})
	}
	r.names[m.Name] = name
	return nil
}

// reusesName tells whether one of two machines of a name was retired before the other began.
func reusesName(a, b *client.Machine) bool {
	before := func(x, y *client.Machine) bool { return x.End != nil && *x.End <= *y.Start && *x.Start < *y.Start }
	return b != nil && (before(a, b) || before(b, a))
}

// fit returns the entry that adds a backup's machine to what the archive knows of it, if anything.
// The archive's start stays, and an earlier one becomes history. The wider of each limit counts.
// Every other field goes as the backup has it, for the archive to judge.
func fit(m client.Machine, known *client.Machine) client.Machine {
	if known == nil {
		return m
	}
	m.Streams = maps.Clone(m.Streams)
	for metric, s := range m.Streams {
		has, declared := known.Streams[metric]
		if !declared {
			continue
		}
		s.Start, s.History = nil, cmp.Or(s.History, s.Start, m.Start)
		s.Min = new(min(limit(s.Min, -1), limit(has.Min, -1)))
		s.Max = new(max(limit(s.Max, +1), limit(has.Max, +1)))
		m.Streams[metric] = s
	}
	m.Start = nil
	return m
}

// limit returns a listed limit, which is infinite with the given sign if it is absent.
func limit(listed *client.Float, sign int) client.Float {
	if listed == nil {
		return client.Float(math.Inf(sign))
	}
	return *listed
}
