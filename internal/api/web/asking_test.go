package web_test

import (
	"net/url"
	"testing"
	"time"

	"github.com/chromedp/chromedp/kb"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/lab/nodetest"
	"github.com/lacuna-archive/lacuna/wire"
)

// at is so many minutes into the fixture, as the address has it.
func at(minutes time.Duration) string { return begin.Add(minutes * time.Minute).Format(time.RFC3339) }

// addCPUs gives a new machine at site ayr a second metric, with a comma in its name, that reads 900 throughout.
func addCPUs(t *testing.T, c *client.Client) {
	t.Helper()
	const metric = "cpus, free"
	machine := wire.Machine{
		Name: "n2.ayr", Site: "ayr", Start: new(begin.UnixMilli()),
		Streams: map[string]wire.Stream{metric: {Period: 30 * wire.Second, Hold: 30 * wire.Second}},
	}
	declaration := wire.Declaration{Backdate: true, Machines: []wire.Machine{machine}}
	if _, err := c.Declare(t.Context(), declaration); err != nil {
		t.Fatal(err)
	}
	run := readings(machine.Name, 1, 240)
	run.Metric = metric
	for i := range run.Values {
		run.Values[i] = 900
	}
	write(t, c, run)
}

// The parts share a browser and a cluster, as starting those is most of the cost.
func TestPageInUse(t *testing.T) {
	t.Parallel()
	b := openBrowser(t)
	cluster := nodetest.Start(t, 3)
	page := cluster.URL(0) + populate(t, cluster.Client()) + "&metric=jobs"
	run := func(name string, part func(*tab, string)) {
		t.Run(name, func(t *testing.T) { part(&tab{t, b.ctx}, page) })
	}
	run("asks and downloads", asksAndDownloads)
	run("answers what was asked", func(b *tab, _ string) { answersWhatWasAsked(b, cluster.URL(0)) })
	run("a frozen node", func(b *tab, _ string) { noticesAFrozenNode(b, cluster.URL(0)) })
	run("levels", showsLevels)
	run("series", showsSeries)
	run("what could mislead", namesWhatCouldMislead)
	run("what a click or a download keeps", keepsTheQuestion)
	run("expressions", chartsExpressions)
	run("the present", tellsThePresent)
	run("availability", reportsAvailability)
	addCPUs(t, cluster.Client())
	run("charts and scales", sharesChartsAndScales)
	run("touch", readsByTouch)
	run("ranges without data", explainsEmptyAnswers)
	run("sources", sourcesFollowTheQuestion)
	run("time zones", keepsTimeInAZone)
	// This part fills a hole, so it comes last.
	run("keyboard", func(b *tab, page string) {
		readsByKeyboard(b, page, func() { write(b.t, cluster.Client(), readings("n1.bern", 231, 240)) })
	})
}

func explainsEmptyAnswers(b *tab, page string) {
	b.open(page + "&step=")
	soon := time.Now().UTC().AddDate(0, 0, 2).Format(time.DateOnly)
	b.enter("[name=to]", "now+3d")
	b.shows("#notes", `"now+3d" is in the future, so the range ends now`)
	b.enter("[name=from]", soon)
	b.shows("#verdict", "In the future")
	b.shows("#totals", `from "`+soon+`" to "now+3d"`)
	b.shows("#heat-note", "in the future")
	b.counts(".plot, .error:not([hidden]), #csv:enabled", 0)

	b.enter("[name=to]", "2020-02")
	b.shows("#answer .error", `the range from "`+soon+`" to "2020-02" is empty`)
	b.enter("[name=from]", "2020-01-05 14:00")
	b.shows("#verdict", "No data")
	b.shows("#totals", `from "2020-01-05 14:00" to "2020-02"`)
	b.shows("#heat-note", "no data")
	b.counts(".plot, .error:not([hidden])", 0)

	b.open(page + "&from=1927-01&to=1927-02")
	b.shows("#answer .error", "ends before 1970")
	b.open(page + "&match=" + url.QueryEscape(`site="berne"`))
	b.shows("#answer .error", `the nearest site is "bern"`)
	b.open(page + "&by=site+machine")
	b.shows("#charts", "n1.bern")
	b.until(`(f => { f.value = ""; return !f.form.checkValidity() })(document.querySelector("[name=metric]"))`)

	b.open(page + "&metric=jobs,cpus+fre")
	b.shows("#answer .error", `the nearest is "cpus, free"`)
	b.click("#answer .error button")
	b.shows("#charts", "cpus, free · ayr")
}

func sourcesFollowTheQuestion(b *tab, page string) {
	b.open(page + "&site=bern&machine=n1.bern&since=" + at(60) + "&until=" + at(120))
	b.shows("#source-list", "1 of 1 source incomplete")
	b.enter("[name=to]", at(30))
	b.shows("#source-list", "0 of 1 source incomplete")
	b.enter("[name=match]", `site="ayr"`)
	b.shows("#sources-title", "Sources of ayr")
	b.shows("#source-list", "0 of 1 source incomplete")
	b.until(`!/bern|since/.test(location.search)`)

	b.open(page + "&site=bern&match=" + url.QueryEscape(`site="ayr"`))
	b.shows("#source-list", "no source at bern")
	b.counts(".error:not([hidden])", 0)

	// How many charts are on show is part of the address.
	b.open(page + "&groups=1")
	b.counts(".plot svg", 1)
	b.click("#more-charts")
	b.counts(".plot svg", 2)
	b.until(`document.activeElement === document.querySelector(".plot")`)
	b.open(evaluate[string](b, "location.href"))
	b.until(`location.search.includes("groups=25") && document.querySelectorAll(".plot svg").length === 2`)
}

func keepsTimeInAZone(b *tab, page string) {
	zone, err := time.LoadLocation("Asia/Kathmandu")
	if err != nil {
		b.t.Fatal(err)
	}
	day := begin.In(zone)
	yesterday := day.AddDate(0, 0, -1).Format(time.DateOnly)
	b.open(page + "&tz=Asia/Kathmandu&step=day&from=" + yesterday)
	end := day.Add(2 * time.Hour).Format("2006-01-02 15:04")
	b.shows("#asked", yesterday+" 00:00 to "+end+", by calendar day")
	b.press(".plot", kb.Home)
	b.shows("#tip", yesterday+" 00:00 to "+day.Format(time.DateOnly)+" 00:00")

	b.open(page + "&tz=Europe/London&from=2025-10-26+01:30")
	b.shows("#answer .error", `the clocks change around "2025-10-26 01:30", and show it twice`)
	b.enter("[name=from]", "2025-03-30 01:30")
	b.shows("#answer .error", "skip it")
	b.enter("[name=tz]", "Mars")
	b.shows("#answer .error", `"Mars" is no time zone`)
}
