package chaos

import (
	"math/rand/v2"
	"slices"
	"strings"
)

const disaster = " lose-cluster wait restore restore restore heal"

// expiry lasts until the days are deleted, and then has a node do without its memory of them.
const expiry = "checkpoint expire fill await-files lose-disk fill checkpoint"

// plots are actions that seldom meet by chance. Seeds draw them as they do single ones, and skip some of their lines.
var plots = []string{
	"unlink wait lose-spool wait link",
	"unlink start wait link",
	"unlink flag-period period wait link",
	"copy-spool wait old-spool",
	"copy-disk wait lose-disk",
	"unlink clone wait link wait",
	"retire wait unlink start wait link",
	"backup wait restore",
	"backup start heal unlink lose-cluster restore wait wait heal",
	"retract backup take-back backup restore restore",
	"retract backup take-back backup" + disaster,
	"write-ahead backup reset backup" + disaster,
	"plan write-ahead backup reset wait restore backup" + disaster,
	"backup label period hold wait backup wait" + disaster,
	"checkpoint fill checkpoint fill merge",
	"checkpoint redeclare fill checkpoint",
	"checkpoint break-limit checkpoint redeclare",
	"fill trip checkpoint mend",
	"checkpoint damage restart wait",
	expiry,
}

// seriesPlots are drawn only by the seeds that have series.
var seriesPlots = []string{
	"mood wait",
	"mood wait checkpoint mood wait checkpoint merge",
	"unlink mood wait checkpoint link wait checkpoint merge",
	"series wait series",
	"unlink series wait link",
	"copy-spool series wait old-spool",
	"backup mood wait series wait restore",
	"backup lose-cluster series lose-spool wait heal",
	"backup series wait backup lose-spool lose-cluster restore wait heal",
	"backup mood wait series wait backup" + disaster,
	"retract-scrapes backup take-back-scrapes backup" + disaster,
	"scrape-ahead backup reset backup" + disaster,
}

var seriesActions = strings.Fields("series mood retract-scrapes take-back-scrapes scrape-ahead")

// upgradePlots meet the conversion of day files, which begins once the last node is upgraded.
var upgradePlots = []string{
	"fill checkpoint", "fill", "redeclare", "trip", "trip", "restart", "crash mend", "kill mend", "lose-disk", "copy-disk", "fill-disk",
	"move", "damage", "merge", "expire", "wait", "wait",
}

// drawing makes a list from a seed. It keeps to machines that run, and mostly to the last one named, so that actions meet.
type drawing struct {
	*rand.Rand
	list
	running   []string
	last      string
	upgrading bool
	// hasSeries is set if most feeders start with some.
	hasSeries bool
}

func drawList(seed uint64) list {
	d := &drawing{Rand: rand.New(rand.NewPCG(seed, 5)), hasSeries: seed%2 == 0}
	old := d.IntN(4) == 0
	if old {
		d.add("old-cluster")
	} else {
		d.add("cluster")
	}
	d.add("questions")
	if d.IntN(4) == 0 {
		d.add("checkpoint-every")
	}
	length := 15 + d.IntN(30)
	switch {
	case old:
		d.addUpgrade()
		length -= 15
	case d.IntN(2) == 0:
		d.addPlot("history checkpoint fill redeclare checkpoint")
		length -= 5
		if d.IntN(3) == 0 {
			d.addPlot(expiry)
			length -= 10
		}
	}
	for _, name := range []string{"exporter", "twins"} {
		if d.IntN(4) == 0 {
			d.add(name)
		}
	}
	for _, name := range []string{"start", "start", "start", "fleet", "heal"} {
		if d.IntN(6) > 0 {
			d.add(name)
		}
	}
	// Each seed leaves out half of the kinds, since one that is always there hides what needs its absence.
	deck := []string{"wait"}
	for _, a := range actions {
		if a.weight > 0 { // so a new action that only lists have changes no seed
			deck = append(deck, slices.Repeat([]string{a.name}, a.weight*d.IntN(2))...)
		}
	}
	for _, plot := range plots {
		deck = append(deck, slices.Repeat([]string{plot}, 2*d.IntN(2))...)
	}
	for i := 0; i < len(seriesPlots) && d.hasSeries; i++ {
		deck = append(deck, slices.Repeat(seriesPlots[i:i+1], 5*d.IntN(2))...)
	}
	if d.IntN(8) == 0 { // it takes long to heal
		deck = append(deck, slices.Repeat([]string{"copy-disks wait start label wait roll-back wait"}, 4)...)
	}
	for length += len(d.list); len(d.list) < length; {
		d.addPlot(deck[d.IntN(len(deck))])
		if d.IntN(2) == 0 {
			d.add("wait")
		}
	}
	if seed%3 == 0 {
		d.addVoids()
	}
	if seed%4 >= 2 {
		d.addSettings()
	}
	if seed%3 == 1 && seed >= firstWithChanges {
		d.addChanges()
	}
	if seed%5 == 0 && !old {
		d.expireApart()
	}
	if seed%4 == 1 && slices.Contains(d.running, "history") {
		d.addStoredTotals()
	}
	return withNights(d.list, seed)
}

