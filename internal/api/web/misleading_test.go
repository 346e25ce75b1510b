package web_test

import (
	"cmp"
	"fmt"
	"net/url"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/lacuna-archive/lacuna/internal/lab/nodetest"
	"github.com/lacuna-archive/lacuna/model/scrape"
	"github.com/lacuna-archive/lacuna/wire"
)

// Two of a site's three machines have a label each, and an exporter has one series.
func namesWhatCouldMislead(b *tab, _ string) {
	const site = "university-of-the-west-of-scotland"
	cluster, start := nodetest.Start(b.t, 3), time.Now().Add(-time.Hour).Truncate(time.Hour).UnixMilli()
	hourly := wire.Stream{Period: wire.Hour, Hold: wire.Hour}
	target := hourly
	target.Target = &wire.Target{Profile: []scrape.Rule{{Pattern: "slurm_.*"}}}
	series, errSeries := scrape.NewSeries("slurm_jobs", scrape.Label{Name: "account", Value: "atlas"})
	one, errScrape := scrape.New(scrape.Sample{Series: series, Value: 60})
	machines := []wire.Machine{{Name: "head", Site: site, Start: &start, Streams: map[string]wire.Stream{"target/slurm": target, "unheard": hourly}}}
	runs := []wire.Run{{Machine: "head", Metric: "target/slurm", Seq: 1, Time: start, Scrapes: wire.Scrapes{one, one}}}
	for name, labels := range map[string]map[string]string{"a": {"room": "y"}, "b": {"row": "y"}, "c": nil} {
		machines = append(machines, wire.Machine{Name: name, Site: site, Labels: labels, Start: &start, Streams: map[string]wire.Stream{"jobs": hourly}})
		runs = append(runs, wire.Run{Machine: name, Metric: "jobs", Seq: 1, Time: start, Values: []float64{5, 5}})
	}
	_, errDeclare := cluster.Client().Declare(b.t.Context(), wire.Declaration{Backdate: true, Machines: machines})
	if err := cmp.Or(errDeclare, errSeries, errScrape); err != nil {
		b.t.Fatal(err)
	}
	write(b.t, cluster.Client(), runs...)
	page := fmt.Sprintf("%s/?metric=jobs&from=%d&to=%d&step=1h", cluster.URL(0), start, start+3_600_000)
	part := func(name string, steps func(*tab)) { b.t.Run(name, func(t *testing.T) { steps(&tab{t, b.ctx}) }) }

	part("a group that lacks a label", func(b *tab) {
		b.open(page + "&ask=now&by=room,row")
		for _, name := range []string{"y · no row", "no room · y", "no room · no row"} {
			hasRow(b, name)
		}
		for _, expr := range []string{`sum by (site, room) (jobs) > 7`, `sum(jobs{site!=")"}) by (room, site) > 7`} {
			b.open(page + "&ask=expression&expr=" + url.QueryEscape(expr))
			b.shows("figure h3", "no room · "+site)
		}
	})
	part("the causes of an incomplete answer", func(b *tab) {
		b.open(fmt.Sprintf("%s/?metric=unheard&from=%d&to=%d&step=1h", cluster.URL(0), start, start+3_600_000))
		b.shows("#why", "Why is it incomplete?")
		b.click("#why button")
		b.shows("#why", "has no limit on one side")
	})
	part("a misspelt label in a report", func(b *tab) {
		b.open(page + "&ask=availability&metric=slurm_jobs&match=" + url.QueryEscape(`sit="ayr"`))
		b.shows("#notes", `"sit"`)
	})
	part("a value that no series has", func(b *tab) {
		b.open(page + "&metric=slurm_jobs&by=site&match=" + url.QueryEscape(`account="atlass"`))
		b.shows("#notes", "passes the match")
		b.enter("[name=match]", `account="atlas"`)
		b.until(`document.querySelector("#verdict").textContent === "Complete" && !document.querySelector("#notes").textContent.includes("match")`)
	})
	part("a long name in the heat map", func(b *tab) {
		b.open(page)
		b.until(`(e => e && e.scrollWidth <= e.clientWidth)(document.querySelector("#heat-sites button"))`)
	})
	part("an expression without a metric", func(b *tab) {
		b.open(page)
		evaluate[string](b, `document.querySelector("[name=metric]").value = ""`)
		b.click("[value=expression]")
		b.shows("#verdict", "No question")
	})
	part("choices that could not be loaded", func(b *tab) {
		cluster.Stop(1)
		cluster.Stop(2)
		b.do(chromedp.Navigate(page))
		b.counts("#query .error:not([hidden])", 1)
		cluster.Start(1)
		cluster.Start(2)
		b.counts("#query .error[hidden]", 1)
	})
}
