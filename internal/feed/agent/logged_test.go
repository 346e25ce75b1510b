package agent_test

import (
	"errors"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/feed/spool"
	"github.com/lacuna-archive/lacuna/model"
)

var sites = flag.Uint64("sites", 4, "how many seeds of changing flags to run")

// logged is a producer whose flags and link change at random, and a log of all that it samples.
type logged struct {
	*scraper
	random  *rand.Rand
	relayed bool
	// sites are those that its token allows.
	sites          []string
	site, gpu      string
	ports, metrics []string
	hasStream      bool
	// fails has the exporters fail at every third tick.
	fails bool
	// hasLimit gives the stream one. isWide raises all limits, and the values with them.
	hasLimit, isWide bool
	// log has, for each tick, the total of each metric that was sampled, under each of the matchers.
	log []map[[2]string]float64
}

var (
	loggedMetrics  = []string{"load", "queued", "jobs"}
	loggedMatchers = []string{"", `{gpu="a100"}`, `{gpu="l4"}`, `{site="ayr"}`, `{site="troon"}`, first, second}
)

func newLogged(s *scraper, seed uint64, relayed bool, sites ...string) *logged {
	l := &logged{scraper: s, random: rand.New(rand.NewPCG(52, seed)), relayed: relayed, sites: sites}
	l.site, l.gpu, l.ports, l.metrics = "ayr", "a100", []string{"9100"}, []string{"load"}
	l.restart()
	l.tick()
	return l
}

func (l *logged) most() float64 {
	if l.isWide {
		return 500
	}
	return 64
}

func (l *logged) restart() {
	l.flags = func(cfg *spool.Config) {
		if l.hasLimit && l.hasStream {
			cfg.Limits["jobs"] = spool.Limits{Min: new(client.Float(0)), Max: new(client.Float(l.most()))}
		}
		if cfg.Site, cfg.Labels = l.site, map[string]string{"gpu": l.gpu}; l.relayed {
			cfg.OwnMachine, l.agent.Relayed = false, func(*spool.Source) {}
		}
	}
	var urls, specs []string
	for _, port := range l.ports {
		urls = append(urls, "http://127.0.0.1:"+port)
	}
	if l.url, l.earlierURLs = urls[0], urls[1:]; l.hasStream {
		specs = []string{"stream"}
	}
	for _, metric := range l.metrics {
		specs = append(specs, fmt.Sprint(metric, ",min=0,total_max=", l.most()))
	}
	l.start(specs...)
}

