// Package points evaluates a selector of PromQL on the replicas, so that samples do not travel. It gives each series' level
// or a function of its windows, and may add those up by groups. The arithmetic is in package bounds.
//
// A target's series has a point only where one of its stored samples counts. All else that a hole may hide is one unseen
// row, whether those series are known from other times or not. See journal/series-expressions.md.
package points

import (
	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/internal/query/expr/bounds"
	"github.com/lacuna-archive/lacuna/model"
)

// What a question may ask of each series, besides a [bounds.WindowFunction].
const (
	// Level is that in each bucket, which must be one millisecond.
	Level = "level"
	// LastScrape is its sample in the target's last scrape in each bucket.
	LastScrape = "last scrape"
	// Samples are those in the one bucket.
	Samples = "samples"
	// Labels asks only which series of targets have a sample. With a grouping, it asks which groups do.
	Labels = "labels"
	// LabelNames is Labels with a row for each name of a label.
	LabelNames = "label names"
	// These ask whether a series has, for the one fixed label of the grouping, no value of its own, or the fixed value, or another.
	// If so, the answer has a row. Only a cluster with placement.DatedFeatures may be asked them.
	OwnNone, OwnSame, OwnOther = "no own label", "same own label", "other own label"
)

// NameLabel has the name of a series' metric.
const NameLabel = "__name__"

// Question asks for something of each series in each bucket.
type Question struct {
	model.Grid
	// Metrics test the name of a series' metric, and Matchers its labels.
	Metrics, Matchers catalog.Matchers
	Function          string
	// Parameter has that of the function for each bucket. Without it, that is 0.
	Parameter []bounds.Point
	// Observed goes by the known samples alone, as if nothing were missing.
	Observed bool
	// ReportsHoles adds to such an answer a row of notes, with the [Steps] that lack something. Only a cluster with
	// placement.DatedFeatures may be asked for that.
	ReportsHoles bool
	// By are the labels that rows keep.
	By Names
	// Tally adds up the rows that agree in those.
	Tally bool
	// OnlyCounts says that the tallies need no sums. A node may ignore that.
	OnlyCounts bool
	// InColumns says that the asked node can read tallies in columns. A node may ignore that too.
	InColumns bool
	// MaxRows is the most that the answer may have.
	MaxRows int64
	// Cuts gives a list that has more its first MaxRows, in the order of their labels. Otherwise it is refused.
	Cuts bool
	// Block, unless it is 0, asks for no rows. The reply has a digest for each block of so many milliseconds that the range
	// touches; see view.Pending.AddDigests.
	Block int64
	// Only limits the answer to a part. The asked node sees to that, so it does not travel.
	Only Part
	// SeriesEach says how many series to expect of a target. Each node has its own, so it does not travel.
	SeriesEach Width
	// Taker, unless it is nil, gets the rows in place of the reply. That is for a [Program].
	Taker Taker
}

// Taker gets the rows of a question without their bytes. It keeps no argument but tallies.
type Taker interface {
	// TakeListed gets a series.
	TakeListed(row Row, points *bounds.Column) error
	// TakeUnseen gets an unseen series, which stands for so many at each step.
	TakeUnseen(row Row, points []bounds.Point, most func(step int) float64) error
	// TakeTallies gets some of a group's tallies.
	TakeTallies(row Row, tallies *bounds.Tallies) error
}

// Part says which rows of a selector are wanted.
type Part int

// The parts.
const (
	Everything Part = iota
	OnlyStreams
	// OnlyUnseen leaves out streams and stored series, so each target's absent scrapes count once.
	OnlyUnseen
)

// Lists tells whether the question needs no values.
func (q *Question) Lists() bool {
	return q.Function == Labels || q.Function == LabelNames || q.seeksOwn()
}

// Range returns the time that it reads. Nothing was taken before 1970.
func (q *Question) Range() model.Span { return model.Span{From: max(q.From, 0), To: q.To} }
