package relay

import (
	"cmp"
	"slices"

	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// formerSum is what memos of versions 2 and 3 keep of a sum: its series by their hashes, and the sums that wait.
type formerSum struct {
	exists  bool
	members []formerMember
	scrapes []formerScrape
	// In mixed, twins and parts could not be told apart.
	mixed model.Span
}

// formerMember is a series, or a target without any if last is zero.
type formerMember struct {
	series, target, first, last int64
	absences                    []model.Span
}

type formerScrape struct {
	time, replica, arrived int64
	// sum is a stale marker if the scrape has failed.
	sum float64
	// added has a bit for each member that is in the sum.
	added []int64
}

func (s *formerSum) code(c *coder) {
	s.exists = true
	var unused int64
	c.ints(&unused, &unused)
	codeList(c, &s.members, func(m *formerMember) {
		if c.ints(&m.series, &m.first, &m.last); c.version > 2 {
			c.ints(&m.target, &unused, &unused, &unused)
			codeList(c, &m.absences, c.span)
		} else {
			m.absences = make([]model.Span, 1)
			c.span(&m.absences[0])
		}
		c.ints(&unused, &unused, &unused)
	})
	codeList(c, &s.scrapes, func(s *formerScrape) {
		c.ints(&s.time, &s.replica, &s.arrived)
		c.float(&s.sum)
		codeList(c, &s.added, func(word *int64) { c.ints(word) })
	})
}

// enterFormer puts what an earlier release kept into the book. It returns the parts that waited there. The first of
// each scrape stands for the sum of all.
func (f *feed) enterFormer() (entries []entry) {
	if f.former.exists { // it kept no labels
		f.tx.Sum(f.source, &wire.Summed{Labels: []string{wire.AnyLabel}})
	}
	places := map[seriesKey]int{}
	numberOf := func(m *formerMember, replica int64) int64 {
		k := seriesKey{series: m.series, replica: replica}
		if _, known := places[k]; !known {
			s := series{identity: identity{series: m.series, replica: replica, instance: anySibling(m.target)}, history: m.history(), heard: f.now}
			places[k] = f.addSeries(s)
			f.book.series[places[k]].founder = false
			f.book.newest, f.book.begins = max(f.book.newest, m.last), earlier(f.book.begins, m.first)
			f.book.uncounted = max(f.book.uncounted, m.last+f.longestWait())
		}
		return f.book.series[places[k]].number
	}
	latest := f.newestReplica
	for _, s := range f.former.scrapes {
		if (sample{value: s.sum}).isStale() || f.former.mixed.From <= s.time && s.time < f.former.mixed.To {
			continue
		}
		for i := range min(len(f.former.members), 64*len(s.added)) {
			if s.added[i/64]&(1<<(i%64)) != 0 {
				entries, s.sum = append(entries, entry{numberOf(&f.former.members[i], s.replica), s.time, s.arrived, s.sum}), 0
			}
		}
		latest = cmp.Or(latest, s.replica)
	}
	for i := range f.former.members {
		if m := &f.former.members[i]; m.series != 0 && m.last != 0 {
			numberOf(m, latest)
		}
	}
	return entries
}

func (m *formerMember) history() (h history) {
	from := m.first
	for _, away := range slices.DeleteFunc(slices.Clone(m.absences), model.Span.Empty) {
		if from < away.From && from <= m.last {
			h = append(h, run{from, min(away.From-1, m.last), present})
		}
		if marker := max(away.From, h.last()+1); marker < away.To {
			h = append(h, run{marker, marker, ended})
		}
		from = max(from, away.To)
	}
	if from <= m.last {
		h = append(h, run{from, m.last, present})
	}
	return h
}

// standIns returns the targets that the source of [Config.Unnamed] kept as its members.
func (s *formerSum) standIns() (all []standIn) {
	for _, m := range s.members {
		if m.series == 0 && m.target != 0 {
			all = append(all, standIn{m.target, m.last})
		}
	}
	return all
}

// isFormer tells whether an entry is from [feed.enterFormer], so that its value is not its series' own.
func (b *book) isFormer(e entry) bool { return e.time <= b.uncounted && e.arrived < b.opened }
