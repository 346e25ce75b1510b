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

// terms is the entries of one machine in a listing, in order.
type terms []client.Machine

func (t terms) name() string { return t[0].Name }

func (t terms) last() *client.Machine { return &t[len(t)-1] }

func byMachine(entries []client.Machine) (machines []terms) {
	for _, m := range entries {
		if n := len(machines); n > 0 && machines[n-1].name() == m.Name {
			machines[n-1] = append(machines[n-1], m)
		} else {
			machines = append(machines, terms{m})
		}
	}
	return machines
}

func (r *restorer) learnLives(entries []client.Machine) error {
	r.numberTerms(entries)
	for i := range entries {
		m := &entries[i]
		for metric, stream := range m.Streams {
			l, ok := lifeOf(m, stream)
			if !ok || m.Start == nil {
				return fmt.Errorf("the backup is damaged: %s of %s has no period or start", metric, m.Name)
			}
			r.lives[sourceName{m.Name, metric, m.Term}] = l
		}
	}
	return nil
}

// declare declares a backup's machines beside those that the archive has. One that cannot be
// declared is noted, and does not stop the others.
func (r *restorer) declare(ctx context.Context, entries []client.Machine) error {
	if err := r.learnLives(entries); err != nil {
		return err
	}
	known, err := r.list(ctx, "")
	if err != nil {
		return err
	}
	cluster, err := r.client.CurrentCluster(ctx)
	if err != nil {
		return err
	}
	if err := checkKin(r.header, entries, cluster.Lineage, known); err != nil && !r.Merge {
		return err
	}
	r.horizon, r.ended = cluster.Horizon, r.ownEnds(cluster.Lineage.ID, known)
	machines := byMachine(slices.DeleteFunc(entries, func(m client.Machine) bool { return m.End != nil && *m.End <= r.horizon }))
	if len(machines) == 0 {
		return r.declareAll(ctx, []client.Machine{})
	}
	for _, m := range machines {
		r.firstKept[m.name()] = m[0].Term
	}
	for some := range slices.Chunk(machines, frameMachines) {
		if err := r.declareSome(ctx, some, known); err != nil {
			return err
		}
	}
	return nil
}

func (r *restorer) list(ctx context.Context, match string) (map[string]terms, error) {
	listing, err := r.client.Machines(ctx, match)
	if err != nil {
		return nil, err
	}
	known := make(map[string]terms, len(listing.Machines))
	for _, m := range byMachine(listing.Machines) {
		known[m.name()] = m
	}
	return known, nil
}

func (r *restorer) declareAll(ctx context.Context, machines []client.Machine) error {
	machines, holds := deferHolds(machines)
	_, err := r.client.Declare(ctx, client.Declaration{
		Backdate: true, Machines: machines, Restored: r.header.Covered, RestoredFrom: r.header.Archives,
	})
	if err == nil && len(holds) > 0 {
		_, err = r.client.Declare(ctx, client.Declaration{Backdate: true, Machines: holds})
	}
	return err
}

// deferHolds moves into entries of their own the holds that would carry over into a term that has none.
func deferHolds(entries []client.Machine) (rest, holds []client.Machine) {
	rest = slices.Clone(entries)
	for i := len(rest) - 2; i >= 0; i-- {
		m, next := &rest[i], &rest[i+1]
		deferred := map[string]client.Stream{}
		for metric, s := range m.Streams {
			if later, has := next.Streams[metric]; next.Name == m.Name && has && later.Hold == 0 && s.Hold != 0 {
				if len(deferred) == 0 {
					m.Streams = maps.Clone(m.Streams)
				}
				deferred[metric], s.Hold = client.Stream{Hold: s.Hold}, 0
				m.Streams[metric] = s
			}
		}
		if len(deferred) > 0 {
			holds = append(holds, client.Machine{Name: m.Name, Term: m.Term, Streams: deferred})
		}
	}
	slices.Reverse(holds)
	return rest, holds
}

// disagrees tells whether a declaration failed for something in it, so that a part of it may pass.
func disagrees(err error) bool {
	return client.HasCode(err, client.CodeConflict) || client.HasCode(err, client.CodeInvalid) ||
		client.HasCode(err, client.CodeTooLarge)
}

