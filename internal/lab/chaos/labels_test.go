package chaos

import (
	"slices"

	"github.com/lacuna-archive/lacuna/model"
)

// labelling gives a value to a machine's site or rack, or to the zone of its target.
type labelling struct {
	name, value string
	// It takes effect at some moment of the span.
	model.Span
	byOperator bool
	// heard is set once the archive must know of it. Until then, the values before it may stand.
	heard bool
	// optional is set if it may never take effect, as when all who knew of it are lost.
	optional bool
	// awaitsStart is set while no program has run with it.
	awaitsStart bool
}

// relabel notes a change that is made now. The first value of a name stands from the start.
func (m *machine) relabel(name, value string) *labelling {
	l := &labelling{name: name, value: value, Span: model.Span{From: now(), To: now() + 2*step}, optional: m.clone != nil}
	if len(m.valuesEver(name)) == 0 {
		l.Span, l.heard = model.Span{}, true
	}
	m.labellings = append(m.labellings, l)
	return l
}

// relabelByHand notes an operator's. A producer's change of which the archive has not heard may still come after it.
func (m *machine) relabelByHand(name, value string) *labelling {
	contested := m.hasUnheardLabels()
	l := m.relabel(name, value)
	l.byOperator, l.optional = true, l.optional || contested
	return l
}

func (m *machine) hasUnheardLabels() bool {
	return slices.ContainsFunc(m.labellings, func(l *labelling) bool { return !l.heard })
}

func (m *machine) valuesEver(name string) (values []string) {
	for _, l := range m.labellings {
		if l.name == name && !slices.Contains(values, l.value) {
			values = append(values, l.value)
		}
	}
	return values
}

// hasLabel tells whether a label may have a value in the step of some time, and whether it can have no other.
func (m *machine) hasLabel(name, value string, t int64) (may, must bool) {
	must = true
	for _, l := range slices.Backward(m.labellings) {
		if l.name != name || l.From >= stepOf(t).To {
			continue
		}
		may, must = may || l.value == value, must && l.value == value
		if l.heard && !l.optional && l.To <= stepOf(t).From {
			break
		}
	}
	return may, may && must
}

// forgetLabels is for a spool that is replaced. A new one applies the labels that its flags name, and an old one may.
func (f *federation) forgetLabels(p *feeder, m *machine, isNew bool) {
	for _, l := range m.labellings {
		l.optional = l.optional || !l.heard || f.base != nil && !f.base.heard[l]
	}
	for name, value := range p.labelsOf(m) {
		l := m.relabel(name, value)
		l.From, l.optional, l.awaitsStart = p.awaited(), !isNew || value == "", true
	}
}

// dateLabels is for a start. The flags that a new spool names take effect no sooner than that.
func (m *machine) dateLabels() {
	for _, l := range m.labellings {
		if l.awaitsStart {
			l.To, l.awaitsStart = now()+2*step, false
		}
	}
}

// loseLabels is for an archive that has no more than a backup. A spool must give back the changes that it has made.
func (m *machine) loseLabels(b *backup, p *feeder) {
	for _, l := range m.labellings {
		l.optional = l.optional || !b.heard[l] && (l.byOperator || p != nil && p.spoolMade > l.From)
	}
}

// changingLabels are those that have a history.
var changingLabels = []string{"site", "rack", "zone"}

func (s *source) hasZone() bool { return s.metric == slots || s.machine.hasZone }

// under splits a strand into one for each value that a label has had.
func (s strand) under(name string) []strand {
	values := s.machine.valuesEver(name)
	if len(values) < 2 || name == "zone" && !s.hasZone() {
		return []strand{s}
	}
	all := make([]strand, len(values))
	for i, value := range values {
		all[i] = strand{s.source, s.series, append(slices.Clip(s.while), [2]string{name, value})}
	}
	return all
}

// isLabelled tells whether it may have its labels in the step of some time, and whether it must.
func (s strand) isLabelled(t int64) (may, must bool) {
	may, must = true, true
	for _, pair := range s.while {
		mayHave, mustHave := s.machine.hasLabel(pair[0], pair[1], t)
		may, must = may && mayHave, must && mustHave
	}
	return may, must
}

func (s strand) hasClearLabels(span model.Span) bool {
	for t := span.From; t < span.To; t += step {
		if may, must := s.isLabelled(t); may != must {
			return false
		}
	}
	return true
}
