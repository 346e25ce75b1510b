package relay

import (
	"slices"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/base/waittest"
	"github.com/lacuna-archive/lacuna/internal/feed/feedtest"
	"github.com/lacuna-archive/lacuna/internal/feed/selection"
	"github.com/lacuna-archive/lacuna/internal/feed/spool"
	"github.com/lacuna-archive/lacuna/internal/lab/nodetest"
)

// The two targets are half an interval apart, so one of them has an empty slot before the seam.
func TestScrapesThatAreAdmittedLeaveNoHoleBeforeTheirTerm(t *testing.T) {
	t.Parallel()
	secured, settings := nodetest.Secured(t)
	settings.URLs = nodetest.Start(t, 3, secured).URLs()
	s := selector{&site{t: t}, "n1"}
	admin, err := client.New(settings)
	s.must(err)
	settings.Token, err = admin.CreateToken(t.Context(), client.Token{Name: "ayr", Role: "write", Sites: []string{"ayr"}})
	s.must(err)
	writer, err := client.New(settings)
	s.must(err)
	s.Forwarder = feedtest.Forward(t, spool.Config{Dir: t.TempDir()}, writer)
	cfg := config(t, s.Spool)
	cfg.Series, _ = selection.ParseAll([]string{"jobs"})
	cfg.Interval = client.Second
	s.handler = New(cfg)

	next := time.Now().UnixMilli()
	scrapeUntilStored := func(rack string) {
		from := next
		waittest.Eventually(t, "scrapes with "+rack, func() bool {
			for ; next < time.Now().UnixMilli(); next += 1000 {
				s.send(slices.Concat(s.scrape(next-500, rack, "jobs 1"), s.scrape(next, `job="gpu",`+rack, "jobs 1"))...)
			}
			s.handler.tick()
			return !slices.ContainsFunc([]string{"node", "gpu"}, func(job string) bool {
				answer, err := admin.Query(t.Context(), client.Query{Metric: "jobs", Match: `{job="` + job + `",` + rack + "}", From: from, To: next + 1})
				return err != nil || answer.Stored < 3
			})
		})
	}
	scrapeUntilStored(`rack="a"`)
	changed := next
	scrapeUntilStored(`rack="b"`)
	waittest.Eventually(t, "the time since the change to be complete", func() bool {
		listing, err := admin.Machines(t.Context(), "")
		s.must(err)
		for _, m := range listing.Machines[1:] {
			for metric, stream := range m.Streams {
				if stream.Waiting != nil {
					streams := map[string]client.Stream{metric: {Since: stream.Waiting}}
					// One that is refused leaves the hole.
					_, _ = admin.Declare(t.Context(), client.Declaration{Backdate: true, Machines: []client.Machine{{Name: m.Name, Term: m.Term, Streams: streams}}})
				}
			}
		}
		answer, err := admin.Query(t.Context(), client.Query{Metric: "jobs", From: changed, To: next - 2000})
		return err == nil && answer.Complete
	})
}
