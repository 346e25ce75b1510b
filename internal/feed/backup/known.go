package backup

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/wire"
)

// A machine of the backup is known if an earlier restore has brought it, or a person has said that its namesake is the
// same machine. Its producer may have written under a declaration that the backup's terms do not fit.

// Superseded is a machine for which the archive's declaration stands from some time on, and not the backup's.
type Superseded struct {
	Name string
	From int64
}

// placeKnown declares a machine that the archive has under some names, in the first way that it takes.
func (r *restorer) placeKnown(ctx context.Context, m terms, homes []string) error {
	whole, alone := placed{m, homes[0]}, len(homes) == 1
	if alone && len(r.newResets(m, homes[0])) > 0 && len(r.homes(m)) > 0 {
		if err := r.join(ctx, wire.Restore{Refit: true, Drop: r.drops(m.name())}, whole); !disagrees(err) {
			return err
		}
		// What was refused may be a second copy of the step, after the first had brought the resets.
		if err := r.list(ctx, whole.as); err != nil {
			return err
		}
	}
	dropped := false
	for _, home := range r.homes(m) {
		found, err := r.retractDropped(ctx, m, home)
		if err != nil {
			return err
		}
		dropped = dropped || found
	}
	if alone && (len(r.homes(m)) > 0 || !r.wouldGainHold(m, r.target.machines[whole.as])) {
		if err := r.join(ctx, wire.Restore{}, whole); !disagrees(err) {
			return err
		}
	}
	if alone && !dropped && !r.own {
		if err := r.putBefore(ctx, whole); err != nil && !disagrees(err) {
			return err
		}
	}
	return r.placeTerms(ctx, m, homes, dropped)
}

// putBefore makes the archive's machine follow the backup's terms, without the planned ones that it has overtaken.
func (r *restorer) putBefore(ctx context.Context, m placed) error {
	if r.wasPlanned(m.terms[0]) {
		return nil
	}
	err := r.place(ctx, wire.Restore{Refit: true, Follows: r.header.Began}, m)
	if disagrees(err) && r.wasPlanned(*m.last()) {
		return r.putBefore(ctx, placed{m.terms[:len(m.terms)-1], m.as})
	} else if err != nil {
		return err
	}
	if err := r.list(ctx, m.as); err != nil {
		return err
	}
	known := r.target.machines[m.as]
	if next := slices.IndexFunc(known, func(t client.Machine) bool { return sinceOf(&t) > sinceOf(m.last()) }); next >= 0 {
		r.superseded = append(r.superseded, Superseded{m.as, sinceOf(&known[next])})
		return r.carryOver(ctx, m.last(), known[next:])
	}
	return nil
}

func (r *restorer) wasPlanned(term client.Machine) bool { return sinceOf(&term) > r.header.Began }

