package promapi_test

import (
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/promql/parser"

	"github.com/lacuna-archive/lacuna/internal/base/waittest"
	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/internal/lab/nodetest"
	"github.com/lacuna-archive/lacuna/internal/query/expr"
	"github.com/lacuna-archive/lacuna/model/scrape"
	"github.com/lacuna-archive/lacuna/wire"
)

// listedSample is a series at the time of one scrape, with the labels that answers give it.
type listedSample struct {
	time   int64
	labels []catalog.Label
}

// Each of 40 targets has one scrape an hour, of a few random series. The nodes restart between hours, which puts those in files.
func TestLookUpsListWhatASearchOfEverySampleDoes(t *testing.T) {
	t.Parallel()
	rng, cluster := rand.New(rand.NewPCG(3, 4)), nodetest.Start(t, 3)
	pick := func(among ...string) string { return among[rng.IntN(len(among))] }
	a := &archive{url: cluster.URL(0), native: cluster.Client()}
	var machines []wire.Machine
	for i := range 40 {
		m := slurm(fmt.Sprint("m", i), pick("ayr", "bern"), "slurm")
		m.Streams["target/slurm"].Target.Labels = map[string]string{pick("job", "job", "rack"): pick("a", "b")}
		machines = append(machines, m)
	}
	a.declareAll(t, machines...)
	var truth []listedSample
	hours := []int{0, 1, 2, 24, 25}
	for seq, hour := range hours {
		var w wire.Write
		for _, m := range machines {
			fixed := []catalog.Label{{Name: "machine", Value: m.Name}, {Name: "site", Value: m.Site}}
			for name, value := range m.Streams["target/slurm"].Target.Labels {
				fixed = append(fixed, catalog.Label{Name: name, Value: value})
			}
			slices.SortFunc(fixed, func(x, y catalog.Label) int { return strings.Compare(x.Name, y.Name) })
			samples := map[scrape.Series]scrape.Sample{}
			for range 4 {
				name := pick("cpu", "cpu", "rack", "job", "exported_job", "machine", catalog.VariantLabel, fmt.Sprint("rare", rng.IntN(30)))
				s := seriesOf(pick("slurm_x", "slurm_y", fmt.Sprint("slurm_", rng.IntN(30))), name, pick("a", "b", "", fmt.Sprint(rng.IntN(30))))
				samples[s] = scrape.Sample{Series: s}
				all := append(catalog.SeriesLabels(nil, fixed, s), catalog.Label{Name: expr.NameLabel, Value: s.Metric()})
				truth = append(truth, listedSample{*minuteAt(60 * hour), all})
			}
			s, err := scrape.New(slices.Collect(maps.Values(samples))...)
			if err != nil {
				t.Fatal(err)
			}
			w.Runs = append(w.Runs, wire.Run{Machine: m.Name, Metric: "target/slurm", Seq: int64(seq + 1), Time: *minuteAt(60 * hour), Scrapes: wire.Scrapes{s}})
		}
		a.write(t, w)
		for i := 0; i < 3 && seq%2 == 1; i++ {
			cluster.Stop(i)
			cluster.Start(i)
			cluster.WaitReady()
		}
	}
	a.url = cluster.URL(0)
	for range 600 {
		names, others := pick(`__name__=~".+"`, `__name__=~".+"`, `__name__="slurm_x"`, `__name__=~"slurm_1.*"`), ""
		for range rng.IntN(3) {
			others += pick(`cpu="a",`, `cpu!="a",`, `rack="a",`, `job!="b",`, `exported_job="a",`, `exported_machine=~".+",`, `site="ayr",`, `rare3!="",`)
		}
		from, to := *minuteAt(60 * hours[rng.IntN(3)]), *minuteAt(60 * hours[2+rng.IntN(3)])
		label := pick("", "", expr.NameLabel, "cpu", "rack", "job", "exported_job", "exported_exported_job", "exported___lacuna__", "machine", "rare3")
		a.checkLookUp(t, truth, label, "{"+others+names+"}", from, to)
	}
}

// checkLookUp compares the values of a label, or the names of all if it is empty.
func (a *archive) checkLookUp(t *testing.T, truth []listedSample, label, selector string, from, to int64) {
	t.Helper()
	path, want := "labels", map[string]bool{}
	if label != "" {
		path = "label/" + label + "/values"
	}
	matchers := matchersOf(t, selector)
	for _, s := range truth {
		for _, l := range s.labels {
			switch {
			case s.time < from || s.time > to || !matchers.MatchLabels(s.labels):
			case label == "":
				want[l.Name] = true
			case l.Name == label:
				want[l.Value] = true
			}
		}
	}
	var reply struct{ Data []string }
	_, body := a.post(t, path, fmt.Sprint("start=", from/1000, "&end=", to/1000, "&match[]=", url.QueryEscape(selector)))
	if err := json.Unmarshal([]byte(body), &reply); err != nil || !slices.Equal(reply.Data, slices.Sorted(maps.Keys(want))) {
		t.Fatalf("%s of %s from %d to %d gives %s, want %q", path, selector, from, to, body, slices.Sorted(maps.Keys(want)))
	}
}

func matchersOf(t *testing.T, selector string) catalog.Matchers {
	t.Helper()
	parsed, err := expr.Parse(t.Context(), selector)
	if err != nil {
		t.Fatal(err)
	}
	s := expr.NewSelector(parsed.(*parser.VectorSelector).LabelMatchers)
	return slices.Concat(s.Names, s.Machines)
}

// A node is asked as soon as it is back, mostly before it has heard of what it has missed.
func TestANodeThatWasCutOffKnowsOfNewMachinesAndOwnLabels(t *testing.T) {
	t.Parallel()
	cluster := nodetest.Start(t, 3)
	a := &archive{url: cluster.URL(0), native: cluster.Client(1, 2)}
	a.relayed(t, wire.Machine{Name: "wn1", Site: "ayr"}, nil, nodeExporter(10, "x86_64"))
	for i, ask := range [][3]string{
		{"label/machine/values", "", `"head0"`},
		{"label/machine/values", "match[]=node_load1", `"head1"`},
		{"query", fmt.Sprint(`query=node_cpu{site="ayr"}&time=`, *minuteAt(8)/1000), "exported_site"},
	} {
		cluster.Isolate(0)
		a.relayed(t, wire.Machine{Name: fmt.Sprint("head", i), Site: "bern"}, nil, func(int) []scrape.Sample {
			return []scrape.Sample{{Series: []scrape.Series{seriesOf("node_load1"), seriesOf("node_load1"), seriesOf("node_cpu", "site", "ayr")}[i]}}
		})
		cluster.Heal()
		waittest.Eventually(t, "an answer", func() bool {
			status, body := a.post(t, ask[0], ask[1])
			isWhole := status != http.StatusServiceUnavailable && !strings.Contains(body, "left out")
			if isWhole && !strings.Contains(body, ask[2]) {
				t.Errorf("%s %s gives %s", ask[0], ask[1], body)
			}
			return isWhole
		})
	}
}
