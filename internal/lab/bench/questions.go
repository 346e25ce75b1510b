package bench

import (
	"fmt"
	"iter"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/lab/sim"
)

// questioner draws questions that have not been asked before.
type questioner struct {
	f          *sim.Federation
	mix        Mix
	rng        *rand.Rand
	sites      []*sim.Site // each as often as its grid is popular
	popularity []float64   // running total by site
	deck       []Class
	asked      map[string]bool
	// repeats counts questions for which nothing new could be drawn, as
	// happens when there is hardly more than a week of history.
	repeats int
}

func newQuestioner(f *sim.Federation, mix Mix, seed uint64) *questioner {
	g := &questioner{f: f, mix: mix, rng: rand.New(rand.NewPCG(seed, 1)), asked: map[string]bool{}}
	return g.weighGrids(nil)
}

// weighGrids sets how popular the first grids are. Each further one counts as 1.
func (g *questioner) weighGrids(weights []uint8) *questioner {
	g.sites, g.popularity = nil, nil
	for i, site := range g.f.AllSites {
		weight := 1
		if grid := i / g.f.SitesInGrid(); grid < len(weights) {
			weight = int(weights[grid])
		}
		g.sites = append(g.sites, slices.Repeat([]*sim.Site{site}, weight)...)
	}
	// Zipf's law, with the largest sites the most popular: the hard way round.
	var total float64
	for _, site := range g.sites {
		total += 1 / float64(site.Rank+1)
		g.popularity = append(g.popularity, total)
	}
	return g
}

// Draw returns n questions of a mix, as asked at one time.
func Draw(f *sim.Federation, mix Mix, seed uint64, now int64, n int) []client.Query {
	var questions []client.Query
	for _, q := range DrawClasses(f, mix, seed, now, n) {
		questions = append(questions, q)
	}
	return questions
}

// DrawClasses is Draw with the class of each question.
func DrawClasses(f *sim.Federation, mix Mix, seed uint64, now int64, n int) iter.Seq2[Class, client.Query] {
	return func(yield func(Class, client.Query) bool) {
		g := newQuestioner(f, mix, seed)
		for range n {
			if class := g.nextClass(); !yield(class, g.question(class, now)) {
				return
			}
		}
	}
}

// nextClass deals from a shuffled deck, so every hundred questions have the exact shares.
func (g *questioner) nextClass() Class {
	if len(g.deck) == 0 {
		for _, c := range classes {
			g.deck = append(g.deck, slices.Repeat([]Class{c.class}, c.share)...)
		}
		g.rng.Shuffle(len(g.deck), func(i, j int) { g.deck[i], g.deck[j] = g.deck[j], g.deck[i] })
	}
	class := g.deck[0]
	g.deck = g.deck[1:]
	return class
}

// question returns a question of a class, as asked at time now.
func (g *questioner) question(class Class, now int64) (q client.Query) {
	for range 100 {
		q = g.draw(class, now)
		if key := q.Values().Encode(); !g.asked[key] {
			g.asked[key] = true
			return q
		}
	}
	g.repeats++
	return q
}

func (g *questioner) draw(class Class, now int64) client.Query {
	stream := g.f.Streams[0]
	if class != Everything && g.rng.IntN(2) == 0 {
		stream = oneOf(g, g.f.Streams...)
	}
	q := client.Query{Metric: string(stream.Metric), Over: "avg", Across: "sum"}
	switch {
	case g.mix == LevelMix:
		q.Over, q.Then = "", "avg"
		if g.rng.IntN(5) == 0 {
			q.Then = oneOf(g, "max", "min", "p95")
		}
	case g.rng.IntN(2) == 0:
		q.Over = oneOf(g, "avg", "sum", "count", "min", "max", "last")
		q.Across = oneOf(g, "sum", "count", "min", "max", "avg")
	}
	history := max(sim.Hour, now-stream.Start)
	endsNow := g.rng.IntN(2) == 0
	switch class {
	case Light:
		g.place(&q, now, history, oneOf[int64](g, 1, 4, 12, 24, 48, 96)*sim.Hour/4, g.between(100, 1000), endsNow)
		site := g.site()
		q.Match = fmt.Sprintf("{site=%q}", site.Name)
		if machine := oneOf(g, site.Machines...); g.rng.IntN(4) == 0 && machine.End > stream.Start {
			q.Match = fmt.Sprintf("{machine=%q}", machine.Name)
		} else if g.rng.IntN(10) == 0 {
			q.By = []string{oneOf(g, "gpu", "arch", "os")}
		}
	case SiteWeek:
		g.place(&q, now, history, sim.Week, g.between(100, 1000), endsNow)
		q.Match = fmt.Sprintf("{site=%q}", g.site().Name)
		if g.rng.IntN(3) == 0 {
			q.Step, q.Detail = 0, client.DetailHoles
		}
	case WeekHourly, WeekOffset:
		g.place(&q, now, history, sim.Week, 168, class == WeekOffset)
		q.Step, q.By, q.Match = client.Hour, []string{"site"}, g.anyGrid()
	case Labels:
		g.byLabels(&q, now, history, endsNow)
	default:
		g.place(&q, now, history, history, g.between(30, 180), endsNow)
		q.Match = g.anyGrid()
		q.By = oneOf(g, nil, []string{"site"}, []string{"site"}, []string{"region"})
		if !endsNow { // whole days, as in a report
			q.From, q.To = stream.Start/sim.Day*sim.Day, max(stream.Start+sim.Hour, now/sim.Hour*sim.Hour-g.rng.Int64N(24)*sim.Hour)
			q.Step = oneOf(g, 0, client.Day, client.Day, 7*client.Day)
		}
	}
	return q
}

