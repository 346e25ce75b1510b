package points

import (
	"cmp"
	"slices"

	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/internal/store/series"
	"github.com/lacuna-archive/lacuna/model/scrape"
)

// This file answers whether any series has a certain kind of value of its own for a fixed label. Such a question covers every
// target that may have a metric, so a sieve passes over those whose series cannot have that kind. Only the rest are listed.

// seeksOwn tells whether the question is of that sort.
func (q *Question) seeksOwn() bool {
	return len(q.By.Listed) == 1 && (q.Function == OwnNone || q.Function == OwnSame || q.Function == OwnOther)
}

// ownKind returns the kind of a series' own value. The site of a whole target is not its series' own, since a relay or a copy was
// told which site the target is at.
func ownKind(target *catalog.Source, label, own string) string {
	if label != catalog.SiteLabel {
		own = cmp.Or(own, valueOf(target.Target.Labels, label))
	}
	switch own {
	case "":
		return OwnNone
	case target.Machine.Label(label):
		return OwnSame
	}
	return OwnOther
}

// meetOwn gives the answer its one row, if a series is of the kind that is sought.
func (w *Worker) meetOwn(target *catalog.Source, s scrape.Series) error {
	label := w.By.Listed[0]
	if ownKind(target, label, s.Label(label)) != w.Function {
		return nil
	}
	w.key = appendKey(w.key[:0], []catalog.Label{{Name: label, Value: w.Function}}, w.By, Names{})
	return w.meet(w.key)
}

func (j *Job) hasKeys() bool {
	j.mu.Lock()
	defer j.mu.Unlock()
	return len(j.keys) > 0
}

// ownSieve tells which targets need not be listed.
type ownSieve struct {
	series.Sieve
	exported string
	// tests are the matchers on the exported label, which a value of the kind OwnOther must pass.
	tests catalog.Matchers
}

func (j *Job) newOwnSieve() *ownSieve {
	s := &ownSieve{exported: catalog.Exported + j.By.Listed[0]}
	s.Label, s.Memory = j.By.Listed[0], j.memory
	listed, isList := j.Metrics.Listed()
	s.Metrics = listed
	if !isList {
		s.Takes = j.Metrics.Pass
	}
	s.tests = slices.DeleteFunc(slices.Clone(j.Matchers), func(m *catalog.Matcher) bool { return m.Name != s.exported })
	if j.Function != OwnOther || s.tests.Pass("") {
		s.tests = nil
	}
	s.Counts = func(one scrape.Series) bool { return s.tests.Pass(one.Label(s.Label)) || one.Label(s.exported) != "" }
	return s
}

// addOwn is addTargets for such a question.
func (w *Worker) addOwn(candidates func(catalog.Profile) catalog.Candidates) error {
	sieve := w.newOwnSieve()
	defer sieve.Close()
	for i := 0; i < len(w.Sources) && !w.hasKeys(); i++ {
		may, err := w.mayHaveOwn(sieve, i)
		if may && err == nil {
			w.fix(i)
			err = w.addTarget([]int{i}, candidates)
		}
		err = cmp.Or(err, w.ctx.Err())
		if err != nil {
			return err
		}
	}
	return nil
}

func (w *Worker) mayHaveOwn(sieve *ownSieve, source int) (bool, error) {
	target := &w.Sources[source]
	if len(sieve.tests) > 0 && target.FixedLabel(sieve.exported) != "" { // the tests are then not for its series
		return true, nil
	}
	v, err := w.Reader.Values(&sieve.Sieve, source, w.spanOf(source))
	isSought := func(own string) bool { return ownKind(target, sieve.Label, own) == w.Function }
	return v.Lacking && isSought("") || v.One != "" && isSought(v.One) || v.Several && w.Function != OwnNone, err
}