func pick[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

func (l *logged) change() { l.changeFlag(l.random.IntN(9)) }

func (l *logged) changeFlag(which int) {
	switch which {
	case 0, 1:
		l.Link.Down.Store(!l.Link.Down.Load())
		l.Log("before tick", len(l.log), "the link is down:", l.Link.Down.Load())
		return
	case 2:
		l.gpu = pick(l.random, "a100", "l4")
	case 3:
		l.site = pick(l.random, l.sites...)
	case 4:
		l.ports = pick(l.random, []string{"9100"}, []string{"9000"}, []string{"9000", "9100"}, []string{"9100", "9000"})
	case 5:
		l.metrics = pick(l.random, []string{"load"}, []string{"load", "queued"}, []string{"queued"})
	case 6:
		l.hasStream = !l.hasStream
	default:
		return
	}
	l.Log("before tick", len(l.log), "the flags are", l.site, l.gpu, l.ports, l.metrics, l.hasStream)
	l.restart()
}

// note logs the true totals of a tick, and returns the value of its series.
func (l *logged) note(jobs float64) float64 {
	value, totals := float64(1+len(l.log)%9)+l.most()-64, map[[2]string]float64{}
	add := func(metric, instance string, value float64) {
		for _, match := range loggedMatchers {
			totals[[2]string{metric, match}] += 0
			if slices.Contains([]string{"", fmt.Sprintf("{gpu=%q}", l.gpu), fmt.Sprintf("{site=%q}", l.site), instance}, match) {
				totals[[2]string{metric, match}] += value
			}
		}
	}
	for _, metric := range l.metrics {
		for _, port := range l.ports {
			add(metric, fmt.Sprintf(`{instance="n1:%s"}`, port), value)
		}
	}
	if l.hasStream {
		add("jobs", "", jobs)
	}
	l.log = append(l.log, totals)
	return value
}

func (l *logged) tick() {
	value := l.note(7)
	if l.fails && len(l.log)%3 == 0 {
		l.scrape("")
		return
	}
	l.scrape(fmt.Sprintf("load %v\nqueued %[1]v", value))
}

// live goes through some changes, and ends with the link up.
func (l *logged) live(changes int) {
	for range changes {
		l.change()
		l.tick()
	}
	l.Link.Down.Store(false)
	for range 4 {
		l.tick()
	}
}

// bounds returns those of a total at each tick.
func (l *logged) bounds(metric, match string) [][2]float64 {
	from, bounds := model.Floor(l.times[0], scrapePeriod), make([][2]float64, len(l.times))
	a, err := l.Admin.Query(l.Context(), client.Query{Metric: metric, Match: match, From: from, To: from + int64(len(bounds))*scrapePeriod, Step: scrapePeriod})
	if client.HasCode(err, client.CodeNoMatch) {
		return bounds
	}
	l.must(err)
	for i := 0; i < len(bounds) && len(a.Series) > 0; i++ {
		if lower := float64(a.Series[0].Lower[i]); !math.IsNaN(lower) { // or else no source lived then
			bounds[i] = [2]float64{lower, float64(a.Series[0].Upper[i])}
		}
	}
	return bounds
}

// awaitEachTotal waits until a check finds nothing wrong with any.
func (l *logged) awaitEachTotal(check func(metric, match string) error) {
	var err error
	for range 12 {
		err = nil
		for _, metric := range loggedMetrics {
			for _, match := range loggedMatchers {
				err = errors.Join(err, check(metric, match))
			}
		}
		if err == nil {
			return
		}
		time.Sleep(10 * time.Second)
	}
	l.Fatal(err, l.listing())
}

func (s *scraper) listing() string {
	listing, err := s.Admin.Machines(s.Context(), "")
	s.must(err)
	text, err := json.Marshal(listing)
	s.must(err)
	return "\nthe whole listing is " + string(text)
}

func playSeeds(t *testing.T, story func(s *scraper, seed uint64), more ...uint64) {
	stories := map[string]func(*scraper){}
	for seed := range *sites {
		more = append(more, seed)
	}
	for _, seed := range more {
		stories[fmt.Sprint(seed)] = func(s *scraper) { story(s, seed) }
	}
	playScrapeStories(t, stories)
}

func TestEveryTotalHoldsWhatWasSampledBeforeAnythingIsAdmitted(t *testing.T) {
	playSeeds(t, func(s *scraper, seed uint64) {
		sites := []string{"ayr"}
		if seed%2 == 0 {
			s.doomArchive()
			sites = append(sites, "troon")
		}
		s.Link.Down.Store(seed%5 == 3)
		l := newLogged(s, seed, seed%4 >= 2, sites...)
		l.fails = seed%8 > 4
		l.live(20)
		l.awaitBounds()
	})
}

func TestARestoredArchiveAnswersAsTheLostOneDid(t *testing.T) {
	playSeeds(t, func(s *scraper, seed uint64) {
		backUp, restore := s.doomArchive()
		l := newLogged(s, seed, seed%2 == 1, "ayr", "troon")
		l.live(3)
		backUp()
		l.live(14)
		lost := logged{scraper: new(*s)} // it goes on, and only the producer loses it
		restore()
		l.live(0)
		s.vouch()
		l.awaitEachTotal(func(metric, match string) error {
			if got, want := l.bounds(metric, match)[:len(lost.times)], lost.bounds(metric, match); !slices.Equal(got, want) {
				return fmt.Errorf("%s%s has the bounds\n%v, and without the loss\n%v", metric, match, got, want)
			}
			return nil
		})
	})
}
