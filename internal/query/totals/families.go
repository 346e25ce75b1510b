package totals

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"unique"

	"github.com/zeebo/xxh3"

	"github.com/lacuna-archive/lacuna/internal/store/tile"
)

// A family is lanes of a slice whose machines have the same labels, apart from labels that tell too many apart. A record has
// the level of each, so that a selection by labels adds up a few families. Labels only choose the families: a record says which
// lanes each has, and stays true whatever becomes of their labels. See journal/questions-by-labels.md.

const (
	// fewestInFamilies is the fewest lanes that are divided.
	fewestInFamilies = 8
	// Those may have so many families, and one more for each lanesPerFamily. That bounds their bytes.
	freeFamilies, lanesPerFamily = 3, 8
	// A lane with more slots than this for each reading counts for less, since each slot takes some bits.
	slotsPerReading = 6
)

// findFamilies divides the fit lanes by one label after another, those with the fewest values first. It passes over a label
// that would make too many families.
func (r *Roster) findFamilies() []Lanes {
	weighed := count(r.fit) * slotsPerReading / max(int(r.width/max(r.period, 1)), slotsPerReading)
	families, most := []Lanes{r.fit}, freeFamilies+weighed/lanesPerFamily
	if r.book.keeper.Audit {
		most += fewestInFamilies
	} else if weighed < fewestInFamilies {
		return families
	}
	labels := map[string]map[string]Lanes{}
	for lane := range r.fit.All {
		for _, l := range r.sources[lane].Machine.Labels {
			if labels[l.Name] == nil {
				labels[l.Name] = map[string]Lanes{}
			}
			lanes := labels[l.Name][l.Value]
			include(&lanes, lane)
			labels[l.Name][l.Value] = lanes
		}
	}
	names := slices.SortedFunc(maps.Keys(labels), func(a, b string) int { return cmp.Or(len(labels[a])-len(labels[b]), cmp.Compare(a, b)) })
	for _, name := range names {
		finer := families
		for _, lanes := range labels[name] {
			if len(finer) <= most {
				finer = split(finer, lanes)
			}
		}
		if len(finer) <= most {
			families = finer
		}
	}
	return families
}

// split returns what each of some families has within some lanes, and what it has outside them.
func split(families []Lanes, lanes Lanes) (finer []Lanes) {
	for _, f := range families {
		finer = append(finer, both(f, lanes), without(f, lanes))
	}
	return slices.DeleteFunc(finer, isEmpty)
}

// division gives each of some lanes a family. The zero division has none. Equal ones share their memory, and compare equal.
type division struct {
	// bytes has the number of families, and then for each lane its family plus 1, or else 0.
	bytes unique.Handle[string]
}

// divide returns the roster's families of some lanes, in the order of their first ones. It returns none for one.
func (r *Roster) divide(lanes Lanes) division {
	var own []Lanes
	for _, f := range r.families() {
		own = append(own, both(f, lanes))
	}
	own = slices.DeleteFunc(own, isEmpty)
	if len(own) < 2 {
		return division{}
	}
	slices.SortFunc(own, func(a, b Lanes) int { return lowest(a) - lowest(b) })
	bytes := [1 + tile.MaxColumns]byte{byte(len(own))}
	for i := range own {
		for lane := range own[i].All {
			bytes[1+lane] = byte(i + 1)
		}
	}
	return divisionOf(strings.TrimRight(string(bytes[:]), "\x00"))
}

func divisionOf(bytes string) division {
	if bytes == "" {
		return division{}
	}
	return division{unique.Make(bytes)}
}

// text undoes divisionOf.
func (d division) text() string {
	if d == (division{}) {
		return ""
	}
	return d.bytes.Value()
}

func (d division) hash() uint64 { return xxh3.HashString(d.text()) }

func (d division) count() int {
	if d == (division{}) {
		return 0
	}
	return int(d.text()[0])
}

// familyOf returns that of a lane which the division has, or 0 if it has no families.
func (d division) familyOf(lane int) int {
	if d == (division{}) {
		return 0
	}
	return int(d.text()[1+lane]) - 1
}

// choose returns a bit for each family that has any of some lanes, and whether none of those has any of some others.
func (d division) choose(lanes, others Lanes) (chosen uint64, ok bool) {
	familiesOf := func(lanes Lanes) (families uint64) {
		for lane := range lanes.All {
			families |= 1 << d.familyOf(lane)
		}
		return families
	}
	chosen = familiesOf(lanes)
	return chosen, chosen&familiesOf(others) == 0
}
