package peers

import (
	"fmt"
	"net/url"
	"slices"
	"strings"

	prom "github.com/prometheus/common/model"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/lab/sim"
	"github.com/lacuna-archive/lacuna/internal/lab/sim/exporters"
)

const (
	// freshAskings is how often a question is asked on a new grid of steps. The median wait counts.
	freshAskings = 3
	// refreshes is how often a sliding panel is refreshed after its first asking. The mean wait counts.
	refreshes = 4
	// margin is how long before the end of the history the ranges end.
	margin = 10 * 60_000
)

// trial is a panel with its scope and range.
type trial struct {
	// group is what the trial's ratio counts towards, such as "site 1h sliding".
	group, title string
	// endpoint is under /api/v1/. text is the expression or selector.
	endpoint, text string
	length, step   int64
	// sliding tells that the range moves as a dashboard's does, so that caches can help.
	sliding bool
}

func (t trial) name() string { return t.group + ": " + t.title }

func (t trial) isLookUp() bool { return !strings.HasPrefix(t.endpoint, "query") }

// trials lists a set's trials. The ranges are an hour, and a day or as many whole hours as the world allows.
func (s panelSet) trials(w *exporters.World) (all []trial) {
	// Of ten sites, the second has about a sixth of the machines.
	site := exporters.SiteName(min(1, w.Sites-1))
	machine := w.Targets[slices.IndexFunc(w.Targets, func(t *exporters.Target) bool { return t.Site == site })].Instance
	scopes := map[string]string{"machine": fmt.Sprintf("instance=%q", machine), "site": fmt.Sprintf("site=%q", site), "all": ""}
	long := min(sim.Day, (w.To-w.From)/sim.Hour*sim.Hour-sim.Hour)
	for _, sliding := range []bool{false, true} {
		for _, scope := range []string{"machine", "site", "all"} {
			panels := s.many
			if scope == "machine" {
				panels = s.machine
			}
			for _, length := range slices.Compact([]int64{sim.Hour, long}) {
				step := max(exporters.Interval, length/720/exporters.Interval*exporters.Interval)
				group := fmt.Sprintf("%s %dh %s", scope, length/sim.Hour, map[bool]string{false: "fresh", true: "sliding"}[sliding])
				fill := strings.NewReplacer("SCOPE", scopes[scope], "WINDOW", client.Duration(max(4*exporters.Interval, step+exporters.Interval)).String())
				for _, p := range panels {
					all = append(all, trial{group, p.title, "query_range", fill.Replace(p.text), length, step, sliding})
				}
			}
		}
	}
	for _, p := range s.rules {
		all = append(all, trial{group: "rules", title: p.title, endpoint: "query", text: p.text})
	}
	for _, p := range s.lookUps {
		text := strings.ReplaceAll(p.text, "SCOPE", scopes["machine"])
		all = append(all, trial{group: "look-ups", title: strings.TrimSpace(p.title + " " + text), endpoint: p.title, text: text, length: long})
	}
	return all
}

// end returns where the range of asking number i ends. Steps of a fresh trial fall on new times for hundreds of askings.
// Those of a sliding trial are multiples of the step, as Grafana makes them.
func (t trial) end(w *exporters.World, i int) int64 {
	if t.sliding {
		return (w.To - 4*margin + int64(i%60)*exporters.Interval) / t.step * t.step
	}
	return w.To - margin - int64(1+i)*7_013%margin
}

func (t trial) params(end int64) url.Values {
	if t.endpoint == "query" {
		return url.Values{"query": {t.text}, "time": {prom.Time(end).String()}}
	}
	params := url.Values{"start": {prom.Time(end - t.length).String()}, "end": {prom.Time(end).String()}}
	switch {
	case !t.isLookUp():
		params.Set("query", t.text)
		params.Set("step", client.Duration(t.step).String())
	case t.text != "":
		params.Set("match[]", t.text)
	}
	return params
}
