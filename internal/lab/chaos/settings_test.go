package chaos

import (
	"cmp"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/model"
)

// setting restarts a relay with "whole-after", "ends-after" or "pass-label". The first two are promises about its sender.
func (f *federation) setting(p *feeder, name string) {
	switch {
	case name == "pass-label" && p.machines == nil:
		p.flags[name] = "zone"
	case p.isUnreliable:
	case name == "whole-after":
		f.whileStopped(p, func() { p.flags[name] = "6s" })
	case name == "ends-after" && p.machines == nil:
		p.endsAfter = ",ends_after=30s"
	}
}

// mayBeUnreliable lets a relay's sender lose or delay requests from now on, unless the flags promise otherwise.
func (p *feeder) mayBeUnreliable() bool {
	may := p.flags["whole-after"] == "" && p.endsAfter == ""
	p.isUnreliable = p.isUnreliable || may
	return may
}

// addSecond restarts it with the metric of held jobs: an agent with a second --scrape, and a relay with a second sum.
func (f *federation) addSecond(p *feeder) {
	if p.hasSecond || p.machines != nil && (p.kill == nil || p.machines[0].clone != nil) {
		return
	}
	f.whileStopped(p, func() {
		p.hasSecond = true
		for _, m := range p.machines {
			m.changes, f.correcting = append(m.changes, from(now())), true
			m.source(heldJobs).added = min(p.awaited(), m.undeclaredSince())
		}
	})
}

func (p *feeder) secondFlags() []string {
	switch {
	case !p.hasSecond:
		return nil
	case p.isAgent():
		return []string{"--scrape", "batch=http://" + secondExporter, "--series", heldJobs + `{job="batch"},min=0,max=64,max_series=1`}
	}
	return []string{"--metric", `sum(held{job="node"}),as=` + heldJobs + ",min=0,max=64" + p.endsAfter}
}

const secondExporter = "127.0.0.1:9200"

// RoundTrip is the exporters that its agent scrapes.
func (m *machine) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.URL.Host != secondExporter {
		return m.source(slots).expose()
	}
	return exposition(fmt.Sprintln(heldJobs, m.source(heldJobs).take(now()))), nil
}

// heldParts returns the two series of which a relay's second sum is made.
func (m *machine) heldParts(metric string, t int64) []client.Sample {
	s := m.source(heldJobs)
	return []client.Sample{
		{Metric: metric, Labels: map[string]string{"by": "user"}, Value: client.Float(s.nodePart(t))},
		{Metric: metric, Labels: map[string]string{"by": "admin"}, Value: client.Float(s.valueAt(t) - s.nodePart(t))},
	}
}

// roaming names the write token that has all sites.
const roaming = "roaming"

// moveSite restarts it with another --site. A spool that did not see the move takes the machine for another, so it keeps its spool.
func (f *federation) moveSite(p *feeder, site string) {
	if p.kill == nil || p.site == site || p.replaced || p.machines[0].clone != nil {
		return
	}
	f.whileStopped(p, func() { p.site, p.token, p.moved = site, roaming, now() })
	for _, m := range p.machines {
		f.relabelled(p, m, "site", site)
	}
}

func (p *feeder) hasMoved() bool { return p.token == roaming }

// relabelled notes a change that a producer makes. If its term begins late, the readings since may wait to be admitted.
func (f *federation) relabelled(p *feeder, m *machine, name, value string) {
	m.relabel(name, value).From = p.awaited()
	if name == "rack" && !m.known {
		p.moved = now()
	}
	m.changes, f.changed[m], f.correcting = append(m.changes, from(p.awaited())), true, true
}

// setZone has Prometheus give another label to a machine's targets.
func (f *federation) setZone(name, zone string) {
	p := f.feeder("r1")
	if p.zoneOf(name) == zone {
		return
	}
	awaitBothTwins()
	p.zones.Store(name, zone)
	p.linked, p.rezoned = now()+step, now()
	if m := f.byName[name]; m != nil {
		f.relabelled(p, m, "zone", zone)
		m.reselections = append(m.reselections, reselection{at: min(now(), m.undeclaredSince())})
		m.excuseReselections(m.reselections[len(m.reselections)-1].at)
	}
}

func (p *feeder) zoneOf(machine string) string {
	zone, _ := p.zones.Load(machine)
	return fmt.Sprint(cmp.Or(zone, ""))
}

const (
	smallSpool = "spool-size"
	overflows  = "its spool may overflow"
)