// placeTerms declares the terms one by one. Those that fit nowhere get another name, and the rest of the machine gives up
// their time, so that it cannot count twice. Dropped says that the archive has facts which a reset of the backup has dropped.
func (r *restorer) placeTerms(ctx context.Context, m terms, homes []string, dropped bool) error {
	for i := range m {
		name, err := r.placeTerm(ctx, m[i], homes, dropped)
		if err == nil && i > 0 {
			err = r.cutHolds(ctx, &m[i-1], name)
		}
		if err != nil {
			return err
		}
		for _, other := range homes {
			// An end may lie too late, but a since never lies too early. So the later term is right.
			earlier := slices.DeleteFunc(slices.Clone(r.target.machines[other]), func(t client.Machine) bool {
				return t.Term > m[i].Term && sinceOf(&t) > sinceOf(&m[i])
			})
			if other != name && len(earlier) > 0 {
				err = cmp.Or(err, r.yield(ctx, earlier, &m[i]))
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
func (r *restorer) placeTerm(ctx context.Context, term client.Machine, homes []string, dropped bool) (string, error) {
	var own, inserted, within []placed
	for _, name := range homes {
		known := r.target.machines[name]
		if has := known.counterpart(&term); has != nil && has.Site == term.Site && maps.Equal(has.Labels, term.Labels) {
			own = append(own, placed{terms{term}, name}, placed{terms{endless(term)}, name})
		}
		inserted = append(inserted, placed{terms{term}, name})
		// A term that changes nothing, as that of a reset, needs no seam. But dropped facts would conflict with its own.
		if has := known.at(sinceOf(&term)); has != nil && isAlike(has, &term) && !dropped {
			part := term
			part.Term, part.Since = has.Term, has.Since
			within = append(within, placed{terms{part}, name}, placed{terms{endless(part)}, name})
		}
	}
	for _, m := range slices.Concat(own, inserted, within) {
		if err := r.join(ctx, wire.Restore{}, m); !disagrees(err) {
			r.names[termName{term.Name, term.Term}] = m.as
			return m.as, err
		}
	}
	if r.own && r.target.machines[homes[0]].at(sinceOf(&term)) == nil { // it has expired
		r.direct(placed{terms{term}, homes[0]})
		return homes[0], nil
	}
	if r.wasPlanned(term) {
		r.leaveOut(term, homes[0])
		return homes[0], r.bridgeEarlyStreams(ctx, term, homes[0])
	}
	alias := placed{terms{term}, terms{term}.alias()}
	if !r.maySplit(term.Name) && !slices.Contains(homes, alias.as) {
		return "", errOvertaken
	}
	if err := r.join(ctx, wire.Restore{}, alias); err != nil {
		return alias.as, err
	}
	return alias.as, r.claim(ctx, homes[0], r.listed[term.Name])
}

// claim gives a machine of the archive the identities of one of the backup, even if it takes none of its terms. So the
// archive knows that the alias is no second machine.
func (r *restorer) claim(ctx context.Context, home string, m terms) error {
	step := wire.Restore{Identities: map[string][]string{home: r.identities(m)}}
	return r.step(ctx, step, client.Machine{Name: home, Term: r.target.machines[home].last().Term})
}

// leaveOut passes over a term that was only planned at the backup, and that the archive's readings have overtaken.
func (r *restorer) leaveOut(term client.Machine, home string) {
	name := termName{term.Name, term.Term}
	r.names[name], r.unplanned[name] = home, true
	if !slices.ContainsFunc(r.superseded, func(s Superseded) bool { return s.Name == home }) {
		r.superseded = append(r.superseded, Superseded{home, sinceOf(&term)})
	}
}

// isAlike tells whether two terms have the same site and labels, and the streams that both have the same periods, holds and targets.
func isAlike(a, b *wire.Machine) bool {
	for metric, s := range a.Streams {
		other, shared := b.Streams[metric]
		if shared && (s.Period != other.Period || s.Hold != other.Hold || !s.Target.AnswersAs(other.Target)) {
			return false
		}
	}
	return a.Site == b.Site && maps.Equal(a.Labels, b.Labels)
}

func endless(m client.Machine) client.Machine {
	m.End, m.Streams = nil, maps.Clone(m.Streams)
	for metric, s := range m.Streams {
		s.End = nil
		m.Streams[metric] = s
	}
	return m
}

// cutHolds retracts the last slots of a term, if the next has gone to another name. Their readings would be held into its time.
func (r *restorer) cutHolds(ctx context.Context, term *client.Machine, next string) error {
	entry := client.Machine{Name: r.names[termName{term.Name, term.Term}], Retracted: map[string][]client.Span{}}
	for metric := range term.Streams {
		l := r.lives[sourceName{term.Name, metric, term.Term}]
		if last := (client.Span{From: max(l.begin, r.horizon, l.end+l.period-max(l.hold, l.period)), To: l.end}); last.From < last.To {
			entry.Retracted[metric] = []client.Span{last}
		}
	}
	if entry.Name == next || entry.Name == term.Name || len(entry.Retracted) == 0 { // its own name yields all the next one's time
		return nil
	}
	_, err := r.client.Declare(ctx, client.Declaration{Machines: []client.Machine{entry}})
	return err
}

// yield retracts the time for which a machine of the archive overlaps a term of the backup that has gone to another name.
func (r *restorer) yield(ctx context.Context, m terms, term *client.Machine) error {
	entry := client.Machine{Name: m.name(), Retracted: map[string][]client.Span{}}
	replaced := map[string]string{} // the metric as which each replacement counts
	for _, t := range slices.Concat(m, terms{*term}) {
		for _, c := range t.Corrections {
			replaced[c.By] = c.Metric
		}
	}
	for source, has := range livesOf(m) {
		for metric := range term.Streams {
			l, ok := r.lives[sourceName{term.Name, metric, term.Term}]
			if !ok || cmp.Or(replaced[metric], metric) != cmp.Or(replaced[source.metric], source.metric) {
				continue
			}
			held := r.header.Began + max(l.hold-l.period, 0)
			if both := (client.Span{From: max(l.begin, has.begin), To: min(has.end, l.end, held)}); both.From < both.To {
				both.From = max(both.From-max(has.hold-has.period, 0), has.begin) // earlier readings would be held into it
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
