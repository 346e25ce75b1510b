package backup

import (
	"cmp"
	"context"
	"maps"
	"math"
	"net/http"
	"slices"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// A reset puts a term before those that are planned, so their numbers rise, and it empties those that have facts. So a
// term that lay ahead at a backup is known by its since, and its facts stand only if nothing later is known of it.

// termIn names a term of the backup, and a machine of the archive.
type termIn struct {
	termName
	home string
}

var errMisnumbered = &client.Error{Code: client.CodeConflict, Message: "a reset has given the number of one of its terms to another"}

// isSameTerm tells whether two entries of a machine are of one term, whatever their numbers.
func isSameTerm(a, b *client.Machine) bool {
	if a.Since == nil || b.Since == nil {
		return a.Since == b.Since
	}
	return *a.Since == *b.Since && a.Site == b.Site && maps.Equal(a.Labels, b.Labels)
}

// numberOf returns the number that a term has here, or zero.
func (t terms) numberOf(term *client.Machine) int {
	if at := slices.IndexFunc(t, func(m client.Machine) bool { return isSameTerm(&m, term) }); at >= 0 {
		return t[at].Term
	}
	return 0
}

// hasRenumbered tells whether a term that lay ahead at the backup has a later number in a machine of the archive.
func (r *restorer) hasRenumbered(machine string, term *client.Machine) bool {
	return term.Since != nil && *term.Since > r.header.Began && r.target.machines[machine].numberOf(term) > term.Term
}

// matchPlanned compares a machine's terms with those that the archive has of it, and returns those that are to be declared.
func (r *restorer) matchPlanned(m terms, homes []string) (rest terms) {
	from, later := r.hasLaterState()
	later = later && (!r.own || !r.Merge) // the archive may have gone back to an earlier state
	for i := range m {
		term, name, begin := &m[i], termName{m.name(), m[i].Term}, begins(m[i:])
		for _, home := range homes {
			known := r.target.machines[home]
			if later && begin > r.header.Began && begin >= from && known.numberOf(term) != 0 {
				r.superseded[name] = true
			}
			previous := r.previousBackup()
			if !r.own && previous != 0 && previous < begin && begin < previous+client.MaxAhead && known.numberOf(term) == term.Term {
				r.wasAhead[termIn{name, home}] = true
			}
			if has := known.term(term.Term); has != nil && !slices.Contains([]int{0, term.Term}, m.numberOf(has)) {
				r.misnumbered[termIn{name, home}] = true
			}
		}
		if at := slices.IndexFunc(homes, func(home string) bool { return r.hasRenumbered(home, term) }); at >= 0 {
			r.direct(placed{m[i : i+1], homes[at]})
		} else {
			rest = append(rest, *term)
		}
	}
	return rest
}

// isMisnumbered tells whether the archive would join one of some terms with another, because that has its number.
func (r *restorer) isMisnumbered(m placed) bool {
	return slices.ContainsFunc(m.terms, func(term client.Machine) bool {
		return r.misnumbered[termIn{termName{term.Name, term.Term}, m.as}]
	})
}

// retractDropped retracts what an earlier backup has brought of a term that lay ahead then, if this backup contradicts
// it. A reset has emptied the term then, which no listing shows. It must be called before the source is written.
func (r *restorer) retractDropped(ctx context.Context, metric string, s *client.SourceReadings, l life, from int64) error {
	span := client.Span{From: max(from, l.begin), To: min(l.end, r.previousBackup()+client.MaxAhead)}
	if span.From >= span.To {
		return nil
	}
	selection := client.Selection{Metric: metric, Match: client.MatchMachines(s.Machine), From: span.From, To: span.To}
	has, err := r.client.Readings(ctx, selection)
	if err != nil {
		return err
	}
	var times wire.Times
	if err := r.client.Call(ctx, http.MethodGet, "/v1/time", nil, nil, &times); err != nil {
		return err
	}
	future := model.Span{From: model.Ceil(times.Now+clockSlack, l.period), To: model.Forever}
	if term := r.target.machines[s.Machine].term(l.term); term != nil {
		if known, ok := lifeOf(term, term.Streams[metric]); ok {
			future.To = known.end // a term has no holes after its end
		}
	}
	if !slices.ContainsFunc(has.Sources, func(known client.SourceReadings) bool {
		return termOf(&known) == l.term && contradicts(s, &known, model.Span(span), future)
	}) {
		return nil
	}
	entry := client.Machine{Name: s.Machine, Retracted: map[string][]client.Span{metric: {span}}}
	_, err = r.client.Declare(ctx, client.Declaration{Machines: []client.Machine{entry}})
	return err
}

// clockSlack is how far ahead a fact may be, in milliseconds, without a reset dropping it.
const clockSlack = 5000

// contradicts tells whether a backup's state of a source and the archive's cannot both be true, within a span. Each may
// know what lies in a hole of the other, since a producer may have come back. But none has been in the future.
func contradicts(backup, archive *client.SourceReadings, span, future model.Span) bool {
	backupHoles, archiveHoles := holesOf(backup, span), holesOf(archive, span)
	within := func(holes []model.Span, s model.Span) bool {
		return s.Empty() || slices.ContainsFunc(holes, func(hole model.Span) bool { return hole.Intersect(s) == s })
	}
	known := readingsOf(archive, span)
	for at, value := range readingsOf(backup, span) {
		if has, ok := known[at]; ok && has != value || !ok && !within(archiveHoles, model.Span{From: at, To: at + 1}) {
			return true
		}
		delete(known, at)
	}
	for at := range known {
		if !within(backupHoles, model.Span{From: at, To: at + 1}) {
			return true
		}
	}
	return slices.ContainsFunc(backupHoles, func(hole model.Span) bool {
		return !within(archiveHoles, hole.Intersect(future))
	})
}

// readingsOf returns the bits of a source's values in a span, by their times.
func readingsOf(s *client.SourceReadings, span model.Span) map[int64]uint64 {
	readings := map[int64]uint64{}
	for _, run := range s.Runs {
		for i, at := range run.Times {
			if span.From <= at && at < span.To {
				readings[at] = math.Float64bits(run.Values[i])
			}
		}
	}
	return readings
}

// holesOf returns the time of a source's gaps and tails within a span, apart from what is only retracted.
func holesOf(s *client.SourceReadings, span model.Span) (holes []model.Span) {
	for _, g := range s.Gaps {
		holes = append(holes, span.Intersect(model.Span{From: g.From, To: g.To}))
	}
	for _, t := range s.Tails {
		if !t.Retracted() {
			holes = append(holes, span.Intersect(model.Span{From: t.From, To: cmp.Or(t.To, model.Forever)}))
		}
	}
	return model.Union(slices.DeleteFunc(holes, model.Span.Empty), math.MaxInt)
}