// shrinkSpool lasts until the next healing. An agent then drops readings, and a relay refuses them. Neither keeps saved ones.
func (f *federation) shrinkSpool(p *feeder, size string) {
	if p.kill == nil {
		return
	}
	f.readAll()
	f.whileStopped(p, func() { p.flags[smallSpool], p.keepsSince = size, model.MaxTime })
	for _, m := range p.machines {
		for _, s := range m.sources {
			if p.isAgent() || f.base != nil {
				s.loseUnshown(overflows, s.shown, model.Always)
			}
		}
		if p.isAgent() {
			m.excuse(lost, overflows, from(now()))
		}
	}
}

func (f *federation) enlargeSpool(p *feeder) {
	if p.flags[smallSpool] == "" {
		return
	}
	f.whileStopped(p, func() { delete(p.flags, smallSpool) })
	p.keepsSince = now()
	for _, m := range p.machines {
		m.endExcuse(overflows, now())
	}
}

var usualQuota = catalog.WriteQuota

// fillQuota lets write tokens add nothing to the inventory until the next healing, as if the nodes had too little memory.
func (f *federation) fillQuota() {
	if f.credentials != "" {
		catalog.WriteQuota.All = 1 // each run is a process of its own
		f.refusedSince, f.correcting = cmp.Or(f.refusedSince, now()), true
	}
}

func (f *federation) freeQuota() {
	if f.refusedSince != 0 {
		catalog.WriteQuota, f.sound = usualQuota, now()
	}
}

// endLostRefusals does as the refused questions ask, where the spool that met the quota is gone. That gives up the labels which only it knew of.
func (f *federation) endLostRefusals() {
	for _, name := range slices.Sorted(maps.Keys(f.feeders)) {
		if p := f.feeders[name]; f.refusedSince != 0 && p.replaced && p.spoolMade > f.refusedSince {
			_, _ = f.command(healWithin, "machines", "vouch", "--refused-at", p.site, "--yes") // it may have met none
			for _, m := range p.machines {
				for _, l := range m.labellings {
					l.optional = l.optional || !l.byOperator && l.To > f.refusedSince && l.To < p.spoolMade+2*step
				}
			}
		}
	}
	f.refusedSince = 0
}

// settingPlots are put among the other lines of half the seeds.
var settingPlots = []string{
	"setting wait",
	"stop wait start wait",
	"second wait",
	"unlink second wait link wait",
	"small-spool unlink wait wait link wait",
	"unlink small-spool wait second series wait wait link wait",
	"retire unlink start small-spool wait wait wait wait link wait",
	"flag-site wait",
	"unlink flag-site wait link wait",
	"unlink flag-label wait link wait",
	"zone wait",
	"fill-quota start second flag-label wait wait",
	"stall wait",
	"stall second wait stop start",
	"lose-samples wait",
	"copy",
	"unlink wait copy link",
	"unlink wait lose-spool link wait copy",
}

// addSettings varies how producers and senders are set up, before they start and as they run.
func (d *drawing) addSettings() {
	lines := d.list
	first := slices.IndexFunc(lines, func(line string) bool { return strings.HasPrefix(line, "start ") })
	for i, line := range lines {
		if i < 2 || strings.HasPrefix(line, "upgrade ") {
			first = max(first, i+1)
		}
	}
	d.list, d.last = slices.Clone(lines[:first]), "r1"
	for _, name := range []string{"queues", "bare-series", "lose-samples", "setting", "setting", "zone", "second"} {
		if d.IntN(3) == 0 {
			d.add(name)
		}
	}
	if d.IntN(3) > 0 {
		d.last = "r1"
		d.add("series")
		d.list, d.running = append(d.list, "start r1"), append(d.running, "r1")
	}
	for _, line := range lines[first:] {
		if d.list = append(d.list, line); d.IntN(12) == 0 {
			d.last = []string{"", "r1"}[d.IntN(2)]
			d.addPlot(settingPlots[d.IntN(len(settingPlots))])
		}
	}
}

// changePlots have one change meet another, or a restart.
var changePlots = []string{
	"retire wait unlink start wait flag-label wait link wait",
	"unlink series wait series wait link wait",
	"unlink second flag-label wait link wait",
	"flag-label wait flag-label wait",
	"zone wait stop start wait",
	"backup series wait second wait" + disaster,
}

// firstWithChanges spares the lower seeds, whose lists must stay as they are.
const firstWithChanges = 1000

// addChanges ends a list with one of those.
func (d *drawing) addChanges() {
	d.last = ""
	d.addPlot(changePlots[d.IntN(len(changePlots))])
}
