package agent_test

import (
	"fmt"
	"math"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/internal/base/knowntest"
	"github.com/lacuna-archive/lacuna/internal/feed/feedtest"
	"github.com/lacuna-archive/lacuna/internal/feed/spool"
)

// changeMore is change with more kinds, and with the link mostly down.
func (l *logged) changeMore() {
	switch l.random.IntN(10) {
	case 0:
		l.Link.Down.Store(l.random.IntN(3) > 0)
		l.Log("before tick", len(l.log), "the link is down:", l.Link.Down.Load())
	case 1, 2:
		l.isWide = !l.isWide
		l.Log("before tick", len(l.log), "the limits are wide:", l.isWide)
		l.restart()
	case 3:
		l.Log("before tick", len(l.log), "it stops for two ticks")
		l.spool.Stop()
		for range 2 {
			l.note(l.most())
			l.times = append(l.times, l.nextTick())
			time.Sleep(time.Until(time.UnixMilli(l.nextTick())) + time.Second)
		}
		clear(l.log[len(l.log)-1]) // the flags change in that slot
		l.changeFlag(2 + l.random.IntN(5))
	default:
		l.changeFlag(2 + l.random.IntN(6))
	}
}

func (l *logged) awaitBounds() {
	l.awaitEachTotal(func(metric, match string) error {
		for i, b := range l.bounds(metric, match) {
			if truth, sampled := l.log[i][[2]string{metric, match}]; sampled && (truth < b[0] || truth > b[1]) {
				return fmt.Errorf("%s%s was %v at tick %d, and has the bounds %v", metric, match, truth, i, b)
			}
		}
		return nil
	})
}

func TestEveryTotalHoldsAfterManyChangesWithoutALink(t *testing.T) {
	playSeeds(t, func(s *scraper, seed uint64) {
		sites := []string{"ayr"}
		if seed%2 == 0 {
			s.doomArchive()
			sites = append(sites, "troon", "bute")
		}
		s.Link.Down.Store(seed%3 == 2)
		l := newLogged(s, seed+1000, seed%4 == 3 || seed%8 == 4, sites...)
		l.fails, l.hasLimit = true, true
		s.Link.Down.Store(true)
		for range 12 {
			l.changeMore()
			l.tick()
		}
		l.live(0)
		time.Sleep(10 * time.Second)
		l.awaitBounds()
	}, 11, 38, 89, 106, 132) // each of these has found a bug
}

func TestAnAddedMetricIsUnknownWhileItsAgentIsStopped(t *testing.T) {
	playScrapeStories(t, map[string]func(*scraper){"and comes back with another": func(s *scraper) {
		feedtest.ForbidBackdating(s, s.Admin)
		s.start("load")
		s.scrape("load 1")
		s.Link.Down.Store(true)
		s.start("load", "free")
		s.scrape("free 2")
		s.spool.Stop()
		s.times = append(s.times, s.nextTick())
		time.Sleep(10 * time.Second)
		s.start("load", "free", "jobs")
		s.scrape("free 2")
		s.Link.Down.Store(false)
		time.Sleep(30 * time.Second)
		s.expectTotals("free", "-", "?", "?", "?")
	}})
}

// startAt starts the agent at a site.
func (s *scraper) startAt(site string) {
	s.flags = func(cfg *spool.Config) { cfg.Site = site }
	s.start("load")
}

// expectAt takes a character for each tick.
func (s *scraper) expectAt(site, want string) {
	s.Helper()
	s.expectTotalsOf("load", fmt.Sprintf("{site=%q}", site), strings.Split(want, "")...)
}

// roam has a tick at each site with no link, and one more at the last with the link.
func (s *scraper) roam(sites ...string) {
	s.Link.Down.Store(true)
	for i, site := range sites {
		s.startAt(site)
		s.scrape(fmt.Sprint("load ", i+1))
	}
	s.Link.Down.Store(false)
	s.scrape("load 9")
}

// leaveRefusedSite has a tick at a site that is refused, and one there without a link. It then returns, with a token for both.
func (s *scraper) leaveRefusedSite(restarts bool) {
	s.startAt("ayr")
	s.scrape("load 1")
	s.startAt("troon")
	s.scrape("load 2")
	if s.Link.Down.Store(true); restarts {
		s.startAt("troon")
	}
	s.scrape("load 3")
	s.Writer = s.Admin
	s.startAt("ayr")
	s.scrape("load 4")
	s.expectAt("ayr", "1--4")
	s.expectAt("troon", "-23-")
}

