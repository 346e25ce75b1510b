package backup

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/feed/spool"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// Renamed is a machine whose name another has in the archive.
type Renamed struct{ From, To string }

// plainPlace returns the name under which a machine is to be tried, unless it takes more care.
func (r *restorer) plainPlace(m terms) (name string, plain bool) {
	if homes := r.homes(m); len(homes) > 0 {
		known := r.target.machines[homes[0]]
		return homes[0], len(homes) == 1 && len(givesHolds(m, known)) == 0 && len(r.newResets(m, homes[0])) == 0
	}
	namesake := r.target.machines[m.name()]
	if namesake == nil {
		return m.name(), r.target.machines[m.alias()] == nil
	}
	return m.name(), !r.known[m.name()] && !r.isApart(m, namesake) && !r.isAnother(m, namesake) && !endsBefore(namesake, m) &&
		len(givesHolds(m, namesake)) == 0
}

// declareOne looks the machine up afresh, since its agent may have declared it meanwhile.
func (r *restorer) declareOne(ctx context.Context, m terms) error {
	err := r.list(ctx, append(r.homes(m), m.name(), m.alias())...)
	if err != nil {
		return err
	}
	switch homes := r.homes(m); {
	case len(homes) > 0:
		err = r.placeKnown(ctx, m, homes)
	case r.known[m.name()] && r.target.machines[m.name()] != nil:
		err = r.placeKnown(ctx, m, []string{m.name()})
	default:
		err = r.placeNew(ctx, m)
		if disagrees(err) && r.settlesLate(ctx, m) {
			return r.declareOne(ctx, m)
		}
	}
	if !disagrees(err) {
		return err
	}
	r.lacksMachines = true
	r.refused.note(fmt.Errorf("machine %s, with its readings: %w", m.name(), err))
	return nil
}

// settlesLate tells whether a machine has come to clash during the restore, and that has been told which it is.
func (r *restorer) settlesLate(ctx context.Context, m terms) bool {
	if r.known[m.name()] || r.apart[m.name()] || r.list(ctx, m.name()) != nil {
		return false
	}
	_, err := r.settleNamesakes(ctx, []terms{m})
	return err == nil && (r.known[m.name()] || r.apart[m.name()])
}

// join is place for a machine that the archive may have under that name.
func (r *restorer) join(ctx context.Context, step wire.Restore, m placed) error {
	withheld, err := r.withholdHolds(ctx, m)
	if err == nil {
		err = r.place(ctx, step, m)
	}
	for _, source := range withheld {
		if err == nil {
			r.refused.note(fmt.Errorf("the hold of %s on %s: %w", source.metric, m.as, errUntrustedPast))
		} else {
			delete(r.unheld, source)
		}
	}
	return err
}

// placeNew declares a machine that no backup has brought to the archive yet. A namesake there is the same machine if
// their declarations agree, as after its producer has declared it again.
func (r *restorer) placeNew(ctx context.Context, m terms) error {
	namesake, apart := r.target.machines[m.name()], placed{m, m.alias()}
	switch {
	case namesake == nil && r.target.machines[apart.as] == nil:
		return r.place(ctx, wire.Restore{}, placed{m, m.name()})
	case namesake == nil:
	case r.isAnother(m, namesake) && begins(namesake) < begins(m):
		return r.succeed(ctx, m, namesake)
	case r.isAnother(m, namesake):
	case endsBefore(namesake, m):
		return r.takeName(ctx, m, namesake)
	case r.isApart(m, namesake):
	case r.wouldGainHold(m, namesake): // it was declared during the restore
		return errGainsHold
	default:
		return r.join(ctx, wire.Restore{}, placed{m, m.name()})
	}
	return r.join(ctx, wire.Restore{}, apart)
}

// succeed declares a machine beside the one that had its name before, which had ended by then. That one refuses the
// end if it was taken for the machine of a producer that has come back, and then gives up the later one's time.
func (r *restorer) succeed(ctx context.Context, m, earlier terms) error {
	err := r.step(ctx, wire.Restore{}, client.Machine{Name: m.name(), Term: earlier.last().Term, End: new(begins(m))})
	if err == nil {
		return r.takeName(ctx, m, earlier)
	}
	if !disagrees(err) {
		return err
	}
	err = r.join(ctx, wire.Restore{}, placed{m, m.alias()})
	for i := 0; i < len(m) && err == nil; i++ {
		err = r.yield(ctx, earlier, &m[i])
	}
	return err
}