// anyGrid returns a selector for all the machines of one grid.
func (g *questioner) anyGrid() string {
	if g.f.Grids == 1 {
		return ""
	}
	return fmt.Sprintf("{grid=%q}", oneOf(g, g.sites...).Machines[0].Label("grid"))
}

func (g *questioner) byLabels(q *client.Query, now, history int64, endsNow bool) {
	machine := oneOf(g, g.sites...).Machines[0] // so that something matches
	is := func(label string) string { return fmt.Sprintf("%s=%q", label, machine.Label(label)) }
	within := ""
	if g.f.Grids > 1 {
		within = is("grid") + ","
	}
	q.Match = "{" + within + oneOf(g,
		is("region"), is("gpu"), is("os"), is("tier"), is("rack"),
		is("region")+","+is("os"),
		is("arch")+","+is("tier")+`,site!="nowhere"`,
		fmt.Sprintf(`gpu=~"a100|h100|%s",%s`, machine.Label("gpu"), is("region")),
		fmt.Sprintf(`site=~"%s.",os!="windows"`, machine.Site.Name[:len(machine.Site.Name)-1]),
	) + "}"
	q.By = oneOf(g, nil, nil, []string{"site"}, []string{"region"}, []string{"gpu"}, []string{"os", "arch"}, []string{"machine"})
	buckets := g.between(20, 500)
	if slices.Contains(q.By, "machine") {
		buckets = g.between(1, 8)
	}
	g.place(q, now, history, max(1, g.between(sim.Hour, history)/sim.Hour)*sim.Hour, buckets, endsNow)
}

var roundSteps = []client.Duration{
	client.Minute, 5 * client.Minute, 15 * client.Minute, client.Hour, 3 * client.Hour, 6 * client.Hour,
	client.Day, 7 * client.Day, 30 * client.Day,
}

// place gives q a range of about that length and number of buckets. It either
// ends now, with a step that fits no boundary, or ends on a past hour, which
// for half of them is in the last day, with a round step.
func (g *questioner) place(q *client.Query, now, history, length, buckets int64, endsNow bool) {
	length = min(length, history)
	step := client.Duration(length / buckets)
	if endsNow {
		q.From, q.To = now-length, now
		q.Step = (max(step/client.Second, 31) | 1) * client.Second
		return
	}
	room := (history - length) / sim.Hour
	if g.rng.IntN(2) == 0 {
		room = min(room, 24)
	}
	q.To = (now/sim.Hour - g.rng.Int64N(max(1, room))) * sim.Hour
	q.From = q.To - length
	at, _ := slices.BinarySearch(roundSteps, step)
	q.Step = roundSteps[min(at, len(roundSteps)-1)]
}

func (g *questioner) site() *sim.Site {
	i, _ := slices.BinarySearch(g.popularity, g.rng.Float64()*g.popularity[len(g.popularity)-1])
	return g.sites[i]
}

// between draws a number from lo to hi, evenly on a logarithmic scale.
func (g *questioner) between(lo, hi int64) int64 {
	return int64(float64(lo) * math.Pow(float64(hi)/float64(lo), g.rng.Float64()))
}

func oneOf[T any](g *questioner, from ...T) T { return from[g.rng.IntN(len(from))] }

// pause draws the time until the next question, of so many a second.
func (g *questioner) pause(rate float64) time.Duration {
	return time.Duration(g.rng.ExpFloat64() / rate * float64(time.Second))
}

// fork returns a source of chance for another goroutine.
func (g *questioner) fork() *rand.Rand { return rand.New(rand.NewPCG(g.rng.Uint64(), 2)) }