func TestReadingsCountAtTheSiteWhereTheyWereTaken(t *testing.T) {
	playScrapeStories(t, map[string]func(*scraper){
		"a site that comes and goes before the first link": func(s *scraper) {
			s.doomArchive()
			s.roam("ayr", "troon", "ayr")
			s.expectAt("ayr", "1-39")
			s.expectAt("troon", "-2--")
		},
		"three sites before the first link": func(s *scraper) {
			s.doomArchive()
			s.roam("bute", "troon", "ayr")
			s.expectAt("ayr", "--39")
			s.expectAt("troon", "-2--")
			s.expectAt("bute", "1---")
		},
		"a mistyped site": func(s *scraper) {
			feedtest.ForbidBackdating(s, s.Admin)
			s.startAt("air")
			s.scrape("load 1", "load 2")
			s.startAt("ayr")
			s.scrape("load 3")
			s.expectAt("ayr", "??3")
			s.admit()
			s.expectAt("ayr", "123")
		},
		"a refused site whose token may have come before a restart":  func(s *scraper) { s.leaveRefusedSite(true) },
		"a refused site whose token may have come without a restart": func(s *scraper) { s.leaveRefusedSite(false) },
		"a machine that cannot move": func(s *scraper) {
			writer := s.Writer
			s.Writer = s.Admin
			s.startAt("troon")
			s.scrape("load 1")
			s.spool.Drained()
			s.Writer = writer
			s.roam("troon", "ayr")
			time.Sleep(time.Minute)
			s.times = slices.Delete(s.times, 2, 3) // which waits to be admitted
			s.expectAt("ayr", "--9")
			s.expectAt("troon", "1??")
		},
	})
}

// expectStillOpen waits for all to be sent. A metric's total at a tick must then have wider bounds than it should.
func (s *scraper) expectStillOpen(metric string, tick int, right, present [2]float64) {
	s.Helper()
	time.Sleep(40 * time.Second)
	var err error
	if got := (&logged{scraper: s}).bounds(metric, "")[tick]; got != right {
		err = fmt.Errorf("the bounds are %v", got)
	}
	knowntest.Open(s.T, regexp.QuoteMeta(fmt.Sprint(present)), err)
}

// selectOffline has one tick with each set of selectors, and a link only for the first.
func (s *scraper) selectOffline(sets ...[]string) {
	for _, specs := range sets {
		s.start(specs...)
		s.scrape("load 1\nfree 2")
		s.Link.Down.Store(true)
	}
	s.Link.Down.Store(false)
}

func TestAWriteTokensAddedMetricsCountFromTheirFirstScrape(t *testing.T) {
	playScrapeStories(t, map[string]func(*scraper){"without a link": func(s *scraper) {
		s.selectOffline([]string{"load"}, []string{"load", "free,min=0,total_max=9"})
		time.Sleep(40 * time.Second)
		if got := (&logged{scraper: s}).bounds("free", "")[1]; got != [2]float64{2, 2} {
			s.Errorf("the bounds are %v", got)
		}
	}})
}

func TestOpenATargetsLimitThatCameAndWentStaysWide(t *testing.T) {
	playScrapeStories(t, map[string]func(*scraper){"without a link": func(s *scraper) {
		narrow := []string{"load,min=0,total_max=9"}
		s.selectOffline(narrow, []string{"load,min=0,total_max=64"}, narrow)
		s.scrape("load 1", "load 1", "load 1", "load 1", "")
		s.expectStillOpen("load", 7, [2]float64{0, 9}, [2]float64{0, 64})
	}})
}

func TestOpenReadingsOfAnotherSiteWaitForItsToken(t *testing.T) {
	playScrapeStories(t, map[string]func(*scraper){"before the first link": func(s *scraper) {
		s.roam("air", "ayr")
		s.expectStillOpen("load", 0, [2]float64{1, 1}, [2]float64{math.Inf(-1), math.Inf(1)})
	}})
}
