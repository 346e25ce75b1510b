package backup

import (
	"cmp"
	"slices"
	"strings"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/wire"
)

// A name may be given again, and a restored machine may get another name or start. So a machine is known by the name and
// start that it had in an archive, and keeps that identity if a reset moves its start. An archive also keeps the identities under which it got a
// machine's past, and its backups pass them on. Any later backup of that past then goes where the first went.

// terms is the entries of one machine in a listing, in order.
type terms []client.Machine

func (t terms) name() string { return t[0].Name }

func (t terms) last() *client.Machine { return &t[len(t)-1] }

// sinceOf returns when a term begins, or 0 for the first.
func sinceOf(m *client.Machine) int64 { return *cmp.Or(m.Since, new(int64)) }

// at returns the last term that has begun by some time, or nil.
func (t terms) at(when int64) *client.Machine {
	for i := range slices.Backward(t) {
		if sinceOf(&t[i]) <= when {
			return &t[i]
		}
	}
	return nil
}

// counterpart returns the term that begins with one of another state of the machine, or nil. Their numbers may differ.
func (t terms) counterpart(term *client.Machine) *client.Machine {
	if same := t.at(sinceOf(term)); same != nil && sinceOf(same) == sinceOf(term) {
		return same
	}
	return nil
}

// alias returns the name for a machine whose own is another's.
func (t terms) alias() string { return wire.Alias(t.name(), *t[0].Start) }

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

func (t terms) identityIn(archive string) string {
	return wire.Identity(archive, t.name(), *t[0].Start)
}

// identities returns those of a machine of the backup.
func (r *restorer) identities(m terms) []string {
	return append(slices.Clip(r.header.Identities[m.name()]), m.identityIn(r.header.archive()))
}

// target is what the archive into which a backup goes has of machines.
type target struct {
	machines map[string]terms
	// holders has the names of the machines that have each identity.
	holders map[string][]string
	// identities has those that restores have given to each machine.
	identities map[string][]string
}

// learn takes in a listing of an archive.
func (t *target) learn(listing *client.Listing, archive string) {
	for _, m := range byMachine(listing.Machines) {
		t.machines[m.name()], t.identities[m.name()] = m, listing.Identities[m.name()]
		for _, id := range append(listing.Identities[m.name()], m.identityIn(archive)) {
			if !slices.Contains(t.holders[id], m.name()) {
				t.holders[id] = append(t.holders[id], m.name())
			}
		}
	}
}

// homes returns the names under which the archive has a machine of the backup, its own first. A backup of the first
// format names no archive, so it may be of any that this one has had to do with.
func (r *restorer) homes(m terms) (names []string) {
	ids := append(r.identities(m), m.identityIn(""))
	if own := m.identityIn(r.header.archive()); r.own && len(r.target.holders[own]) > 0 {
		ids = []string{own} // both parts of a machine that was split before the backup have its other identities
	} else if r.header.archive() == "" {
		for _, archive := range append([]string{r.lineage.ID}, r.lineage.RestoredFrom...) {
			ids = append(ids, m.identityIn(archive))
		}
	}
	for _, id := range ids {
		names = append(names, r.holders(m, id)...)
	}
	if names == nil && r.hasRestarted(m) {
		return []string{m.name()}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// hasRestarted tells whether a later state has the machine with an earlier start, which lay ahead at the backup. That was a
// reset which left no record, since another machine of the name could only have begun after this one.
func (r *restorer) hasRestarted(m terms) bool {
	_, later := r.hasLaterState()
	namesake := r.target.machines[m.name()]
	return later && !r.header.Corrections && namesake != nil && (r.own || r.isAnother(m, namesake)) &&
		r.header.Began <= *namesake[0].Start && *namesake[0].Start < *m[0].Start
}

// holders returns the names of the archive's machines that have an identity of m. Where either side names no archive, that
// is only a name and a start, which other archives may have too. So a machine with another site in its first term is not m.
func (r *restorer) holders(m terms, id string) []string {
	if r.own || r.header.archive() != "" && !isUnnamed(id) {
		return r.target.holders[id]
	}
	return slices.DeleteFunc(slices.Clone(r.target.holders[id]), func(name string) bool {
		first := r.target.machines[name].counterpart(&m[0])
		return m[0].Term == 1 && first != nil && first.Site != m[0].Site
	})
}

// isUnnamed tells whether an identity comes from a backup that names no archive.
func isUnnamed(id string) bool { return strings.HasPrefix(id, wire.IdentityTag("")) }

// isAnother tells whether a namesake has the past of another machine that had the name in one of the same archives.
func (r *restorer) isAnother(m, namesake terms) bool {
	return namesake != nil && slices.ContainsFunc(r.identities(m), func(id string) bool {
		if isUnnamed(id) && !sharesSite(m, namesake) { // their archives may differ
			return false
		}
		archive, _, _ := strings.Cut(id, "-")
		return slices.ContainsFunc(r.target.identities[namesake.name()], func(other string) bool {
			return strings.HasPrefix(other, archive)
		})
	})
}

// restoredFrom returns the archive's machines that backups of another have brought, by name.
func (t *target) restoredFrom(archive string) map[string]terms {
	found, prefix := map[string]terms{}, wire.IdentityTag(archive)
	for name, m := range t.machines {
		if slices.ContainsFunc(t.identities[name], func(id string) bool { return strings.HasPrefix(id, prefix) }) {
			found[name] = m
		}
	}
	return found
}
