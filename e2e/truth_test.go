package e2e

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/base/facttest"
	"github.com/lacuna-archive/lacuna/internal/lab/nodetest"
	"github.com/lacuna-archive/lacuna/model"
)

// knownSource is a source of which a test knows every reading that was taken, and which of them were sent.
type knownSource struct {
	machine, site         string
	period, hold, givenUp int64
	// lost is given up too, and lies after givenUp.
	lost        model.Span
	life        model.Span
	taken, sent []model.Fact
}

// knownSpan has the end of summer time in Europe and in America, and of a month.
var knownSpan = model.Span{
	From: time.Date(2025, 10, 20, 0, 0, 0, 0, time.UTC).UnixMilli(),
	To:   time.Date(2025, 11, 9, 0, 0, 0, 0, time.UTC).UnixMilli(),
}

// startKnown starts an archive of random sources with pauses, gaps and tails. Those of ayr have a hold of one
// period, those of bute longer ones, and those of coll any or none.
func startKnown(t *testing.T, rng *rand.Rand) (*client.Client, []knownSource) {
	archive := nodetest.Start(t, 3).Client()
	d, w := client.Declaration{Backdate: true}, client.Write{}
	sources := make([]knownSource, 18)
	for i := range sources {
		s := &sources[i]
		s.machine, s.site = fmt.Sprintf("m%02d", i), []string{"ayr", "bute", "coll"}[i%3]
		s.period = []int64{20, 30, 60}[rng.IntN(3)] * int64(client.Minute)
		s.hold = s.period * []int64{1, 3, int64(i / 3 % 3)}[i%3]
		s.life = model.Span{From: knownSpan.From + rng.Int64N(50)*model.Hour, To: model.Forever}
		slots := (knownSpan.To - s.life.From) / s.period * int64(2+rng.IntN(2)) / 3
		s.taken = facttest.History(rng, 0, s.period, s.life.From, int(slots), 40)
		for _, f := range s.taken {
			for j := range f.Values {
				f.Values[j] = float64(rng.IntN(13) - 2)
			}
		}
		stream := client.Stream{
			Period: client.Duration(s.period), Hold: client.Duration(s.hold),
			Min: new(client.Float(-2)), Max: new(client.Float(10)),
		}
		m := client.Machine{Name: s.machine, Site: s.site, Start: &s.life.From}
		if i%4 == 0 {
			s.life.To = s.life.From + slots*s.period
			m.End = &s.life.To
		}
		if i%2 == 0 {
			s.givenUp = knownSpan.From + rng.Int64N(knownSpan.Length())
			stream.GivenUp = &s.givenUp
		}
		if i%3 == 0 {
			from := model.Ceil(max(s.givenUp, knownSpan.From)+knownSpan.Length()/8, s.period)
			s.lost = model.Span{From: from, To: from + 40*s.period}
			m.GivenUp = map[string][]client.Span{"jobs": {client.Span(s.lost)}}
		}
		m.Streams, s.sent = map[string]client.Stream{"jobs": stream}, facttest.Scatter(rng, s.taken)
		d.Machines = append(d.Machines, m)
		for _, f := range s.sent {
			if f.Kind == model.Mark {
				mark := client.Mark{Machine: s.machine, Metric: "jobs", Epoch: f.Epoch, Seq: f.Seq, Through: f.Time}
				w.Marks = append(w.Marks, mark)
				continue
			}
			run := client.Run{Machine: s.machine, Metric: "jobs", Epoch: f.Epoch, Seq: f.Seq, Values: f.Values}
			for j := range f.Values {
				run.Times = append(run.Times, f.At(j))
			}
			w.Runs = append(w.Runs, run)
		}
	}
	_, err := archive.Declare(t.Context(), d)
	must(t, err)
	result, err := archive.Write(t.Context(), &w)
	must(t, err)
	must(t, result.Err())
	return archive, sources
}

// integrate returns, by some facts, for how many milliseconds of a span the source was on, and the integral of
// its level.
func (s *knownSource) integrate(facts []model.Fact, span model.Span) (on, area float64) {
	readings := facttest.Readings(facts, model.Always)
	for i, r := range readings {
		stands := model.Span{From: model.Floor(r.Time, s.period)}
		if stands.To = stands.From + max(s.hold, s.period); i+1 < len(readings) {
			stands.To = min(stands.To, model.Floor(readings[i+1].Time, s.period))
		}
		on, area = on+overlap(stands, span), area+overlap(stands, span)*math.Float64frombits(r.Bits)
	}
	return on, area
}

func overlap(a, b model.Span) float64 { return float64(max(0, min(a.To, b.To)-max(a.From, b.From))) }

func near(a, b float64) bool { return math.Abs(a-b) <= 1e-9*max(1, math.Abs(a)) }

func atMost(a, b float64) bool { return a <= b || near(a, b) }

// inGroup returns the sources that have some labels.
func inGroup(sources []knownSource, labels map[string]string) []knownSource {
	return slices.DeleteFunc(slices.Clone(sources), func(s knownSource) bool {
		return labels["site"] != "" && labels["site"] != s.site ||
			labels["machine"] != "" && labels["machine"] != s.machine
	})
}

func TestReportsAndCalendarsAgainstTheTruth(t *testing.T) {
	t.Parallel()
	rng := rand.New(rand.NewPCG(17, 4))
	archive, sources := startKnown(t, rng)
	for i := range 24 {
		span := knownSpan
		if i > 2 {
			span.From += rng.Int64N(6 * model.Day)
			span.To -= rng.Int64N(6 * model.Day)
		}
		by := [][]string{{"site"}, {"site", "machine"}, nil}[i%3]
		checkAvailability(t, archive, sources, span, by)
		checkCalendar(t, archive, sources, client.Query{
			Metric: "jobs", From: span.From, To: span.To, By: by, Then: "integral", Detail: client.DetailHoles,
			Calendar: []string{"day", "week", "month", "3d"}[i%4],
			Zone:     []string{"Europe/London", "America/St_Johns", "", "Asia/Kathmandu", "America/Havana"}[i%5],
		})
	}
	checkRetiring(t, archive, sources)
}