// declareSome halves a declaration that is refused, until it has found the machines that are at fault.
func (r *restorer) declareSome(ctx context.Context, machines []terms, known map[string]terms) error {
	if len(machines) == 1 {
		return r.declareOne(ctx, machines[0])
	}
	if !slices.ContainsFunc(machines, func(m terms) bool {
		return reusesName(m, known[m.name()]) || r.wouldGainHold(m, known[m.name()])
	}) {
		var entries []client.Machine
		for _, m := range machines {
			entries = append(entries, fitTerms(m, known[m.name()])...)
		}
		if err := r.declareAll(ctx, entries); !disagrees(err) {
			for _, m := range machines {
				r.names[m.name()] = m.name()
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
func (r *restorer) declareOne(ctx context.Context, m terms) error {
	alias := slices.Clone(m)
	for i := range alias {
		alias[i].Name += "@" + time.UnixMilli(*m[0].Start).UTC().Format("20060102T150405Z")
	}
	known, err := r.list(ctx, client.MatchMachines(m.name(), alias.name()))
	if err != nil {
		return err
	}
	name, namesake := m.name(), known[m.name()]
	apart := reusesName(m, namesake)
	if !apart && r.wouldGainHold(m, namesake) {
		apart, alias.last().End = true, cmp.Or(m.last().End, namesake[0].Start)
	}
	if !apart {
		err = r.declareAll(ctx, fitTerms(m, namesake))
		switch apart = disagrees(err) && namesake != nil; {
		case !apart:
		case *namesake[0].Start >= r.header.Began: // it was declared anew, with another site, labels, period or hold
			alias.last().End = cmp.Or(m.last().End, namesake[0].Start)
		case sharesSite(m, namesake):
			return r.leaveHole(ctx, m, fitTerms(alias, known[alias.name()]), err)
		}
	}
	if apart {
		name, err = alias.name(), r.declareAll(ctx, fitTerms(alias, known[alias.name()]))
	}
	switch {
	case disagrees(err):
		r.refused.note(fmt.Errorf("machine %s, with all its readings: %w", m.name(), err))
		return nil
	case err != nil:
		return fmt.Errorf("declaring the backup's machines: %w", err)
	case apart:
		r.renamed = append(r.renamed, Renamed{m.name(), name})
	}
	r.names[m.name()] = name
	return nil
}

// leaveHole deals with a machine that ran at the same time and site as its namesake, but is declared
// otherwise. They may be one machine, which must not count twice, or two, which must both count. So its
// alias is declared and gets no readings, and totals are incomplete until somebody says which.
func (r *restorer) leaveHole(ctx context.Context, m terms, alias []client.Machine, why error) error {
	err := r.declareAll(ctx, alias)
	if err == nil {
		why = fmt.Errorf("%w. It is declared as %s, without readings: if the archive has it already, "+
			"close and retire that with lacuna machines", why, alias[0].Name)
	} else if !disagrees(err) {
		return fmt.Errorf("declaring the backup's machines: %w", err)
	}
	r.refused.note(fmt.Errorf("machine %s, with all its readings: %w", m.name(), why))
	return nil
}

func sharesSite(a, b terms) bool {
	return slices.ContainsFunc(a, func(x client.Machine) bool {
		return slices.ContainsFunc(b, func(y client.Machine) bool { return x.Site == y.Site })
	})
}

// wouldGainHold tells whether a machine was declared anew since the backup, with a hold that the backup's
// stream lacks. The archive would join the two, and so trust pauses that an earlier agent only claimed.
func (r *restorer) wouldGainHold(m, known terms) bool {
	if known == nil || *known[0].Start < r.header.Began {
		return false
	}
	for _, term := range m {
		at := slices.IndexFunc(known, func(k client.Machine) bool { return k.Term == term.Term })
		for metric, s := range term.Streams {
			if at >= 0 && s.Hold == 0 && known[at].Streams[metric].Hold != 0 {
				return true
			}
		}
	}
	return false
}

// reusesName tells whether one of two machines of a name was retired before the other began.
func reusesName(a, b terms) bool {
	before := func(x, y terms) bool {
		end := x.last().End
		return end != nil && *end <= *y[0].Start && *x[0].Start < *y[0].Start
	}
	return b != nil && (before(a, b) || before(b, a))
}

// fitTerms returns the entries that add a backup's machine to what the archive knows of it, if anything.
func fitTerms(m, known terms) []client.Machine {
	if known == nil {
		return m
	}
	entries := make([]client.Machine, len(m))
	for i := range m {
		entries[i] = fit(m[i], known)
	}
	return entries
}

// fit returns the entry for one term. The archive's start stays, and an earlier one becomes history.
// The wider of each limit counts, and the earlier since. Every other field goes as the backup has it,
// for the archive to judge.
func fit(m client.Machine, known terms) client.Machine {
	m.Streams = maps.Clone(m.Streams)
	for _, k := range known {
		if k.Term == m.Term && k.Since != nil && m.Since != nil {
			m.Since = new(min(*m.Since, *k.Since))
		}
		for metric, s := range m.Streams {
			has, declared := k.Streams[metric]
			if !declared {
				continue
			}
			if s.Start, s.History = nil, cmp.Or(s.History, s.Start, m.Start); k.Term == m.Term {
				s.Min = new(min(limit(s.Min, -1), limit(has.Min, -1)))
				s.Max = new(max(limit(s.Max, +1), limit(has.Max, +1)))
			}
			m.Streams[metric] = s
		}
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
