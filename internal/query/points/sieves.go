package points

import (
	"cmp"
	"slices"
	"strings"

	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/internal/store/series"
	"github.com/lacuna-archive/lacuna/model/scrape"
)

// Most series would add nothing to a list, since others have given their rows already. So a target's series are listed only in the
// metrics that a sieve lets through. A sieve errs on the side of letting through, so it changes no answer.

// sifting is what the sieves of a job have learnt. One task at a time has it, and passes it on, since other shards have much the same series.
type sifting struct {
	w       *Worker
	classes map[string]*sieves
	// listed holds names of labels, or values of the one label, that the list is known to have.
	listed map[string]bool
}

// takeSifting returns a sifting that no other task has.
func (w *Worker) takeSifting() (s *sifting) {
	w.mu.Lock()
	defer w.mu.Unlock()
	s = &sifting{classes: map[string]*sieves{}, listed: map[string]bool{}}
	if n := len(w.siftings) - 1; n >= 0 {
		s, w.siftings = w.siftings[n], w.siftings[:n]
	}
	s.w = w
	return s
}

func (s *sifting) giveBack() {
	s.eachSieve((*series.Sieve).Rest)
	j := s.w.Job
	j.mu.Lock()
	defer j.mu.Unlock()
	j.siftings = append(j.siftings, s)
}

func (s *sifting) eachSieve(do func(*series.Sieve)) {
	for _, class := range s.classes {
		do(class.passing)
		if class.adding != nil {
			do(class.adding)
		}
	}
}

// sievesOf returns the sieves for a target.
func (s *sifting) sievesOf(source int) *sieves {
	w, target := s.w, &s.w.Sources[source]
	w.fix(source)
	w.key = w.classOf(w.key[:0], target)
	class := s.classes[string(w.key)]
	if class == nil {
		class = s.newSieves(target)
		s.classes[string(w.key)] = class
	}
	return class
}

// sieves are for the targets that fix labels of the same names.
type sieves struct {
	*sifting
	// fixed has those labels, with a value that no series has.
	fixed []catalog.Label
	// tests are the matchers on other labels.
	tests catalog.Matchers
	// passing lets through the series that may pass the matchers. adding lets through only those whose own labels may add a row too.
	// It is nil if the question's rows cannot be told apart in that way.
	passing, adding *series.Sieve
	names           []string // of the series in hand
}

// classOf appends a text that is the same for the targets which can share their sieves. The worker has fixed the target.
func (w *Worker) classOf(b []byte, target *catalog.Source) []byte {
	for _, l := range w.targets.fixed {
		b = appendText(b, l.Name)
	}
	if w.seeksOwn() {
		b = appendText(appendText(append(b, 0), ownKind(target, w.By.Listed[0], "")), target.Machine.Site)
	}
	return b
}

// newSieves returns the sieves for the class of a target, which the worker has fixed.
func (s *sifting) newSieves(target *catalog.Source) *sieves {
	q, c := s.w.Question, &sieves{sifting: s, fixed: slices.Clone(s.w.targets.fixed)}
	for i := range c.fixed {
		c.fixed[i].Value = "\xff"
	}
	c.tests = slices.DeleteFunc(slices.Clone(q.Matchers), func(m *catalog.Matcher) bool { return valueOf(c.fixed, m.Name) != "" })
	c.passing = c.newSieve(nil, nil)
	switch {
	case q.seeksOwn():
		c.adding = c.newSieve(nil, func(one scrape.Series) bool { return q.mayBeSought(target, one) })
	case q.Function == LabelNames:
		c.adding = c.newSieve(c.mayAddNames, c.addsNames)
	case q.By.AllBut || len(q.By.Listed) != 1 || valueOf(c.fixed, q.By.Listed[0]) != "":
	case q.By.Listed[0] == NameLabel:
		c.adding = c.newSieve(nil, nil)
		c.adding.Takes = func(metric string) bool { return c.isNew(metric) && q.Metrics.Pass(metric) }
	default:
		c.adding = c.newSieve(c.mayAddValue, func(one scrape.Series) bool { return mayGive(one, q.By.Listed[0], c.isNew) })
	}
	return c
}

