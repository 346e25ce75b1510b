package render

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/query/subanswer"
	"github.com/lacuna-archive/lacuna/wire"
)

// listed has its names at hand, as a node does.
type listed struct {
	numbered
	openings []string
}

func (l *listed) Openings(texts []string, of []subanswer.Report) {
	for i, r := range of {
		texts[i] = l.openings[r.Machine]
	}
}

// BenchmarkText makes the parts of a weekly answer about 40,000 machines on one core, and a site's list of holes.
func BenchmarkText(b *testing.B) {
	random, machines := rand.New(rand.NewPCG(1, 2)), new(listed)
	series, reports, holes := wire.Answer{Then: "avg"}, wire.Answer{}, wire.Answer{HolesListed: true}
	for range 300 {
		s := someSeries(0, 168, true)
		for i := range s.Stored {
			s.Observed[i], s.Stored[i], s.Missing[i] = 9000*random.Float64(), random.Int64N(40_000), random.Int64N(200)
			s.Lower[i], s.Upper[i], s.Coverage[i] = s.Observed[i], s.Observed[i]+random.Float64(), 1-random.Float64()/50
		}
		series.Series = append(series.Series, s)
	}
	for i := range uint32(40_000) {
		r, absent := wire.Report{GapCount: random.Int64N(60)}, random.Int64N(300)
		r.Counts = wire.Counts{Stored: 20_160 - absent, Missing: absent, AtLeast: absent, InGaps: absent}
		name, _ := numbered{}.Name(i)
		reports.Sources = append(reports.Sources, r)
		machines.openings = append(machines.openings, string(AppendOpening(nil, name+".site12", 0)))
		for gap := (wire.Gap{Epoch: 1.79e12, To: 1.8e12}); i < 1000 && len(r.Gaps) < 25; r.Gaps = append(r.Gaps, gap) {
			after, length := 1+random.Int64N(1600), random.Int64N(9)
			gap.First, gap.From = gap.Last+after, gap.To+30_000*after
			gap.Last, gap.To = gap.First+length, gap.From+30_000*(length+1)
		}
		if i < 1000 {
			holes.Sources = append(holes.Sources, r)
		}
	}
	for name, whole := range map[string]*wire.Answer{"series": &series, "reports": &reports, "holes": &holes} {
		b.Run(name, func(b *testing.B) {
			a, _ := asSent(b, whole, 168)
			a.Machines = machines
			// In the order of names, reports come from 300 sites in turn.
			slices.SortStableFunc(a.Reports,
				func(x, y subanswer.Report) int { return int(x.Machine%133) - int(y.Machine%133) })
			text, piece, size := a.Text(JSON), []byte(nil), 0
			for b.Loop() {
				size = 0
				for i := range len(text.cuts) - 1 {
					piece = text.appendPiece(piece[:0], i)
					size += len(piece)
				}
			}
			b.ReportMetric(float64(size)/1e6, "MB")
		})
	}
}
