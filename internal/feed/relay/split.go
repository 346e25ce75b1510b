package relay

import (
	"slices"
	"strconv"
	"strings"

	"github.com/lacuna-archive/lacuna/internal/feed/spool"
)

// An operator may mend a sum by giving each exporter a --metric of its own. The new metrics then get the parts that
// have waited, if their selectors are no wider than the one that let those in.

// selection returns the rule's name and matchers, each on a line.
func (r *Rule) selection() []string {
	lines := []string{strconv.Quote(r.Name)}
	for _, m := range r.Matchers {
		lines = append(lines, m.String())
	}
	return lines
}

// noteSelector adds the present rule to those that have let the waiting samples in.
func (f *feed) noteSelector() {
	lines := f.rule.selection()
	if f.book.waits() {
		lines = append(lines, strings.Split(f.book.selector, "\n")...)
	}
	f.book.selector = strings.Join(slices.Compact(slices.Sorted(slices.Values(lines))), "\n")
}

// suits tells whether a book has all that a rule would have taken for the time that waits in it, and some part.
func (b *book) suits(rule *Rule) bool {
	own := rule.selection()
	return b.waits() &&
		!slices.ContainsFunc(strings.Split(b.selector, "\n"), func(line string) bool { return !slices.Contains(own, line) }) &&
		slices.ContainsFunc(b.series, func(s series) bool { return !s.isTarget && s.labels != nil && rule.matches(s.labels) })
}

// split gives each new sum a copy of a book that suits it.
func (r *Relay) split(books map[name]*book) {
	for from, b := range books {
		for _, rule := range r.sums {
			to := name{from.machine, rule.As}
			if books[to] != nil || !b.suits(rule) {
				continue
			}
			if err := r.Spool.Remark(func(tx *spool.Tx) { copyBook(tx, b, from, to) }); err != nil {
				r.Log.Error("a new sum does not get the parts that waited for another", "metric", to.metric, "machine", to.machine, "error", err)
				continue
			}
			books[to] = b.clone()
		}
	}
}

func copyBook(tx *spool.Tx, b *book, from, to name) {
	save := func(number int64, n note) {
		n.name = to
		tx.SetNote(noteID(n.kind, to, number), n.encode())
	}
	save(0, note{kind: headNote, head: b.head})
	for _, s := range b.series {
		save(s.number, note{kind: seriesNote, series: s})
	}
	for _, p := range b.pages {
		var n note
		if n.decode(tx.Note(noteID(pageNote, from, p.first))) {
			save(p.first, n)
		}
	}
}
