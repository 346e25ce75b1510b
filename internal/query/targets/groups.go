package targets

import (
	"cmp"
	"slices"
	"strings"

	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/internal/store/series"
	"github.com/lacuna-archive/lacuna/internal/view"
)

// group is one that a task has met.
type group struct {
	key   Key
	entry *entry // nil until it has a sample
	// It was last met in the target with this number, and has its turn in this pass over it.
	target, pass int
	lanes        []int // in the open window
	unknown      []unknownScrape
	held         []heldSample  // while a target is folded
	level        *series.Level // while totals are read
}

// unmatched stands for the series that fail a matcher.
var unmatched = new(group)

// grouper sorts the series of one target after another into groups.
type grouper struct {
	*Question
	samples *view.Samples
	// labels are those of the question, and labelled tells of each that some series has it.
	labels   []string
	labelled []bool
	// renames tells that one of them may be that of a sample which disagrees with a fixed label.
	renames bool

	source catalog.Source
	// byName holds for all targets that give the labels the same fixed values.
	byName       []*group
	fixed, other []byte
	byKey        map[Key]*group

	target, pass, met, atOnce int
	open, withUnknown         []*group
	// bytes is the memory for all groups so far, and unknowns counts the unknown scrapes of all groups.
	bytes, unknowns int64
}

func (g *grouper) reset(q *Question, samples *view.Samples) {
	*g = grouper{Question: q, samples: samples, labels: q.Labels(), byKey: map[Key]*group{}}
	g.labelled = make([]bool, len(g.labels))
	g.renames = slices.ContainsFunc(g.labels, func(name string) bool { return strings.HasPrefix(name, catalog.Exported) })
}

// turnTo prepares for the series of a source, and tells whether they are grouped as those of the one before.
func (g *grouper) turnTo(s catalog.Source) (alike bool) {
	if s == g.source {
		return true
	}
	g.source, g.fixed, g.other = s, g.appendKeyOf(g.other[:0], s), g.fixed
	for _, m := range g.Matchers { // a fixed label has passed
		g.fixed = append(g.fixed, byte(min(len(s.FixedLabel(m.Name)), 1)))
	}
	alike = !g.renames && string(g.fixed) == string(g.other)
	if !alike {
		clear(g.byName)
	}
	return alike
}

// treatsAlike tells whether a series would be in one group for all of some sources with one key, and turns to them.
func (g *grouper) treatsAlike(sources []catalog.Source) bool {
	g.turnTo(sources[0])
	return len(g.Matchers) == 0 && !g.renames || !slices.ContainsFunc(sources, func(s catalog.Source) bool { return !g.turnTo(s) })
}

func (g *grouper) beginTarget(atOnce int) {
	g.target, g.pass, g.met, g.atOnce = g.target+1, -1, 0, atOnce
}

// nextPass tells whether the target needs one more.
func (g *grouper) nextPass() bool {
	g.pass++
	return g.pass == 0 || g.pass*g.atOnce < g.met
}

func (g *grouper) wants(name int32) bool {
	if g.Scrapes {
		return false
	}
	found := g.of(name)
	return found != unmatched && (g.pass == 0 || found.pass == g.pass)
}

// of returns the group of a series.
func (g *grouper) of(name int32) *group {
	for len(g.byName) <= int(name) {
		g.byName = append(g.byName, nil)
	}
	if g.byName[name] == nil {
		g.byName[name] = g.groupOf(name)
	}
	return g.byName[name]
}

func (g *grouper) groupOf(name int32) *group {
	scraped := g.samples.Series(name)
	value := func(name string) string { return cmp.Or(g.source.FixedLabel(name), scraped.Label(name)) }
	if g.renames {
		all := catalog.Machine{Name: g.source.Machine.Name, Site: g.source.Machine.Site}
		all.Labels = catalog.SeriesLabels(nil, g.source.Fixed(), scraped)
		value = all.Label
	}
	for i, name := range g.labels {
		g.labelled[i] = g.labelled[i] || value(name) != ""
	}
	if slices.ContainsFunc(g.Matchers, func(m *catalog.Matcher) bool { return !m.Matches(value(m.Name)) }) {
		return unmatched
	}
	key := NewKey(g.By, value)
	if g.byKey[key] == nil {
		g.byKey[key], g.bytes = &group{key: key}, g.bytes+keyBytes
	}
	return g.byKey[key]
}

// sortLanes gives the open lanes to their groups, and returns those whose turn it is.
func (g *grouper) sortLanes(t *Table, b *Block) (_ []*group, err error) {
	for _, found := range g.open {
		found.lanes = found.lanes[:0]
	}
	g.open = g.open[:0]
	for i := 0; i < len(g.samples.Lanes) && err == nil; i++ {
		found := g.byName[g.samples.Lanes[i].Name]
		if found.entry == nil {
			found.entry, err = t.entry(b, found.key)
		}
		if found.target != g.target {
			found.target, found.pass, g.met = g.target, g.met/g.atOnce, g.met+1
		}
		if found.pass != g.pass {
			continue
		}
		if len(found.lanes) == 0 {
			g.open = append(g.open, found)
		}
		found.lanes = append(found.lanes, i)
	}
	return g.open, err
}

// noteUnknown adds to a group's unknown scrapes, in time order.
func (g *grouper) noteUnknown(of *group, u unknownScrape) {
	switch n := len(of.unknown); {
	case n == 0:
		g.withUnknown = append(g.withUnknown, of)
	case of.unknown[n-1].time == u.time:
		of.unknown[n-1].used.To = u.used.To
		return
	}
	of.unknown, g.unknowns = append(of.unknown, u), g.unknowns+1
}

func (g *grouper) takeUnknown() (groups []*group) {
	groups, g.withUnknown, g.unknowns = g.withUnknown, nil, 0
	return groups
}

// NameLabel is among [Merger.Labelled] if the metric has any series, and MatchedLabel if one of those passes the matchers.
const NameLabel, MatchedLabel = "__name__", "__matched__"

func (g *grouper) appendLabelled(out []byte) []byte {
	labelled := append(g.labelled, len(g.byName) > 0, len(g.byKey) > 0)
	for i, name := range append(g.labels, NameLabel, MatchedLabel) {
		if labelled[i] {
			out = appendRecord(out, tagLabel, Key(name), 0, func(b []byte) []byte { return b })
		}
	}
	return out
}
