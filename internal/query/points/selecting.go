package points

import (
	"slices"

	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/model/scrape"
)

// Neighbouring targets mostly have the same series, and fix labels of the same names. A series that has none of those names is
// plain: whether it passes the matchers, and what it adds to a key, is then the same in all of them, and is found once.

// judged is what a term has found of the series that it has met, in targets that fix labels of certain names.
type judged struct {
	fixed []catalog.Label
	// tests are the matchers on the other labels.
	tests    catalog.Matchers
	verdicts []verdict // by the numbers of the series
	// kept has the labels that keys keep of each plain series, which has its name among them.
	kept []catalog.Label
}

type verdict struct {
	known, plain, passes bool
	// The series' labels are kept[from:to], once labelled is set.
	labelled bool
	from, to int32
	// listedFor is one more than the source for which a list has last taken the series.
	listedFor int32
}

func (j *judged) forget() {
	clear(j.kept)
	j.fixed, j.verdicts, j.kept = nil, j.verdicts[:0], j.kept[:0]
}

// turnTo prepares for a target with some fixed labels.
func (j *judged) turnTo(fixed []catalog.Label, matchers catalog.Matchers) {
	if slices.EqualFunc(j.fixed, fixed, func(a, b catalog.Label) bool { return a.Name == b.Name }) {
		return
	}
	j.forget()
	j.fixed = slices.Clone(fixed)
	j.tests = slices.DeleteFunc(slices.Clone(matchers), func(m *catalog.Matcher) bool { return valueOf(fixed, m.Name) != "" })
}

// wants tells whether a series of the term's target passes the matchers.
func (w *Worker) wants(t *term, name int32) bool {
	for len(t.verdicts) <= int(name) {
		t.verdicts = append(t.verdicts, verdict{})
	}
	v := &t.verdicts[name]
	if v.plain {
		return v.passes
	}
	s := t.Series(name)
	if !v.known && !w.repeatsFixed(s) && s.Label(catalog.VariantLabel) == "" {
		fails := func(m *catalog.Matcher) bool { return w.ctx.Err() != nil || !m.Matches(s.Label(m.Name)) }
		*v = verdict{known: true, plain: true, passes: !slices.ContainsFunc(t.tests, fails)}
		return v.passes
	}
	v.known, w.targets.repeats = true, w.targets.repeats || w.repeatsFixed(s)
	if len(t.tests) == 0 {
		return true
	}
	w.labels = catalog.SeriesLabels(w.labels, w.targets.fixed, s)
	return w.ctx.Err() == nil && t.tests.MatchLabels(w.labels)
}

// isFirstListing tells whether a series has not just been listed for the same source, and notes that it is now.
func (j *judged) isFirstListing(name int32, source int) bool {
	v := &j.verdicts[name]
	isFirst := v.listedFor != int32(source)+1
	v.listedFor = int32(source) + 1
	return isFirst
}

// mostKept is how many labels a term remembers.
const mostKept = 1 << 15

// setKeyOf sets the worker's key to that of a term's series, in the target in hand. It need not set the worker's labels.
func (w *Worker) setKeyOf(t *term, name int32) {
	v := &t.verdicts[name]
	if !v.plain || !v.labelled && len(t.kept) > mostKept {
		w.setKey(t.Series(name))
		return
	}
	if !v.labelled {
		v.labelled, v.from = true, int32(len(t.kept))
		t.kept = append(t.kept, w.keptOf(t.Series(name))...)
		v.to = int32(len(t.kept))
	}
	key, fixed := w.key[:0], w.targets.fixedKept
	for _, l := range t.kept[v.from:v.to] {
		for ; len(fixed) > 0 && fixed[0].Name < l.Name; fixed = fixed[1:] {
			key = appendLabel(key, fixed[0])
		}
		key = appendLabel(key, l)
	}
	for _, l := range fixed {
		key = appendLabel(key, l)
	}
	w.key = key
}

// keptOf returns the labels that keys keep of a plain series, in the memory of the worker's labels.
func (w *Worker) keptOf(s scrape.Series) []catalog.Label {
	w.labels = withLabel(catalog.SeriesLabels(w.labels, nil, s), NameLabel, s.Metric())
	return slices.DeleteFunc(w.labels, w.isDropped)
}

func (q *Question) isDropped(l catalog.Label) bool { return l.Value == "" || !q.By.Has(l.Name) }

func appendLabel(key []byte, l catalog.Label) []byte {
	return appendText(appendText(key, l.Name), l.Value)
}
