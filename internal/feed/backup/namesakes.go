package backup

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// Renamed is a machine whose name another has in the archive.
type Renamed struct{ From, To string }

// plainPlace returns the name under which a machine is to be tried, unless it takes more care.
func (r *restorer) plainPlace(m terms) (name string, plain bool) {
	if homes := r.homes(m); len(homes) > 0 {
		return homes[0], len(homes) == 1 && len(givesHolds(m, r.target.machines[homes[0]])) == 0
	}
	namesake := r.target.machines[m.name()]
	if namesake == nil {
		return m.name(), r.target.machines[m.alias()] == nil
	}
	return m.name(), !r.isApart(m, namesake) && !r.isAnother(m, namesake) && !endsBefore(namesake, m) &&
		len(givesHolds(m, namesake)) == 0
}

// declareOne looks the machine up afresh, since its agent may have declared it meanwhile.
func (r *restorer) declareOne(ctx context.Context, m terms) error {
	err := r.list(ctx, append(r.homes(m), m.name(), m.alias())...)
	if err != nil {
		return err
	}
	if homes := r.homes(m); len(homes) > 0 {
		err = r.placeKnown(ctx, m, homes)
	} else {
		err = r.placeNew(ctx, m)
	}
	if !disagrees(err) {
		return err
	}
	r.lacksMachines = true
	r.refused.note(fmt.Errorf("machine %s, with its readings: %w", m.name(), err))
	return nil
}

// join is place for a machine that the archive may have under that name.
func (r *restorer) join(ctx context.Context, m placed) error {
	withheld, err := r.withholdHolds(ctx, m)
	if err == nil {
		err = r.place(ctx, m)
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
	case namesake == nil && r.target.machines[apart.as] != nil:
		return r.join(ctx, apart)
	case namesake == nil:
		return r.place(ctx, placed{m, m.name()})
	case r.isAnother(m, namesake) && r.previousBackup() != 0 && m.isRestartOf(namesake, r.previousBackup()):
		return r.displace(ctx, m, namesake, true)
	case r.isAnother(m, namesake) && begins(namesake) < begins(m):
		return r.succeed(ctx, m, namesake)
	case r.isAnother(m, namesake):
		return r.join(ctx, apart)
	case endsBefore(namesake, m):
		return r.takeName(ctx, m, namesake)
	case r.isApart(m, namesake):
		return r.join(ctx, apart)
	}
	err := r.join(ctx, placed{m, m.name()})
	switch ran := min(r.header.Began, *cmp.Or(m.last().End, &r.header.Began)); {
	case !disagrees(err):
		return err
	case sharesSite(m, namesake) && begins(namesake) < ran:
		return r.leaveHole(ctx, apart, err)
	}
	return r.join(ctx, apart)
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
	return r.displace(ctx, m, earlier, false)
}

// displace declares a machine under its alias, and has its namesake give up its time.
func (r *restorer) displace(ctx context.Context, m, namesake terms, afterReset bool) error {
	err := r.join(ctx, placed{m, m.alias()})
	for i := 0; i < len(m) && err == nil; i++ {
		err = r.yield(ctx, namesake, &m[i], afterReset)
	}
	return err
}

// takeName gives a machine the name of a retired one, since its producer goes by that.
func (r *restorer) takeName(ctx context.Context, m, retired terms) error {
	if err := r.moveAside(ctx, retired); disagrees(err) {
		return r.join(ctx, placed{m, m.alias()})
	} else if err != nil {
		return err
	}
	return r.place(ctx, placed{m, m.name()})
}

// isApart tells whether a machine must not be joined with its namesake, even if their declarations agree.
func (r *restorer) isApart(m, namesake terms) bool {
	return r.taken[m.name()] || endsBefore(m, namesake) || r.wouldGainHold(m, namesake)
}