// newSieve returns a sieve for the series that may pass the matchers, and any further tests.
func (s *sieves) newSieve(takesLabels func([]string) bool, wants func(scrape.Series) bool) *series.Sieve {
	sieve := &series.Sieve{Takes: s.w.Metrics.Pass, TakesLabels: takesLabels, Wants: wants}
	sieve.Memory = s.w.memory
	if listed, isList := s.w.Metrics.Listed(); isList {
		sieve.Metrics = append([]string{}, listed...)
	}
	if len(s.tests) == 0 {
		return sieve
	}
	sieve.Wants = func(one scrape.Series) bool {
		fails := func(m *catalog.Matcher) bool { return s.w.ctx.Err() != nil || !mayGive(one, m.Name, m.Matches) }
		return (wants == nil || wants(one)) && !slices.ContainsFunc(s.tests, fails)
	}
	sieve.TakesLabels = func(names []string) bool {
		fails := func(m *catalog.Matcher) bool { return !mayBecome(names, m.Name) && !m.Matches("") }
		return (takesLabels == nil || takesLabels(names)) && !slices.ContainsFunc(s.tests, fails)
	}
	return sieve
}

// unexported returns the name that a label may have had before it was overruled.
func unexported(name string) string {
	for strings.HasPrefix(name, catalog.Exported) {
		name = name[len(catalog.Exported):]
	}
	return name
}

// mayBecome tells whether a series' own label with one of some names may be answered under a name.
func mayBecome(own []string, name string) bool {
	return slices.ContainsFunc(own, func(other string) bool { return unexported(other) == unexported(name) })
}

// mayGive tells whether a series may have a value that passes a test, in a target that does not fix the label.
func mayGive(s scrape.Series, label string, passes func(value string) bool) bool {
	base := unexported(label)
	if base == label && label != catalog.VariantLabel {
		return passes(s.Label(label))
	}
	for name, value := range s.Labels() {
		if unexported(name) == base && passes(value) {
			return true
		}
	}
	return passes("")
}

// isNew tells whether the list lacks a name, or a value of its one label.
func (s *sifting) isNew(text string) bool {
	w := s.w
	if s.listed[text] {
		return false
	}
	l := catalog.Label{Name: text, Value: text}
	if w.Function != LabelNames {
		l.Name = w.By.Listed[0]
	}
	w.key = appendKey(w.key[:0], []catalog.Label{l}, w.By, Names{})
	if !w.has(w.key) {
		return true
	}
	const mostListed, longest = 1 << 12, 256
	if len(s.listed) < mostListed && len(text) <= longest {
		s.listed[strings.Clone(text)] = true
	}
	return false
}

func (s *sieves) mayAddValue(own []string) bool {
	return mayBecome(own, s.w.By.Listed[0]) || s.isNew("")
}

// mayAddNames tells whether a series with any of some names of labels may add one. It takes each value to differ from all others.
func (s *sieves) mayAddNames(own []string) bool {
	if !slices.ContainsFunc(own, s.mayBeRenamed) {
		return slices.ContainsFunc(own, s.isNew)
	}
	all := slices.Clone(s.fixed)
	for _, name := range own {
		all = catalog.WithOwnLabel(all, catalog.Label{Name: name, Value: name})
	}
	return slices.ContainsFunc(all, func(l catalog.Label) bool { return s.isNew(l.Name) })
}

func (s *sieves) mayBeRenamed(name string) bool {
	return name == catalog.VariantLabel || valueOf(s.fixed, name) != ""
}

func (s *sieves) addsNames(one scrape.Series) bool {
	s.names = s.names[:0]
	for name := range one.Labels() {
		s.names = append(s.names, name)
	}
	return s.mayAddNames(s.names)
}

// seeksOwn tells whether the question is whether any series has a certain kind of value of its own for a fixed label.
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

// mayBeSought tells whether a series may be of the kind that is sought, in any target of the class of one.
func (q *Question) mayBeSought(target *catalog.Source, s scrape.Series) bool {
	label := q.By.Listed[0]
	own := s.Label(label)
	if own == "" || label == catalog.SiteLabel {
		return ownKind(target, label, own) == q.Function
	}
	return q.Function != OwnNone
}
