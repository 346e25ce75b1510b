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
	// kept has the text that each plain series adds to a key, and runs says how that is cut.
	kept []byte
	runs []keyRun
}

// keyRun is some labels of a series that no fixed label comes between. They are kept[from:to], and follow so many fixed ones.
type keyRun struct {
	from, to, follows int32
}

type verdict struct {
	known, plain, passes bool
	// The series' labels are runs[from:to], once labelled is set.
	labelled bool
	from, to int32
	// listedFor is one more than the source for which a list has last taken the series.
	listedFor int32
}

func (j *judged) forget() {
	j.fixed, j.verdicts, j.kept, j.runs = nil, j.verdicts[:0], j.kept[:0], j.runs[:0]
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

// forgetListings is for the end of a task, since the next one numbers its sources anew.
func (j *judged) forgetListings() {
	for i := range j.verdicts {
		j.verdicts[i].listedFor = 0
	}
}

// mostKept is how many bytes of labels a term remembers.
const mostKept = 1 << 19

// setKeyOf sets the worker's key to that of a term's series, in the target in hand. It need not set the worker's labels.
func (w *Worker) setKeyOf(t *term, name int32) {
	v := &t.verdicts[name]
	if !v.plain || !v.labelled && len(t.kept) > mostKept {
		w.setKey(t.Series(name))
		return
	}
	if !v.labelled {
		v.labelled, v.from = true, int32(len(t.runs))
		t.keep(w.keptOf(t.Series(name)))
		v.to = int32(len(t.runs))
	}
	w.joinKey(t.kept, t.runs[v.from:v.to])
}

// joinKey sets the worker's key from the runs of a series and the fixed labels of the target in hand.
func (w *Worker) joinKey(kept []byte, runs []keyRun) {
	key, fixed, done := w.key[:0], w.targets.fixedKept, int32(0)
	for _, run := range runs {
		next := w.targets.fixedCuts[run.follows]
		key, done = append(append(key, fixed[done:next]...), kept[run.from:run.to]...), next
	}
	w.key = append(key, fixed[done:]...)
}

// keep adds the runs of a series' sorted labels.
func (j *judged) keep(own []catalog.Label) {
	var follows int32
	for i, l := range own {
		for int(follows) < len(j.fixed) && j.fixed[follows].Name < l.Name {
			follows++
		}
		if i == 0 || j.runs[len(j.runs)-1].follows != follows {
			j.runs = append(j.runs, keyRun{from: int32(len(j.kept)), follows: follows})
		}
		j.kept = appendLabel(j.kept, l)
		j.runs[len(j.runs)-1].to = int32(len(j.kept))
	}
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