// takeName gives a machine the name of a retired one, since its producer goes by that.
func (r *restorer) takeName(ctx context.Context, m, retired terms) error {
	if err := r.moveAside(ctx, retired, retired.alias()); disagrees(err) {
		return r.join(ctx, wire.Restore{}, placed{m, m.alias()})
	} else if err != nil {
		return err
	}
	return r.place(ctx, wire.Restore{}, placed{m, m.name()})
}

// followRenames gives the machines of an older backup the aliases that they have in this one, where another has their name.
func (r *restorer) followRenames(ctx context.Context, known []terms) error {
	for _, m := range known {
		home := r.names[termName{m.name(), m.last().Term}]
		if home == m.name() || home != givenName(m.name()) || r.listed[home] == nil || r.known[home] {
			continue
		}
		err := r.list(ctx, home)
		if has := r.target.machines[home]; err == nil && has.last().End == nil && spool.Remembers(has.last()) && has.unheard() == nil {
			continue // its producer is connected, and would send its kept readings to the other too
		} else if err == nil {
			err = r.rename(ctx, r.target.machines[home], m.name())
		}
		if err == nil {
			delete(r.taken, home)
			r.renamed = slices.DeleteFunc(r.renamed, func(was Renamed) bool { return was.From == m.name() || was.To == m.name() })
		} else if !disagrees(err) {
			return err
		}
	}
	return nil
}

// rename is moveAside for any machine. Only an end keeps writes under the old name out of it, so one that runs goes on in a new term.
func (r *restorer) rename(ctx context.Context, m terms, to string) error {
	if m.last().End != nil {
		return r.moveAside(ctx, m, to)
	}
	declare := func(entry client.Machine) error {
		_, err := r.client.Declare(ctx, client.Declaration{Backdate: true, Machines: []client.Machine{entry}})
		return err
	}
	seam := max(time.Now().UnixMilli(), r.header.Began)
	if err := declare(client.Machine{Name: m.name(), Term: m.last().Term, End: &seam}); err != nil {
		return err
	}
	err := r.moveAside(ctx, m, to)
	if err != nil {
		to = m.name()
	}
	return cmp.Or(err, declare(client.Machine{Name: to, Term: m.last().Term + 1, Since: &seam}), r.list(ctx, to))
}

// isApart tells whether a machine must not be joined with its namesake, even if their declarations agree.
func (r *restorer) isApart(m, namesake terms) bool {
	return r.taken[m.name()] || r.apart[m.name()] || endsBefore(m, namesake)
}

// moveAside gives a retired machine of the archive an alias.
func (r *restorer) moveAside(ctx context.Context, m terms, to string) error {
	from := m.name()
	own := wire.Restore{Identities: map[string][]string{from: {m.identityIn(r.lineage.ID)}}}
	err := r.step(ctx, own, client.Machine{Name: from, Term: m.last().Term})
	if err == nil {
		err = r.step(ctx, wire.Restore{Renamed: map[string]string{from: to}})
	}
	if err != nil {
		return err
	}
	for term, name := range r.names {
		if name == from {
			r.names[term] = to
		}
	}
	for id, names := range r.target.holders {
		r.target.holders[id] = slices.DeleteFunc(names, func(name string) bool { return name == from })
	}
	delete(r.target.machines, from)
	r.renamed, r.taken[to] = append(r.renamed, Renamed{from, to}), r.taken[from]
	return r.list(ctx, to)
}

func sharesSite(a, b terms) bool {
	return slices.ContainsFunc(a, func(x client.Machine) bool {
		return slices.ContainsFunc(b, func(y client.Machine) bool { return x.Site == y.Site })
	})
}

// begins returns the earliest time at which a machine may have a reading.
func begins(m terms) int64 {
	first := int64(model.Forever)
	for _, s := range m[0].Streams {
		l, _ := lifeOf(&m[0], s)
		first = min(first, l.begin)
	}
	return first
}

// endsBefore tells whether one machine was retired before another began, and that does not carry its terms on.
func endsBefore(a, b terms) bool {
	end := a.last().End
	return end != nil && *end <= begins(b) && *a[0].Start < *b[0].Start && b[0].Term <= a.last().Term
}
