package web_test

import (
	"fmt"
	"net/url"
	"slices"
	"time"

	"github.com/chromedp/chromedp/kb"
)

// hasRow waits until a table of the answer has a row that begins with some cells.
func hasRow(b *tab, cells ...string) {
	b.t.Helper()
	condition := "true"
	for i, cell := range cells {
		condition += fmt.Sprintf(" && r.cells[%d]?.textContent === %q", i, cell)
	}
	b.until(`[...document.querySelectorAll("#tables tr")].some(r => ` + condition + `)`)
}

func chartsExpressions(b *tab, page string) {
	b.open(page + "&from=" + at(20) + "&to=" + at(110))
	b.click("[value=expression]")
	b.shows("#verdict", "No question")
	b.enter("[name=expr]", "sum by (site) (jobs) >= 5")
	b.shows("#totals", "2 series")
	b.shows("#verdict", "Bounded")
	b.shows("figure", "1 possible of 4 points")
	b.counts(".plot .possible", 1)
	b.counts(".plot .band, .plot .gap, .plot .incomplete", 0)
	b.press(".plot", kb.End)
	b.shows("#tip", "possibly in the result, between 5 and 64")
	b.press("", kb.ArrowLeft)
	b.shows("#tip", "8, exact")

	rows := b.download("expression.csv")
	for _, want := range [][]string{
		{"site", "time", "presence", "value", "lower", "upper"},
		{"bern", at(80), "certain", "8", "8", "8"},
		{"bern", at(110), "possible", "", "5", "64"},
	} {
		if !slices.ContainsFunc(rows, func(row []string) bool { return slices.Equal(row[:len(want)], want) }) {
			b.t.Errorf("no row begins with %q: %q", want, rows)
		}
	}

	b.enter("[name=expr]", "sum by (owner) (jbos)")
	b.shows("#answer .error", `the nearest is "jobs"`)
	b.click("#answer .error button")
	b.shows("figure h3", hostile)
	b.counts(".plot .band", 1)
	b.enter("[name=expr]", "sum(<b>")
	b.shows("#verdict", "No answer")
	b.counts("main img, #answer b", 0)
}

// Both machines have been silent for hours, after a reading of 8.
func tellsThePresent(b *tab, page string) {
	defer b.phone()()
	b.open(page + "&ask=now&by=owner")
	hasRow(b, hostile, "possibly", "between 0 and 128")
	b.shows("#tables h3", " ago")
	b.counts(".guess, main img", 0)

	// An estimate stands apart, is called a guess, and changes neither the bounds nor the verdict.
	b.click("[name=estimate]")
	b.shows(".guess", "guess: about 16")
	hasRow(b, hostile, "possibly", "between 0 and 128")
	b.shows("#verdict", "Bounded")
	b.counts(".ruler i", 1)
	fits(b, 360)

	b.open(page + "&ask=expression&when=now&expr=" + url.QueryEscape(`sum by (site) (jobs) > 5 or vector(1)`))
	b.shows("#totals", "1 series certainly in the result, and 2 possibly")
	hasRow(b, "bern", "possibly", "between 5 and 64")
	hasRow(b, "no site", "certainly", "1, exact")
}

func reportsAvailability(b *tab, page string) {
	defer b.phone()()
	b.open(page + "&ask=availability&silent_for=1h")
	b.shows("#totals", "2 sources: 87.50% reporting, 0% off, 0% lost, 12.50% unknown")
	hasRow(b, "bern", "", "75.00%", "0%", "0%", "25.00%", "25.00%", "0%", "1", "1")
	hasRow(b, "n1.bern", "bern", begin.Add(90*time.Minute).Format("2006-01-02 15:04"), "0", "at least 16")
	fits(b, 360)
	b.enter("[name=by]", "owner")
	hasRow(b, hostile, "", "87.50%")
	rows := b.download("jobs-availability.csv")
	if len(rows) != 2 || rows[1][0] != "'"+hostile || rows[1][5] != "0.875" {
		b.t.Errorf("the file has %q", rows)
	}
}
