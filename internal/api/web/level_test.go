package web_test

import (
	"strings"

	"github.com/chromedp/chromedp"
	"github.com/dustin/go-humanize"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/lab/nodetest"
	"github.com/lacuna-archive/lacuna/internal/lab/totalstest"
)

func showsLevels(b *tab, _ string) {
	t := b.t
	cluster := nodetest.Start(t, 3)
	totalstest.Load(t, cluster.Client())
	pointsAt := func(text string) {
		t.Helper()
		b.shows("#verdict", "omplete")
		x, y := b.place(".plot", 0.5, 0.5)
		b.do(chromedp.MouseEvent(chromedp.MouseMoved, x, y))
		b.shows("#tip", text)
	}
	for _, c := range totalstest.Cases {
		b.do(chromedp.Navigate(cluster.URL(0) + "/?live=&" + c.Values().Encode()))
		pointsAt(humanize.Commaf(c.Want) + ", complete")
	}

	// Choosing an over drops the then, and the reverse.
	b.do(chromedp.SendKeys(chromedp.CSS("[name=over]"), "max"))
	b.until(`location.search.includes("over=max") && !location.search.includes("then")`)
	pointsAt("5,110, complete")
	b.enter("[name=then]", "p0")
	b.shows("#answer .error", "p1 to p99")
	if address := evaluate[string](b, "location.search"); strings.Contains(address, "over") {
		t.Errorf("the address is %s", address)
	}

	// A source without a hold brings up the remedy.
	day := totalstest.Cases[1]
	old := client.Machine{
		Name:    "old",
		Site:    "brief",
		Start:   &day.From,
		Streams: map[string]client.Stream{"jobs": {Period: client.Second}},
	}
	if _, err := cluster.Client().Declare(t.Context(), client.Declaration{Backdate: true, Machines: []client.Machine{old}}); err != nil {
		t.Fatal(err)
	}
	b.do(chromedp.Navigate(cluster.URL(0) + "/?" + day.Values().Encode()))
	b.counts("#no-hold:not([hidden])", 1)
	b.shows("#no-hold", "lacuna machines hold")
}
