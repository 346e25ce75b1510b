package backup

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/lacuna-archive/lacuna/client"
)

// A name may be given again, and a restored machine may get another name or start. So a machine is known by the name and
// start that it had in an archive, which never change there. An archive keeps the identities under which it got a
// machine's past, and its backups pass them on. Any later backup of that past then goes where the first went.

// terms is the entries of one machine in a listing, in order.
type terms []client.Machine

func (t terms) name() string { return t[0].Name }

func (t terms) last() *client.Machine { return &t[len(t)-1] }

// term returns the entry with some number, or nil.
func (t terms) term(number int) *client.Machine {
	if at := slices.IndexFunc(t, func(m client.Machine) bool { return m.Term == number }); at >= 0 {
		return &t[at]
	}
	return nil
}

// alias returns the name for a machine whose own is another's.
func (t terms) alias() string {
	return t.name() + "@" + time.UnixMilli(*t[0].Start).UTC().Format("20060102T150405Z")
}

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

// tag begins the identities of an archive's machines.
func tag(archive string) string { return fmt.Sprintf("%.6x-", sha256.Sum256([]byte(archive))) }

func (t terms) identityIn(archive string) string {
	return fmt.Sprintf("%s%.10x", tag(archive), sha256.Sum256(fmt.Appendf(nil, "%d %s", *t[0].Start, t.name())))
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
	if r.header.archive() == "" {
		for _, archive := range append([]string{r.lineage.ID}, r.lineage.RestoredFrom...) {
			ids = append(ids, m.identityIn(archive))
		}
	}
	for _, id := range ids {
		names = append(names, r.holders(m, id)...)
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// holders returns the names of the archive's machines that have an identity of m. Where either side names no archive, that
// is only a name and a start, which other archives may have too. So a machine with another site in its first term is not m.
func (r *restorer) holders(m terms, id string) []string {
	if r.own || r.header.archive() != "" && !isUnnamed(id) {
		return r.target.holders[id]
	}
	return slices.DeleteFunc(slices.Clone(r.target.holders[id]), func(name string) bool {
		first := r.target.machines[name].term(m[0].Term)
		return m[0].Term == 1 && first != nil && first.Site != m[0].Site
	})
}

// isUnnamed tells whether an identity comes from a backup that names no archive.
func isUnnamed(id string) bool { return strings.HasPrefix(id, tag("")) }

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
	found, prefix := map[string]terms{}, tag(archive)
	for name, m := range t.machines {
		if slices.ContainsFunc(t.identities[name], func(id string) bool { return strings.HasPrefix(id, prefix) }) {
			found[name] = m
		}
	}
	return found
}
