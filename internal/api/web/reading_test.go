package web_test

import (
	"fmt"
	"slices"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
)

// labelsOfScales gives the greatest label on each chart's scale.
const labelsOfScales = `[...document.querySelectorAll(".plot svg")].map(svg =>
	Math.max(...[...svg.querySelectorAll("text")].map(t => Number(t.textContent) || 0))).join()`

func sharesChartsAndScales(b *tab, page string) {
	// Site ayr has 8 jobs throughout, and bern may have had 64.
	b.open(page + "&to=" + at(119) + "&step=10m")
	b.until(labelsOfScales + ` === "80,80"`)
	b.choose("[name=charts]", "own")
	b.until(labelsOfScales + ` === "80,10"`)
	b.choose("[name=charts]", "together")
	b.until(labelsOfScales + ` === "70"`)
	b.counts(".plot .complete.hue0, .plot .complete.hue1, .plot .band.hue0", 3)
	b.counts(".plot .tail, .plot .band.hue1", 0)

	b.enter("[name=metric]", `jobs, "cpus, free"`)
	b.shows("figcaption", "cpus, free · ayr")
	b.until(labelsOfScales + ` === "1000"`)
	b.press(".plot", kb.End)
	b.shows("#tip", "jobs · bern: between 0 and 64")
	b.shows("#tip", "jobs · ayr: 8, complete")
	b.shows("#tip", "cpus, free · ayr: 900, complete")
	b.choose("[name=charts]", "")
	b.until(labelsOfScales + ` === "80,80,1000"`)

	// A last bucket that is still filling sets the scale only if nothing of its band would show.
	for lower, want := range map[int]int{2: 10, 20: 640} {
		evaluate[bool](b, fmt.Sprintf(`(window.scale = null, import("./ui/scale.js").then(m => window.scale = m.scaleOf(
			[{observed: [8, 10, %d], lower: [8, 10, %[1]d], upper: [8, 10, 640], in_tail: [0, 0, 9]}])), true)`, lower))
		b.until(fmt.Sprintf(`String(window.scale) === "0,%d"`, want))
	}
}

// keepsTheFocus makes a change, waits for the live refresh to show it, and checks that the focus has stayed.
func keepsTheFocus(b *tab, change func()) {
	b.t.Helper()
	evaluate[bool](b, `(window.focused = document.activeElement,
		focused.addEventListener("blur", () => window.focused = null), true)`)
	change()
	b.until(`window.focused === document.activeElement && focused !== document.body`)
}

func readsByKeyboard(b *tab, page string, arrive func()) {
	b.open(page)
	b.press("#csv", kb.Tab)
	b.shows("#tip", "between 0 and 64")
	b.press("", kb.ArrowLeft)
	b.shows("#tip", "8, complete")
	b.until(`document.activeElement.ariaValueText.includes("8, complete")`)
	b.press("", kb.Home)
	b.shows("#tip", begin.Format("2006-01-02 15:04")+" to ")

	// Shift selects, Enter zooms, and the chart still has the focus.
	b.do(chromedp.KeyEvent(kb.ArrowRight, chromedp.KeyModifiers(chromedp.ModifierShift)))
	b.press("", kb.Enter)
	b.shows("#totals", "240 readings stored, none missing")
	b.until(`document.activeElement.matches(".plot")`)

	b.open(page)
	b.press("#shards", kb.Home)
	b.shows("#tip", "shard 0")
	b.shows("#heat-sites", "bern")
	b.press("#heat canvas", kb.End+kb.ArrowDown)
	b.shows("#tip", "ayr")
	b.shows("#tip", "120 stored, none missing")
	b.press("", kb.ArrowUp+kb.Enter)
	b.shows("#source-list", "1 of 1 source incomplete")
	b.press("#source-list button", kb.Enter)
	b.shows(".holes", "since")
	keepsTheFocus(b, func() {
		arrive()
		b.shows(".holes", "(numbers 181 to ")
	})
}

// brokenFigures lists the numbers, dates and times that lie on more than one line.
const brokenFigures = `(() => {
	const broken = [], walk = document.createTreeWalker(document.body, NodeFilter.SHOW_TEXT);
	while (walk.nextNode()) {
		for (const m of walk.currentNode.data.matchAll(/\d[\d,.:-]*\d/g)) {
			const range = new Range();
			range.setStart(walk.currentNode, m.index);
			range.setEnd(walk.currentNode, m.index + m[0].length);
			if (new Set([...range.getClientRects()].map(r => r.top)).size > 1) broken.push(m[0]);
		}
	}
	return broken;
})()`

// fits checks that the page needs no scrolling sideways, breaks no figure, and cuts off no time in the form.
func fits(b *tab, width int) {
	b.t.Helper()
	if got := evaluate[int](b, "document.documentElement.scrollWidth"); got > width {
		b.t.Errorf("the page is %d pixels wide on a screen of %d", got, width)
	}
	cut := evaluate[[]string](b, `[...document.querySelectorAll("[name=from], [name=to], [name=tz]")]
		.filter(f => f.scrollWidth > f.clientWidth).map(f => f.value)`)
	if bad := slices.Concat(cut, evaluate[[]string](b, brokenFigures)); len(bad) > 0 {
		b.t.Errorf("at %d pixels, these are cut off or broken: %q", width, bad)
	}
}

func readsByTouch(b *tab, page string) {
	b.open(page + "&site=bern&machine=n1.bern")
	b.shows(".holes", "since")
	fits(b, 1400)
	defer b.phone()()
	b.open(page + "&site=bern&machine=n1.bern")
	b.shows(".holes", "since")
	b.tap(".plot", 0.8, 0.5)
	b.shows("#tip", "between 0 and 64")
	fits(b, 360)
	b.tap("#tip button", 0.5, 0.5)
	b.shows("#tip", "8, complete")
	b.shows("#tip", begin.Add(time.Hour).Format("2006-01-02 15:04")+" to ")
	b.tap("#verdict", 0.5, 0.5)
	b.counts("#tip[hidden]", 1)

	b.tap("#heat canvas", 0.25, 0.75)
	b.shows("#tip", "120 stored, none missing")
	b.shows("#sources-title", "ayr")
	b.counts("[aria-busy=true]", 0) // or the list arrives under the next tap, and moves the shards away
	b.tap("#shards i:nth-child(3)", 0.5, 0.5)
	b.shows("#tip", "shard 2")

	const inView = `(top => top > -1 && top < innerHeight)(document.querySelector(%q).getBoundingClientRect().top)`
	b.until(`(scrollTo(0, 0), document.querySelector("#heat-sites button").click(), true)`)
	b.until(fmt.Sprintf(inView, "#sources-title"))
	b.counts("[aria-busy=true]", 0)
	b.tap("#chart-site", 0.5, 0.5)
	b.until(fmt.Sprintf(inView, "#verdict"))
}