// moveAside gives a retired machine of the archive its alias.
func (r *restorer) moveAside(ctx context.Context, m terms) error {
	from, to := m.name(), m.alias()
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

// leaveHole deals with a machine that ran at the same time and site as its namesake, but is declared
// otherwise. They may be one machine, which must not count twice, or two, which must both count. So its
// alias is declared and gets no readings, and totals are incomplete until somebody says which.
func (r *restorer) leaveHole(ctx context.Context, alias placed, why error) error {
	if err := r.step(ctx, wire.Restore{}, r.entries(alias)...); err != nil {
		return err
	}
	return fmt.Errorf("%w. It is declared as %s, without readings: if the archive has it already, "+
		"close and retire that with lacuna machines", why, alias.as)
}

// placeKnown declares a machine that the archive has under some names. If its producer has come back with a declaration
// that the backup's later terms or end do not fit, the terms go one by one. Those that fit nowhere get another name,
// and the rest of the machine gives up their time, so that it cannot count twice.
func (r *restorer) placeKnown(ctx context.Context, m terms, homes []string) error {
	if len(homes) == 1 {
		if err := r.join(ctx, placed{m, homes[0]}); !disagrees(err) {
			return err
		}
	}
	if r.own { // only a reset makes it differ, and the readings find their terms by their time
		r.direct(placed{m, homes[0]})
		return nil
	}
	for i := range m {
		term := m[i]
		if i+1 < len(m) && r.isMisnumbered(placed{m[i+1 : i+2], homes[0]}) {
			term = endless(term) // the next gets another name, and the producer needs a term under this one
		}
		name, err := r.placeTerm(ctx, terms{term}, homes)
		if err != nil {
			return err
		}
		for _, other := range homes {
			// An end may lie too late, but a since never lies too early. So the later term is right.
			earlier := slices.DeleteFunc(slices.Clone(r.target.machines[other]), func(t client.Machine) bool { return t.Term > m[i].Term })
			if other != name && len(earlier) > 0 {
				err = cmp.Or(err, r.yield(ctx, earlier, &m[i], m[:i+1].hasReset()))
			}
		}
		if !slices.Contains(homes, name) {
			homes = append(homes, name)
		}
		if err = cmp.Or(err, r.list(ctx, homes...)); err != nil {
			return err
		}
	}
	return nil
}

// placeTerm declares one term under the first name that takes it, and returns that.
func (r *restorer) placeTerm(ctx context.Context, m terms, homes []string) (string, error) {
	for _, name := range homes {
		if has := r.target.machines[name].term(m[0].Term); has != nil && has.Site == m[0].Site && maps.Equal(has.Labels, m[0].Labels) {
			err := r.join(ctx, placed{m, name})
			if disagrees(err) {
				err = r.join(ctx, placed{terms{endless(m[0])}, name})
			}
			if !disagrees(err) {
				return name, err
			}
		}
	}
	for _, name := range homes {
		if err := r.join(ctx, placed{m, name}); !disagrees(err) {
			return name, err
		}
	}
	return m.alias(), r.join(ctx, placed{m, m.alias()})
}

func endless(m client.Machine) client.Machine {
	m.End, m.Streams = nil, maps.Clone(m.Streams)
	for metric, s := range m.Streams {
		s.End = nil
		m.Streams[metric] = s
	}
	return m
}

// yield retracts the time for which a machine of the archive overlaps a term of the backup that has gone to another name.
// After a reset, that includes the time of which an earlier backup can have brought facts that lay ahead, even if the term
// has ended by then.
func (r *restorer) yield(ctx context.Context, m terms, term *client.Machine, afterReset bool) error {
	entry := client.Machine{Name: m.name(), Retracted: map[string][]client.Span{}}
	var ahead int64
	if previous := r.previousBackup(); afterReset && previous != 0 {
		ahead = previous + client.MaxAhead
	}
	for source, has := range livesOf(m) {
		if l, ok := r.lives[sourceName{term.Name, source.metric, term.Term}]; ok {
			until := max(min(l.end, r.header.Began), ahead)
			if both := (client.Span{From: max(l.begin, has.begin), To: min(has.end, until)}); both.From < both.To {
				entry.Retracted[source.metric] = append(entry.Retracted[source.metric], both)
			}
		}
	}
	if len(entry.Retracted) == 0 {
		return nil
	}
	_, err := r.client.Declare(ctx, client.Declaration{Machines: []client.Machine{entry}})
	return err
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