// addStoredTotals lets the nodes store running totals, and then changes what those rest on while a node is down.
func (d *drawing) addStoredTotals() {
	for _, node := range []string{"n1", "n2"} {
		d.list = append(d.list, "checkpoint all", "wait 7s", []string{"crash ", "kill "}[d.IntN(2)]+node)
		d.addPlot([]string{"fill", "fill redeclare", "redeclare", "break-limit"}[d.IntN(4)])
		d.list = append(d.list, "mend "+node, "wait 3s")
	}
	d.list = append(d.list, "checkpoint all")
}

// expireApart has only the histories' metric and target expire where all would. It draws nothing.
func (d *drawing) expireApart() {
	i := slices.IndexFunc(d.list, func(line string) bool { return strings.HasPrefix(line, "expire ") })
	if i < 0 {
		return
	}
	kept := strings.Fields(d.list[i])[1]
	lines := []string{"checkpoint-every all 7s", "expire-one target " + kept, "expire-one metric " + kept, "wait 45s", "wait 45s"}
	d.list = slices.Replace(d.list, i, i+1, lines...)
}

// addVoids puts some among the other lines, so that they meet all those, and change nothing else that the seed draws.
func (d *drawing) addVoids() {
	lines := d.list
	d.list = nil
	for i, line := range lines {
		d.list = append(d.list, line)
		if i > len(lines)/3 && d.IntN(4) == 0 {
			d.last = ""
			d.addPlot([]string{"void", "void", "void wait", "void-scrapes", "import replace", "reverse"}[d.IntN(6)])
		}
	}
}

func (d *drawing) addPlot(plot string) {
	for name := range strings.FieldsSeq(plot) {
		if d.IntN(12) > 0 {
			d.add(name)
		}
	}
}

// addUpgrade fills day files of the older format, and has things happen before, amid and after a rolling upgrade.
func (d *drawing) addUpgrade() {
	meddle := func(times int) {
		for range times {
			d.addPlot(upgradePlots[d.IntN(len(upgradePlots))])
		}
	}
	d.upgrading = true
	d.add("history")
	d.upgrading = false
	d.addPlot("start checkpoint fill checkpoint")
	meddle(1)
	d.add("upgrade")
	meddle(2)
	d.list = append(d.list, "upgrade all")
	meddle(3)
}

// feederOf names the action or the feeder that brings a machine to life.
var feederOf = map[byte]string{'e': "r1", 'f': "fleet"}

func (d *drawing) add(name string) {
	if slices.Contains(seriesActions, name) && !d.hasSeries {
		return
	}
	words := []string{name}
	for i, arg := range strings.Fields(actionNamed(name).args) {
		choices := strings.Split(arg, "|")
		if i == 0 && name != "start" && name != "history" {
			choices = d.narrow(choices)
		}
		words = append(words, choices[d.IntN(len(choices))])
	}
	if name == "history" && d.upgrading { // older day files have no scrapes
		words[1] = strings.Replace(words[1], scrapedSite, "p1", 1)
	}
	if strings.HasPrefix(actionNamed(name).args, anyHistory) && !slices.Contains(d.running, "history") {
		return
	}
	if len(words) > 1 && len(words[1]) == 2 && strings.Contains("aefnr", words[1][:1]) {
		d.last = words[1]
	}
	if name == "start" && d.hasSeries && !slices.Contains(d.running, words[1]) && d.IntN(4) > 0 {
		choices := strings.Split(strings.Fields(actionNamed("series").args)[1], "|")
		d.list = append(d.list, "series "+words[1]+" "+choices[d.IntN(len(choices))])
	}
	if name == "start" || name == "fleet" || name == "history" {
		d.running = append(d.running, words...)
	}
	d.list = append(d.list, strings.Join(words, " "))
}

func (d *drawing) narrow(choices []string) []string {
	if slices.Contains(choices, d.last) && d.IntN(8) > 0 {
		return []string{d.last}
	}
	running := slices.DeleteFunc(slices.Clone(choices), func(word string) bool {
		return !slices.Contains(d.running, word) && !slices.Contains(d.running, feederOf[word[0]])
	})
	if len(running) > 0 && d.IntN(8) > 0 {
		return running
	}
	return choices
}
