package backup

import (
	"maps"
	"slices"

	"github.com/lacuna-archive/lacuna/client"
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
