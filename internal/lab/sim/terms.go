package sim

import (
	"slices"

	"github.com/lacuna-archive/lacuna/client"
)

// termLabel is the label that a machine gains with its second term. No question uses it.
const termLabel = "kernel"

// seamOn returns the first time from a random moment of a day on at which the machine has no hole or pause near, so that
// a term which begins then changes no answer but for its count of sources. It returns 0 if the day has no such time.
func (m *Machine) seamOn(day int64) int64 {
	const margin = 4 // slots, which is more than any hold
	src := Source{Machine: m, Start: m.Start}
	for slot := day/Period + int64(m.key>>16)%(Day/Period); slot < (day+2*Day)/Period; slot += margin {
		if spans := src.AppendSpans(nil, slot-margin, slot+margin); len(spans) == 1 && !spans[0].Lost && spans[0].N == 2*margin {
			return slot * Period
		}
	}
	return 0
}

// terms returns the declarations of a machine's terms.
func (f *Federation) terms(m *Machine) []client.Machine {
	first := f.Declaration(m)
	if m.Seam == 0 {
		return []client.Machine{first}
	}
	second := client.Machine{Name: m.Name, Term: 2, Since: &m.Seam, End: first.End, Labels: f.Declaration(m).Labels}
	second.Labels[termLabel] = "6.12"
	first.Term, first.End = 1, &m.Seam
	return []client.Machine{first, second}
}

// bothTerms stands for the term of a report that joinTerms has made of two.
const bothTerms = -1

// joinTerms returns reports with those of each machine's terms made into one.
func joinTerms(reports []client.Report) (joined []client.Report) {
	for _, r := range reports {
		last := len(joined) - 1
		if last < 0 || joined[last].Machine != r.Machine || r.Term < 2 {
			joined = append(joined, r)
			continue
		}
		j := &joined[last]
		j.Term = bothTerms
		addCounts(&j.Counts, r.Counts)
		j.GapCount, j.TailCount = j.GapCount+r.GapCount, j.TailCount+r.TailCount
		j.Gaps, j.Tails = slices.Concat(j.Gaps, r.Gaps), slices.Concat(j.Tails, r.Tails)
	}
	return joined
}

// takenInOtherTerm counts a source's readings in [from, to) that lie in the term which its report is not about.
func (o *Oracle) takenInOtherTerm(src Source, r *client.Report, from, to int64) int64 {
	if r.Term == bothTerms || src.Seam <= from || src.Seam >= to {
		return 0
	}
	if r.Term == 2 {
		to = src.Seam
	} else {
		from = src.Seam
	}
	census, _ := o.Report(src, from, to)
	return census.Taken
}
