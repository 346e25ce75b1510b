package movein

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/feed/cadence"
	"github.com/lacuna-archive/lacuna/internal/feed/movein/origin"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// maxLabelBytes is the archive's limit on the value of a machine's label.
const maxLabelBytes = 1024

type label struct{ name, value string }

// witness has the times in which an exporter or a stream showed each value of each --pass-label. An absent one is empty.
type witness map[label][]model.Span

// sighting is one of those times.
type sighting struct {
	model.Span
	label
}

func byTime(a, b sighting) int {
	return cmp.Or(cmp.Compare(a.From, b.From), cmp.Compare(a.value, b.value))
}

// labelLag is for how long a relay lets a machine keep a label that no series shows.
func (j *job) labelLag() int64 { return 2*time.Minute.Milliseconds() + 4*j.interval }

func (w witness) sight(name, value string, spans []model.Span) {
	l := label{name, strings.TrimSpace(value)}
	if wire.CheckText("its value", l.value, maxLabelBytes) != nil {
		l.value = ""
	}
	w[l] = model.Union(append(w[l], spans...), math.MaxInt)
}

// presences returns the times in which a series without markers had no silence.
func (j *job) presences(s *origin.Series) (spans []model.Span) {
	for i, sample := range s.Samples {
		if i == 0 || cadence.Silent(sample.Time-s.Samples[i-1].Time, j.interval) {
			spans = append(spans, model.Span{From: sample.Time})
		}
		spans[len(spans)-1].To = sample.Time + 1
	}
	return spans
}

// of returns the sightings of a label by time. A witness that never has it says nothing of it, as when only one job has it.
func (w witness) of(name string) (seen []sighting) {
	for l, spans := range w {
		for _, span := range spans {
			if l.name == name {
				seen = append(seen, sighting{span, l})
			}
		}
	}
	if !slices.ContainsFunc(seen, func(s sighting) bool { return s.value != "" }) {
		return nil
	}
	slices.SortFunc(seen, byTime)
	return seen
}

// sightings returns all of a machine's label, by time. One in which the parts of a sum differ describes no machine.
func (j *job) sightings(m *machine, name string) (seen []sighting) {
	for given := range m.spellings {
		for _, w := range j.witnesses[given] {
			seen = append(seen, w.of(name)...)
		}
	}
	for _, s := range m.streams {
		own := s.passed.of(name)
		for i := range own {
			if i > 0 && s.rule.Sum && own[i].From < own[i-1].To {
				return nil
			}
		}
		if len(own) > 0 { // its first samples may be lost
			own[0].From = s.span.From
		}
		seen = append(seen, own...)
	}
	slices.SortFunc(seen, byTime)
	return seen
}

// values settles the sightings of a label. A value stays for as long as any series shows it.
func (j *job) values(seen []sighting) (values []sighting) {
	var taken []model.Span
	for _, absent := range []bool{false, true} {
		for _, s := range seen {
			if (s.value == "") != absent {
				continue
			}
			for _, part := range model.Subtract([]model.Span{s.Span}, taken) {
				if part.From == s.From || part.Length() > cadence.Hold(j.interval) { // or it has only had the later turn
					values = append(values, sighting{part, s.label})
				}
			}
			taken = model.Union(append(taken, s.Span), math.MaxInt)
		}
	}
	return values
}

// era is a time in which a machine had the same labels, by the old archive.
type era struct {
	model.Span
	// passed has the first sighting of the present value of each label of which the old archive knows.
	passed map[string]sighting
}

// over returns some labels with the era's in their place.
func (e era) over(labels map[string]string) map[string]string {
	all := maps.Collect(maps.All(labels))
	for name, s := range e.passed {
		if all[name] = s.value; s.value == "" {
			delete(all, name)
		}
	}
	return all
}

// erasOf divides all time. The first and the last era go on beyond what the old archive has.
func (j *job) erasOf(m *machine) []era {
	var changes []sighting
	eras := []era{{model.Span{To: model.Forever}, map[string]sighting{}}}
	for _, name := range j.Relay.PassLabels {
		values := j.values(j.sightings(m, name))
		slices.SortFunc(values, byTime)
		if len(values) > 0 && values[0].From > m.ever.From+2*j.interval { // all its targets have had their turn
			values = slices.Insert(values, 0, sighting{model.Span{From: m.ever.From}, label{name: name}})
		}
		for i, s := range values {
			if s.value = cmp.Or(s.value, j.Labels[name]); i == 0 {
				eras[0].passed[name] = s
			}
			changes = append(changes, s)
		}
	}
	slices.SortStableFunc(changes, byTime)
	for _, s := range changes {
		last := &eras[len(eras)-1]
		if last.passed[s.name].value == s.value {
			continue
		}
		if since := model.Floor(s.From, j.period); since > last.From {
			last.To = since
			eras = append(eras, era{model.Span{From: since, To: model.Forever}, maps.Clone(last.passed)})
		}
		eras[len(eras)-1].passed[s.name] = s
	}
	return eras
}

func (m *machine) eraAt(t int64) era {
	return m.eras[slices.IndexFunc(m.eras, func(e era) bool { return t < e.To })]
}

// fits tells whether an era's readings may count in the last of some terms. They may if that has the era's site and labels, or has
// changed them while the old archive went on as before: somebody then knew better.
func (j *job) fits(e era, terms []client.Machine) bool {
	for name, s := range e.passed {
		agreed := func(term client.Machine) bool { return term.Labels[name] == s.value && termSpan(term).To > s.From }
		if terms[len(terms)-1].Labels[name] != s.value && !slices.ContainsFunc(terms, agreed) {
			return false
		}
	}
	return slices.ContainsFunc(terms, j.isHere)
}

func (j *job) isHere(term client.Machine) bool { return term.Site == j.Site }
