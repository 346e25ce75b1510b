package promapi_test

import (
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	v1 "github.com/prometheus/client_golang/api/prometheus/v1"

	"github.com/lacuna-archive/lacuna/wire"
)

func textAt(t *testing.T, address string) string {
	t.Helper()
	request, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, address, http.NoBody)
	reply, err := http.DefaultClient.Do(request)
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = reply.Body.Close() }()
	text, err := io.ReadAll(reply.Body)
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}

var reusedSteps = regexp.MustCompile(`(?m)^lacuna_query_reused_steps_total (\S+)$`)

// dashboard has panels whose range slides by a step with each refresh.
type dashboard struct {
	*scraped
	panels    []string
	refreshes int
}

// refresh compares each panel with what a node gives that has kept nothing, and returns how many steps have been used again.
func (d *dashboard) refresh(t *testing.T, after string) (reused float64) {
	t.Helper()
	const step = 20 * time.Second
	start := begin.Add(25*time.Minute + time.Duration(d.refreshes)*step)
	d.refreshes++
	for i, panel := range d.panels {
		params := url.Values{"query": {panel}, "start": {fmt.Sprint(start.Unix())}, "end": {fmt.Sprint(start.Add(36 * time.Minute).Unix())}, "step": {"20"}}
		address := d.url + [...]string{"", "/observed", "", "/possible"}[i%4] + "/api/v1/query_range?" + params.Encode()
		got, want := textAt(t, address), textAt(t, address+"&nocache=1")
		bothRefuse := strings.Contains(got, `"execution"`) && strings.Contains(want, `"execution"`) // and may name other series
		if got != want && !bothRefuse {
			same := 0
			for same < min(len(got), len(want)) && got[same] == want[same] {
				same++
			}
			t.Fatalf("after %s, %s gives\n%.300s\nand afresh\n%.300s", after, address, got[max(same-100, 0):], want[max(same-100, 0):])
		}
	}
	reused, _ = strconv.ParseFloat(reusedSteps.FindStringSubmatch(textAt(t, d.url+"/metrics"))[1], 64)
	return reused
}

const drill = "00000000000000d1"

func TestASlidingRangeShowsEveryLateReadingAndCorrectionAtOnce(t *testing.T) {
	t.Parallel()
	d := &dashboard{scraped: startScraped(t, exporters(rand.New(rand.NewPCG(7, 8))))}
	d.panels = []string{
		`load`, `load`, `sum by (site) (load)`, `load > 30`, `sum(rate(load[4m]))`, `max by (gpu) (load offset 3m)`, `count(load > 20)`,
		`topk(2, load)`, `avg_over_time(load{site="cork"}[6m])`, `sum(load{site="cork"})`, `load{__lacuna__="missing"}`, `load{site="bern"} < 50`,
		`max_over_time(sum by (site) (load)[5m:1m])`, `sum by (site) (max_over_time(load[3m]))`, `load{site="cork"} * 2`, `load{site="troon"} > 0`,
		`count_over_time(load{machine="n2.bern"}[2m])`,
	}
	drawn := onSeries(rand.New(rand.NewPCG(19, 20)))
	for i := 0; i < len(drawn); i += 16 {
		d.panels = append(d.panels, drawn[i])
	}
	bern, cork := d.sources[0], d.sources[1]
	span := func(from, to int) wire.Span {
		return wire.Span{From: begin.Add(time.Duration(from) * time.Minute).UnixMilli(), To: begin.Add(time.Duration(to) * time.Minute).UnixMilli()}
	}
	write := func(runs ...wire.Run) func() { return func() { d.write(t, wire.Write{Runs: runs}) } }
	declare := func(m wire.Machine) func() { return func() { d.declare(t, m) } }
	must := func(_ any, err error) {
		if err != nil {
			t.Fatal(err)
		}
	}
	takeBack := func(machine, stream string) func() {
		return func() {
			listing, err := d.native.Machines(t.Context(), "")
			must(listing, err)
			must(d.native.Declare(t.Context(), wire.Declaration{
				Backdate: true, Seen: listing.Inventory, Machines: []wire.Machine{{Name: machine, TakeBack: []string{stream}}},
			}))
		}
	}
	void := func(id, match string) func() {
		return func() {
			must(d.native.Void(t.Context(), wire.Void{ID: id, Match: match, From: span(38, 44).From, To: span(38, 44).To, Reason: "a drill"}))
		}
	}
	first, second, third := d.exporters[0], d.exporters[1], d.exporters[2]
	beyondLimits := cork.run(len(cork.times)-1, len(cork.times))
	beyondLimits.Values = []float64{500}
	wider := bern.machine.Streams["load"]
	wider.Max = new(wire.Float(90))
	newMachine := wire.Machine{Name: "n1.troon", Site: "troon", Start: cork.machine.Start, Streams: cork.machine.Streams}
	changes := []struct {
		name string
		make func()
	}{
		{"readings with gaps", write(bern.run(0, 70), bern.run(100, 110), cork.run(0, 66), cork.run(90, 95))},
		{"a late scrape", write(first.run(t, 55, 56))},
		{"a reading in the middle of a gap", write(cork.run(80, 81))},
		{"a scrape in the middle of a gap", write(second.run(t, 50, 51))},
		{"a mark in a gap", func() {
			d.write(t, wire.Write{Marks: []wire.Mark{{Machine: cork.machine.Name, Metric: "load", Seq: 72, Through: span(36, 36).From}}})
		}},
		{"a reading beyond the limits, long after the range", write(beyondLimits)},
		{"the first scrapes of a tail", write(third.run(t, 76, 78))},
		{"a reading that leaves no room for a pause before it", write(bern.run(91, 92))},
		{"a wider limit", declare(wire.Machine{Name: bern.machine.Name, Streams: map[string]wire.Stream{"load": wider}})},
		{"a retraction", declare(wire.Machine{Name: bern.machine.Name, Retracted: map[string][]wire.Span{"load": {span(45, 47)}}})},
		{"a retraction of scrapes", declare(wire.Machine{Name: first.machine.Name, Retracted: map[string][]wire.Span{first.name: {span(40, 41)}}})},
		{"a take-back", takeBack(bern.machine.Name, "load")},
		{"a void", void(drill, `machine="n2.ayr"`)},
		{"the rest of a gap", write(second.run(t, 48, 52), cork.run(66, 90))},
		{"a reversal", func() { must(d.native.Reverse(t.Context(), wire.Reversal{ID: drill})) }},
		{"an import without holes", func() {
			imported := &source{machine: cork.machine, times: cork.times, values: cork.values}
			imported.machine.Name = "n2.cork"
			d.declare(t, imported.machine)
			d.write(t, wire.Write{Runs: []wire.Run{imported.run(0, len(imported.times))}, Marks: []wire.Mark{imported.end()}})
		}},
		{"a new machine", declare(newMachine)},
		{"its readings", write(wire.Run{Machine: newMachine.Name, Metric: "load", Seq: 1, Time: *newMachine.Start, Step: period, Values: slices.Repeat([]float64{7}, 90)})},
		{"a new term", declare(wire.Machine{Name: newMachine.Name, Term: 2, Since: new(span(48, 48).From), Labels: map[string]string{"gpu": "t4"}})},
		{"a retirement", declare(wire.Machine{Name: newMachine.Name, End: new(span(55, 55).From)})},
	}
	for _, change := range changes {
		change.make()
		before := d.refresh(t, change.name)
		if d.refresh(t, "a refresh after "+change.name)-before < 400 {
			t.Errorf("after %s, a refresh uses few steps again", change.name)
		}
	}
}

