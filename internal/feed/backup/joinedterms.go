package backup

import (
	"slices"

	"github.com/lacuna-archive/lacuna/client"
)

// The first version knows no terms. When it backs up an upgraded archive, it lists those of a machine in order
// but without numbers, and gets one entry of readings for them all.

// numberTerms numbers the terms of format 1, and notes the machines that have several. Each begins where the
// one before ends, so time in retirement becomes a pause, for which no hold vouches.
func (r *restorer) numberTerms(entries []client.Machine) {
	for i := range entries {
		m := &entries[i]
		if m.Term != 0 {
			continue
		}
		if m.Term = 1; i == 0 || entries[i-1].Name != m.Name {
			continue
		}
		before := &entries[i-1]
		m.Term, m.Since = before.Term+1, before.End
		r.joinedTerms[m.Name] = m.Term
		for metric, s := range before.Streams {
			if _, goesOn := m.Streams[metric]; !goesOn {
				s.End = before.End // or it would carry over
				before.Streams[metric] = s
			}
		}
	}
}

// splitTerms returns the part of an entry of readings that belongs to each term.
func (r *restorer) splitTerms(metric string, all *client.SourceReadings) (parts []*client.SourceReadings) {
	for term := 1; term <= r.joinedTerms[all.Machine]; term++ {
		l, declared := r.lives[sourceName{all.Machine, metric, term}]
		if !declared {
			continue
		}
		outside := func(t int64) bool { return t < l.seam || t >= l.end }
		s := &client.SourceReadings{Report: client.Report{Machine: all.Machine, Term: term}}
		s.Gaps = slices.DeleteFunc(slices.Clone(all.Gaps), func(g client.Gap) bool { return outside(g.From) })
		s.Tails = slices.DeleteFunc(slices.Clone(all.Tails), func(t client.Tail) bool { return outside(t.From) })
		for _, run := range all.Runs {
			i, _ := slices.BinarySearch(run.Times, l.seam)
			if j, _ := slices.BinarySearch(run.Times, l.end); i < j {
				run.Seq, run.Times, run.Values = run.Seq+int64(i), run.Times[i:j], run.Values[i:j]
				s.Runs, s.Stored = append(s.Runs, run), s.Stored+int64(j-i)
			}
		}
		parts = append(parts, s)
	}
	if parts == nil {
		return []*client.SourceReadings{all}
	}
	return parts
}
