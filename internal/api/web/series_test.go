package web_test

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/internal/lab/nodetest"
	"github.com/lacuna-archive/lacuna/model/scrape"
	"github.com/lacuna-archive/lacuna/wire"
)

func showsSeries(b *tab, _ string) {
	t := b.t
	cluster, start := nodetest.Start(t, 3), time.Now().Truncate(time.Hour).Add(-2*time.Hour).UnixMilli()
	target := wire.Stream{Period: 10 * wire.Minute, Hold: 10 * wire.Minute, Target: &wire.Target{
		Profile: []scrape.Rule{{Pattern: "slurm_.*", Min: new(0.0), TotalMax: new(100.0)}},
	}}
	_, errDeclare := cluster.Client().Declare(t.Context(), wire.Declaration{Backdate: true, Machines: []wire.Machine{
		{Name: "head", Site: "ayr", Start: &start, Streams: map[string]wire.Stream{"target/slurm": target}},
	}})
	series, errSeries := scrape.NewSeries("slurm_jobs", scrape.Label{Name: "account", Value: "atlas"})
	one, errScrape := scrape.New(scrape.Sample{Series: series, Value: 60})
	_, errWrite := cluster.Client().Write(t.Context(), &wire.Write{Runs: []wire.Run{
		{Machine: "head", Metric: "target/slurm", Seq: 1, Time: start, Scrapes: wire.Scrapes{one, one, one, one}},
	}})
	if err := cmp.Or(errDeclare, errSeries, errScrape, errWrite); err != nil {
		t.Fatal(err)
	}
	b.open(fmt.Sprintf("%s/?metric=slurm_jobs&by=account&from=%d&to=%d", cluster.URL(0), start, start+3_600_000))
	b.shows("#totals", "4 readings stored, up to 2 missing")
	b.until(`[...document.querySelectorAll("#metrics option")].map(o => o.value).join() === "slurm_jobs"`)
	b.counts(".plot svg", 2)
	b.shows("#charts", "atlas")
	b.shows("figure .note", "2 of 6 buckets incomplete") // no step is shorter than the period
	b.shows("#heat-sites button", "ayr")
	b.shows("#source-list", "target/slurm")
	b.shows("#charts", "any unseen account")
	b.enter("[name=tolerance]", "100")
	b.shows("#verdict", "Incomplete, but good enough")
	b.shows("figure .note", "2 of 6 buckets incomplete, 2 of those good enough")
	if rows := b.download("slurm_jobs.csv"); !slices.Contains(rows[6], "incomplete") || rows[6][slices.Index(rows[0], "good_enough")] != "true" {
		t.Errorf("the last bucket is downloaded as %q, under %q", rows[6], rows[0])
	}
	b.enter("[name=tolerance]", "99")
	b.shows("figure .note", "0 of those good enough")
	b.open(cluster.URL(0) + "/?metric=slurm_jobs&from=settled-30m&to=settled")
	b.shows("#totals", "0 readings stored, up to 3 missing") // whole slots, of which now-30m would touch four
	b.shows("#source-list", "target/slurm")
	b.open(cluster.URL(0) + "/?ask=expression&expr=sum(slurm_jobs)+or+vector(0)&from=settled-30m&to=settled&tolerance=100")
	b.shows("#verdict", "Bounded, but good enough")
	b.open(cluster.URL(0) + "/?ask=now&metric=slurm_jobs&by=account,site")
	b.shows("main", "any unseen series · ayr")

	void := wire.Void{Match: `site="ayr"`, From: start + 2_400_000, Reason: "<b>a drill"}
	if _, err := cluster.Client().Void(t.Context(), void); err != nil {
		t.Fatal(err)
	}
	b.open(fmt.Sprintf("%s/?metric=slurm_jobs&from=%d&to=%d", cluster.URL(0), start, start+3_600_000))
	b.shows("#verdict", "Complete")
	b.shows("main", "some time of head (<b>a drill)")
}

// The machine has two targets, which were scraped for an hour and have been silent since.
func keepsTheQuestion(b *tab, _ string) {
	t := b.t
	cluster, start := nodetest.Start(t, 3), time.Now().Truncate(time.Hour).Add(-5*time.Hour).UnixMilli()
	target := wire.Stream{Period: wire.Hour, Hold: wire.Hour, Target: &wire.Target{Profile: []scrape.Rule{{Metric: "jobs"}}}}
	_, errDeclare := cluster.Client().Declare(t.Context(), wire.Declaration{Backdate: true, Machines: []wire.Machine{
		{Name: "head", Site: "ayr", Start: &start, Streams: map[string]wire.Stream{"target/atlas": target, "target/cms": target}},
	}})
	for account, label := range map[string]string{"atlas": "constructor", "cms": "queue"} {
		series, errSeries := scrape.NewSeries("jobs", scrape.Label{Name: "account", Value: account}, scrape.Label{Name: label, Value: "x"})
		one, errScrape := scrape.New(scrape.Sample{Series: series, Value: 45})
		_, errWrite := cluster.Client().Write(t.Context(), &wire.Write{Runs: []wire.Run{
			{Machine: "head", Metric: "target/" + account, Seq: 1, Time: start, Scrapes: wire.Scrapes{one}},
		}})
		if err := cmp.Or(errDeclare, errSeries, errScrape, errWrite); err != nil {
			t.Fatal(err)
		}
	}
	page := fmt.Sprintf("%s/?metric=jobs&from=%d&to=%d", cluster.URL(0), start, start+7_200_000)
	part := func(name string, steps func(*tab)) { t.Run(name, func(t *testing.T) { steps(&tab{t, b.ctx}) }) }
	part("a machine's chart", func(b *tab) {
		b.open(page + `&match=account%3D"atlas"&site=ayr&machine=head`)
		b.shows("#source-list", "Chart this machine")
		b.click("#source-list .bar > :last-child")
		b.until(`new URLSearchParams(location.search).get("match") === '{machine="head",account="atlas"}'`)
	})
	part("a chosen step", func(b *tab) {
		b.open(page + "&from=now-7201s&to=now-3601s&step=1h")
		b.shows("figure .note", "1 of 1 bucket incomplete")
	})
	part("silent targets", func(b *tab) {
		b.open(page + "&ask=availability&silent_for=1h&to=now")
		hasRow(b, "head target/cms", "ayr")
	})
	part("a download", func(b *tab) {
		b.open(page + "&ask=expression&expr=jobs*0/0&step=1h")
		rows := b.download("expression.csv")
		isExactNaN := func(row []string) bool {
			return slices.Contains(row, "cms") && row[slices.Index(rows[0], "value")] == "NaN"
		}
		if !slices.Contains(rows[0], "constructor") || !slices.ContainsFunc(rows, isExactNaN) {
			b.t.Errorf("the file has %q", rows)
		}
	})
	part("voided time", func(b *tab) {
		if _, err := cluster.Client().Void(t.Context(), wire.Void{Match: `site="ayr"`, From: start + 3_600_000, Reason: "a drill"}); err != nil {
			b.t.Fatal(err)
		}
		b.open(fmt.Sprint(page, "&across=avg&from=", start+5_000_000))
		b.shows("#verdict", "No data")
		b.shows("main", "some time of head (a drill)")
	})
}
