// Package scan works out one replica's part of an answer from its own stores.
//
// The sources are cut into tasks of a few milliseconds at most. A task reads one snapshot of its sources,
// and makes their cells, reports and totals from it, so these always agree. Whoever finishes the
// last task of a group writes that group out.
package scan

import (
	"slices"
	"strings"
	"time"

	"github.com/lacuna-archive/lacuna/internal/inventory"
	"github.com/lacuna-archive/lacuna/internal/query/render"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// MaxListed is the most holes that an answer lists without being asked to.
const MaxListed = 10_000

// Question is a query, checked and with its defaults filled in, apart from its selection.
type Question struct {
	Grid
	model.Reduction
	By     []string
	Detail string
	Format render.Format
	// CellsOnly leaves out the totals and the reports.
	CellsOnly bool
	// Sources, if set, is the number of matched sources. It lets a replica guess that the answer
	// will have too many holes to list, and so leave its own out.
	Sources int64
}

// Lists tells whether an answer that has so many holes lists them.
func (q *Question) Lists(holes int64) bool {
	return q.Detail == wire.DetailHoles || q.Detail == wire.DetailSources && holes <= MaxListed
}

// mayList is Lists for a replica that has found so many holes in its first few sources.
func (q *Question) mayList(holes, sources int64) bool {
	const sample, margin = MaxListed / 10, 4
	return q.Lists(holes) && (holes <= sample || q.Lists(holes*q.Sources/sources/margin))
}

// Shape returns what the series of the answer have in common.
func (q *Question) Shape() render.Shape {
	return render.Shape{Format: q.Format, By: q.By, Across: q.Across, Buckets: q.Buckets}
}

// ByMachine tells whether each source is a group of its own.
func (q *Question) ByMachine() bool { return slices.Contains(q.By, inventory.MachineLabel) }

// BySliceAlone tells whether the sources of a slice are always in one group.
func (q *Question) BySliceAlone() bool {
	return len(q.By) == 0 || len(q.By) == 1 && q.By[0] == inventory.SiteLabel
}

// AppendKey appends bytes that are equal for two machines exactly if they are in one group.
func (q *Question) AppendKey(key []byte, m *inventory.Machine) []byte {
	for _, name := range q.By {
		key = append(append(key, m.Label(name)...), 0xff) // a byte that UTF-8 never has
	}
	return key
}

// Compare orders the groups of two machines.
func (q *Question) Compare(a, b *inventory.Machine) int {
	for _, name := range q.By {
		if c := strings.Compare(a.Label(name), b.Label(name)); c != 0 {
			return c
		}
	}
	return 0
}

// Grid is the buckets of a question. Bucket i begins at From + i·Step and lasts for Width, but ends
// at To at the latest. Unless Width is Step, buckets overlap or leave time out.
type Grid struct {
	model.Span
	Step, Width int64
	Buckets     int
}

// tiles tells whether each time in the range lies in exactly one bucket.
func (g *Grid) tiles() bool { return g.Width == g.Step }

// MaySlide tells whether the store is likely to keep memos for the grid, if a dashboard that ends now repeats it.
func (g *Grid) MaySlide() bool {
	return g.Step%minute == 0 && g.Step >= 15*minute && g.Step <= model.Day/2 && g.Buckets > 1
}

// cutsSlots tells whether edges lie inside the slots of a period.
func (g *Grid) cutsSlots(period int64) bool { return g.From%period != 0 || g.Step%period != 0 }

func (g *Grid) bucket(i int) model.Span {
	from := g.From + int64(i)*g.Step
	return model.Span{From: from, To: min(from+g.Width, g.To)}
}

// firstAfter returns the first bucket that ends after t, which must be before To.
func (g *Grid) firstAfter(t int64) int {
	if t < g.From+g.Width {
		return 0
	}
	return int((t-g.From-g.Width)/g.Step) + 1
}

// cut returns the grid of buckets i to j-1.
func (g *Grid) cut(i, j int) Grid {
	span := model.Span{From: g.bucket(i).From, To: g.bucket(j - 1).To}
	return Grid{Span: span, Step: g.Step, Width: g.Width, Buckets: j - i}
}

// Rough processor times, by which work is cut into tasks, ordered and spread over nodes.
// BenchmarkQuestions prints them beside the real ones.
const (
	sourceCost = 1200 * time.Nanosecond // its snapshot, totals and report
	dayCost    = 70 * time.Nanosecond   // one source's totals and holes for a day
	hourCost   = 25 * time.Nanosecond   // the same for an hour with an edge
	cutCost    = 35 * time.Nanosecond   // and more if the edge lies inside the hour
	bucketCost = 12 * time.Nanosecond
	renderCost = 120 * time.Nanosecond // writing one cell
)

func (g *Grid) days() time.Duration {
	return time.Duration(min((g.To-g.From)/model.Day+1, 400)) // a longer range is mostly empty
}

// summarizedCost estimates the processor time for a source whose cells are in the summaries.
func (g *Grid) summarizedCost() time.Duration { return sourceCost + g.days()*dayCost }

// GroupCost estimates the processor time for writing a group. Very long rows of cells fit neither
// a core's cache nor a worker's own memory.
func (g *Grid) GroupCost() time.Duration {
	if g.Buckets > taskCells {
		return time.Duration(g.Buckets) * 4 * renderCost
	}
	return time.Duration(g.Buckets) * renderCost
}

// Cost estimates the processor time for scanning one source.
func (q *Question) Cost() time.Duration {
	buckets := time.Duration(q.Buckets)
	hours := min(buckets+1, 24*q.days())
	cost := sourceCost + q.days()*dayCost + hours*hourCost + buckets*bucketCost
	if q.From%model.Hour != 0 || q.Step%model.Hour != 0 || q.Width%model.Hour != 0 {
		cost += hours * cutCost
	}
	if q.ByMachine() {
		cost += q.GroupCost()
	}
	return cost
}
