package backup

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/lacuna-archive/lacuna/client"
)

const nodeTarget = "target/node"

// scraped returns a machine with only a target, which may give some metrics.
func scraped(start int, metrics ...string) client.Machine {
	target := &client.Target{}
	for _, metric := range metrics {
		target.Profile = append(target.Profile, client.Rule{Metric: metric, Min: new(0.0), Max: new(64.0), MaxSeries: 1})
	}
	return client.Machine{
		Name: "n1", Site: "ayr", Start: new(day(start)),
		Streams: map[string]client.Stream{nodeTarget: {Period: client.Hour, Hold: client.Hour, Target: target}},
	}
}

// scrape saves a day's scrapes, in which a metric is 8.
func (s story) scrape(metric string, n int) {
	s.Helper()
	one, err := client.NewScrape(client.Sample{Metric: metric, Value: 8})
	check(s, err)
	write(s.T, s.Client, client.Write{Runs: []client.Run{{
		Machine: "n1", Metric: nodeTarget, Epoch: day(n), Seq: 1, Time: day(n), Scrapes: slices.Repeat(client.Scrapes{one}, 24),
	}}})
}

func (s story) reselect(since int, metrics ...string) {
	s.Helper()
	s.declare(client.Machine{Name: "n1", Term: 2, Since: new(day(since)), Streams: scraped(0, metrics...).Streams})
}

func TestAStreamThatIsDeclaredAfterALossHidesNoSeriesOfTheBackup(t *testing.T) {
	t.Parallel()
	old, fresh := newStory(t), newStory(t)
	old.declare(scraped(0, "jobs"))
	old.scrape("jobs", 0)
	both := scraped(4, "jobs")
	both.Streams["jobs"] = waitsFrom(day(3), day(4)).Streams["jobs"]
	fresh.declare(both)
	fresh.write("n1", 4, 4, 5)
	file := old.backUpOn(1)
	if err := fresh.attempt(file); !errors.As(err, new(*ClashError)) {
		t.Fatalf("the restore gives %v", err)
	}
	if renamed := fresh.told(asOne, file).Renamed; len(renamed) > 0 {
		t.Errorf("it has renamed %v", renamed)
	}
	fresh.expect("", 0, "8..8 of 24")
	fresh.expect("", 4, "8..8 of 24")
}

func TestNoScrapeIsRestoredIntoATermThatSelectsMore(t *testing.T) {
	t.Parallel()
	old := newStory(t)
	old.declare(scraped(0, "load"))
	older := old.backUpOn(0)
	old.scrape("load", 0)
	old.scrape("load", 1)
	fresh := newStory(t).restore(older)
	fresh.reselect(1, "jobs", "load")
	if err := fresh.attempt(old.backUpOn(2)); err == nil || !strings.Contains(err.Error(), "24 readings are restored") {
		t.Errorf("the restore gives %v", err)
	}
	if got := fresh.total("", 1); !strings.HasSuffix(got, " of 0") {
		t.Errorf("jobs, which nobody has scraped, are %s", got)
	}
}

func TestSecondTermsWithOtherProfilesBothStay(t *testing.T) {
	t.Parallel()
	old := newStory(t)
	old.declare(scraped(0, "load"))
	fresh := newStory(t).restore(old.backUpOn(0))
	old.reselect(1, "jobs")
	old.scrape("jobs", 1)
	fresh.reselect(3, "jobs", "load")
	fresh.scrape("load", 0)
	fresh.scrape("jobs", 3)
	if renamed := fresh.told(asOne, old.backUpOn(2)).Renamed; len(renamed) > 0 {
		t.Errorf("it has renamed %v", renamed)
	}
	fresh.expect("", 1, "8..8 of 24")
	fresh.expect("", 3, "8..8 of 24")
}
