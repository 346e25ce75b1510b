package totals

import (
	"cmp"
	"maps"
	"slices"
	"unique"

	"github.com/zeebo/xxh3"
)

// A family is lanes of a slice whose machines have the same labels, apart from labels that tell too many apart. Families form a
// tree. All lanes begin in the first. Each label then splits every family: its larger half stays, and the other becomes a child.
//
// A record has a contour for each family but the first, with the level of its branch: the family and all its descendants. The first
// branch is the record's own level. So a selection by labels adds and subtracts a few branches, and for most it needs only the
// coarse ones, which the earlier labels have made.
//
// Labels only choose the families. A record says which lanes each has, and is true whatever their labels are.
// See journal/questions-by-labels.md.

const (
	// fewestInFamilies is the fewest lanes that are divided.
	fewestInFamilies = 8
	// Those may have so many families, and one more for each lanesPerFamily. That bounds their bytes.
	freeFamilies, lanesPerFamily = 3, 8
	// A lane with more slots than this for each reading counts for less, since each slot takes some bits.
	slotsPerReading = 6
)

// label has the lanes of each of a label's values.
type label []Lanes

// labelling is the labels that divide a roster's fit lanes, and the families that they make.
type labelling struct {
	labels   []label
	families []family
}

type family struct {
	lanes  Lanes
	parent int
}

// chooseLabels takes one label after another, those with the fewest values first. It passes over a label that would make too
// many families, or no more.
func (r *Roster) chooseLabels() *labelling {
	weighed := count(r.fit) * slotsPerReading / max(int(r.width/max(r.period, 1)), slotsPerReading)
	chosen, most := &labelling{families: []family{{lanes: r.fit}}}, freeFamilies+weighed/lanesPerFamily
	if r.book.keeper.Audit {
		most += fewestInFamilies
	} else if weighed < fewestInFamilies {
		return chosen
	}
	for _, l := range r.labels() {
		if len(l) > most {
			break
		}
		finer := l.split(slices.Clone(chosen.families))
		if len(chosen.families) < len(finer) && len(finer) <= most {
			chosen.labels, chosen.families = append(chosen.labels, l), finer
		}
	}
	return chosen
}

// labels returns the labels of the fit lanes, in the order of their numbers of values. Each has its rarest value first.
func (r *Roster) labels() (labels []label) {
	byName := map[string]map[string]Lanes{}
	for lane := range r.fit.All {
		for _, l := range r.sources[lane].Machine.Labels {
			if byName[l.Name] == nil {
				byName[l.Name] = map[string]Lanes{}
			}
			lanes := byName[l.Name][l.Value]
			include(&lanes, lane)
			byName[l.Name][l.Value] = lanes
		}
	}
	for _, name := range slices.Sorted(maps.Keys(byName)) {
		l, absent := slices.Collect(maps.Values(byName[name])), r.fit
		for _, lanes := range l {
			absent = without(absent, lanes)
		}
		l = slices.DeleteFunc(append(l, absent), isEmpty)
		slices.SortFunc(l, func(a, b Lanes) int { return cmp.Or(count(a)-count(b), lowest(a)-lowest(b)) })
		labels = append(labels, l)
	}
	slices.SortStableFunc(labels, func(a, b label) int { return len(a) - len(b) })
	return labels
}

// split gives each of some families a child for each of the label's values that it has, but for the last.
func (l label) split(families []family) []family {
	for parent := range len(families) {
		for _, lanes := range l {
			taken, left := both(families[parent].lanes, lanes), without(families[parent].lanes, lanes)
			if !isEmpty(taken) && !isEmpty(left) {
				families[parent].lanes = left
				families = append(families, family{taken, parent})
			}
		}
	}
	return families
}

// separates tells whether no family has lanes of both of two sets.
func (l *labelling) separates(some, others Lanes) bool {
	return !slices.ContainsFunc(l.families, func(f family) bool { return !isEmpty(both(f.lanes, some)) && !isEmpty(both(f.lanes, others)) })
}

// division is the families of a record. The zero division has one. Equal ones share their memory, and compare equal.
type division struct {
	// bytes has the number of families, how many of them are coarse, the parent of each, and then for each lane its family
	// plus 1, or else 0.
	bytes unique.Handle[string]
}

const divisionHead = 2

// The contours of a record lie in tiers, which are read apart.
const (
	coarse = iota
	fine
	tiers
)

// divide returns the families of some fit lanes. Those of the last label are fine, unless they are few.
func (r *Roster) divide(lanes Lanes) division {
	families, coarse := []family{{lanes: lanes}}, 0
	for _, l := range r.labelling().labels {
		coarse, families = len(families), l.split(families)
	}
	if len(families) == 1 {
		return division{}
	} else if len(families) <= freeFamilies {
		coarse = len(families)
	}
	head := divisionHead + len(families)
	bytes := make([]byte, head+len(r.sources))
	bytes[0], bytes[1] = byte(len(families)), byte(coarse)
	end := 0
	for i, f := range families {
		bytes[divisionHead+i] = byte(f.parent)
		for lane := range f.lanes.All {
			bytes[head+lane], end = byte(i+1), max(end, head+lane+1)
		}
	}
	return divisionOf(string(bytes[:end]))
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
		return 1
	}
	return int(d.text()[0])
}

// tier returns the families from first to end-1 whose contours a tier has.
func (d division) tier(tier int) (first, end int) {
	if d == (division{}) {
		return 1, 1
	} else if tier == coarse {
		return 1, int(d.text()[1])
	}
	return int(d.text()[1]), d.count()
}

// contourOf returns where the contour of a family lies.
func (d division) contourOf(family int) (tier, index int) {
	first, _ := d.tier(fine)
	if family < first {
		return coarse, family - 1
	}
	return fine, family - first
}

// parent returns the parent of any family but the first. A parent comes before its children.
func (d division) parent(family int) int { return int(d.text()[divisionHead+family]) }

// familyOf returns the family of a lane which the division has.
func (d division) familyOf(lane int) int {
	if d == (division{}) {
		return 0
	}
	return int(d.text()[divisionHead+d.count()+lane]) - 1
}

// branches says how the level of some families is made of those of branches.
type branches struct {
	// whole tells whether it begins with that of the first. Of each tier, some contours are then added, and others subtracted.
	whole       bool
	plus, minus [tiers]uint64
}

// choose returns the branches for the families that have any of some lanes, and whether none of those has any of some others.
func (d division) choose(lanes, others Lanes) (b branches, ok bool) {
	if d == (division{}) {
		return b, false
	}
	families := d.text()[divisionHead+d.count():]
	familiesOf := func(lanes Lanes) (found uint64) {
		for lane := range lanes.All {
			found |= 1 << ((families[lane] - 1) % 64)
		}
		return found
	}
	chosen := familiesOf(lanes)
	for family := 1; family < d.count(); family++ {
		own, parents := chosen>>family&1, chosen>>d.parent(family)&1
		tier, index := d.contourOf(family)
		b.plus[tier], b.minus[tier] = b.plus[tier]|own&^parents<<index, b.minus[tier]|parents&^own<<index
	}
	b.whole = chosen&1 != 0
	return b, chosen&familiesOf(others) == 0
}
