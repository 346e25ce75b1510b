// Package targets answers questions about the series of targets. The arithmetic is in package model.
//
// What a target gives to a group has two parts. Its counts, and all that its holes may hide, are the same for every
// group that it can have, and go to the row of the target's own [Key]. Its stored samples go to the rows of their groups.
// A group's cells are the sum of the rows whose keys it fits. So no replica needs to know which groups the others
// find, and a group that has no row of its own is an unseen one. See journal/series-questions.md.
package targets

import (
	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/internal/query/subanswer"
	"github.com/lacuna-archive/lacuna/model"
)

// Question is a question about a metric that targets have.
type Question struct {
	model.Grid
	model.Reduction
	// Level tells that Then takes the place of Over.
	Level    bool
	Then     model.Then
	Metric   string
	Matchers catalog.Matchers
	By       []string
	// Common is open where the key of any matched target is. Keys that differ in the rest share no group.
	Common Key
	// Scrapes has each target count as one stream, with a reading for each scrape. That serves for counts alone.
	Scrapes bool
	// CellsOnly keeps unseen series that lack nothing, and gives each cell its rounding.
	CellsOnly bool
	MaxCells  int64
}

// stretches returns in how many pieces a row of cells is made.
func (q *Question) stretches() int { return (q.Buckets-1)/subanswer.Stretch + 1 }

func (q *Question) stretch(i int) model.Grid {
	return q.Cut(i*subanswer.Stretch, min((i+1)*subanswer.Stretch, q.Buckets))
}

// Labels returns those that the question groups or selects by.
func (q *Question) Labels() []string {
	names := append([]string(nil), q.By...)
	for _, m := range q.Matchers {
		names = append(names, m.Name)
	}
	return names
}