func TestTheFirstSlotAfterAVoidStandsTheSameWayInAnyRange(t *testing.T) {
	t.Parallel()
	a, end := startScraped(t, whole()), begin.Add(44*time.Minute)
	_, err := a.native.Void(t.Context(), wire.Void{Match: `site="ayr"`, From: end.Add(-6 * time.Minute).UnixMilli(), To: end.UnixMilli(), Reason: "a drill"})
	if err != nil {
		t.Fatal(err)
	}
	const expr = `count(wait_bucket{site="ayr"}) or vector(0)`
	long, _ := ask(t, a, expr, v1.Range{Start: end.Add(-10 * time.Minute), End: end, Step: 10 * time.Minute})
	short, _ := ask(t, a, expr, v1.Range{Start: end, End: end, Step: 10 * time.Minute})
	at := point{"{}", "", end.UnixMilli()}
	inLong, isInLong := pointsOf(long)[at]
	if !isInLong || inLong != pointsOf(short)[at] {
		t.Errorf("a long range gives %v, and the instant alone %v", long, short)
	}
}

func TestALookbackTakesNoLimitsFromATermBeforeItsWindow(t *testing.T) {
	t.Parallel()
	a := startArchive(t)
	limited := func(most wire.Float) map[string]wire.Stream {
		return map[string]wire.Stream{"jobs": {Period: wire.Minute, Hold: wire.Minute, Min: new(wire.Float(0)), Max: &most}}
	}
	a.declareAll(t,
		wire.Machine{Name: "m", Term: 1, Site: "ayr", Start: minuteAt(0), Streams: limited(64)},
		wire.Machine{Name: "m", Term: 2, Since: minuteAt(3), Streams: limited(8)})
	a.send(t, "m", "jobs", 0, wire.Minute, 1, 2, 3, 4, 5)
	r := v1.Range{Start: time.UnixMilli(*minuteAt(1)), End: time.UnixMilli(*minuteAt(9)), Step: time.Minute}
	value, _ := ask(t, a, `max(jobs + 0)`, r, v1.WithLookbackDelta(2*time.Minute))
	got := pointsOf(value)[point{"{}", "upper", *minuteAt(9)}]
	if got != 8 {
		t.Errorf("the upper bound in the second term is %v, want its limit of 8", got)
	}
}

// A count of missing scrapes covers all of a subquery's range, and not only what the subquery's instants rest on.
func TestASlidingCountOfMissingScrapesFallsWithALateOne(t *testing.T) {
	t.Parallel()
	d := &dashboard{scraped: startScraped(t, exporters(rand.New(rand.NewPCG(7, 8))))}
	d.panels = []string{`present_over_time(max_over_time(load{machine="n1.ayr",__lacuna__="missing"}[2m])[9m:5m])`}
	d.refresh(t, "the start")
	d.write(t, wire.Write{Runs: []wire.Run{d.exporters[0].run(t, 55, 56)}})
	d.refresh(t, "a late scrape")
}
