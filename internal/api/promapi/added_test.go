package promapi_test

import (
	"encoding/json"
	"fmt"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/common/model"

	"github.com/lacuna-archive/lacuna/internal/lab/nodetest"
	"github.com/lacuna-archive/lacuna/internal/node"
	"github.com/lacuna-archive/lacuna/model/scrape"
	"github.com/lacuna-archive/lacuna/wire"
)

// relayed declares a machine as a relay does, and stores ten scrapes. Each sample is given the number of its scrape.
func (a *archive) relayed(t *testing.T, m wire.Machine, target map[string]string, samples func(n int) []scrape.Sample) {
	t.Helper()
	m.Start, m.Streams = minuteAt(0), map[string]wire.Stream{"target/node": {
		Period: wire.Minute, Hold: wire.Minute, Target: &wire.Target{Labels: target, Profile: []scrape.Rule{{Pattern: "node_.*"}}},
	}}
	a.declare(t, m)
	var scrapes []scrape.Scrape
	for n := range 10 {
		s, err := scrape.New(samples(n)...)
		if err != nil {
			t.Fatal(err)
		}
		scrapes = append(scrapes, s)
	}
	a.scrapes(t, m.Name, "node", 1, scrapes...)
}

// expectValues checks the sorted values that each expression gives in minute 8, or else a part of its refusal.
func (a *archive) expectValues(t *testing.T, line string, want map[string]string) {
	t.Helper()
	for expr, text := range want {
		var reply struct {
			Data  struct{ Result model.Vector }
			Error string
		}
		_, body := a.post(t, "query", fmt.Sprint("lacuna=", line, "&time=", *minuteAt(8)/1000+7, "&query=", url.QueryEscape(expr)))
		if err := json.Unmarshal([]byte(body), &reply); err != nil {
			t.Fatal(err)
		}
		var values []string
		for _, s := range reply.Data.Result {
			values = append(values, s.Value.String())
		}
		slices.Sort(values)
		part, isRefusal := strings.CutPrefix(text, "refused: ")
		if isRefusal && !strings.Contains(reply.Error, part) || !isRefusal && strings.Join(values, " ")+reply.Error != text {
			t.Errorf("%s %s gives %s, want %q", line, expr, body, text)
		}
	}
}

func nodeExporter(load float64, architecture string) func(int) []scrape.Sample {
	return func(int) []scrape.Sample {
		return []scrape.Sample{
			{Series: seriesOf("node_load1"), Value: load},
			{Series: seriesOf("node_cpu", "cpu", "0"), Value: 2}, {Series: seriesOf("node_cpu", "cpu", "1"), Value: 3},
			{Series: seriesOf("node_uname_info", "machine", architecture, "release", "6.1"), Value: 1},
		}
	}
}

func startTwoNodes(t *testing.T) *archive {
	a := startArchive(t)
	a.relayed(t, wire.Machine{Name: "wn1", Site: "ayr"}, map[string]string{"job": "node", "instance": "wn1:9100"}, nodeExporter(10, "x86_64"))
	a.relayed(t, wire.Machine{Name: "wn2", Site: "ayr"}, map[string]string{"job": "node", "instance": "wn2:9100"}, nodeExporter(50, "aarch64"))
	return a
}

// The values are those of a Prometheus that has scraped the two exporters.
func TestTheAddedLabelsPartNothingThatPrometheusJoins(t *testing.T) {
	t.Parallel()
	startTwoNodes(t).expectValues(t, "", map[string]string{
		`sum without (instance) (node_load1)`:                                                       "60",
		`max without (instance, cpu) (max_over_time(node_cpu[5m]))`:                                 "3",
		`topk without (instance) (1, node_load1)`:                                                   "50",
		`max_over_time(sum without (instance) (node_load1)[5m:1m])`:                                 "60",
		`node_load1 + ignoring (instance) group_left sum without (instance) (node_load1)`:           "110 70",
		`sum by (job) (node_load1) - ignoring (instance) group_right node_load1`:                    "10 50",
		`node_load1 unless ignoring (instance) node_load1 > 20`:                                     "",
		`node_load1{instance="wn2:9100"} - ignoring (instance) (node_load1 < 20)`:                   "40",
		`node_load1 / sum by (job, instance) (node_cpu)`:                                            "10 2",
		`sum by (instance) (node_cpu) * ignoring (job) node_load1`:                                  "250 50",
		`(node_load1 * on (job, instance) node_uname_info) and node_load1 > 20`:                     "50",
		`sum by (job) (node_load1) / sum without (instance, cpu) (node_cpu)`:                        "6",
		`sum without (cpu) (label_replace(node_load1, "instance", "all", "", ""))`:                  "60",
		`label_replace(node_load1 < 20, "instance", "wn2:9100", "", "") + node_load1`:               "60",
		`(sum by (job) (node_cpu) * on (job) group_left (instance) (node_load1 > 20)) - node_load1`: "450",
		// These do not lean on instance, or know of Lacuna's labels.
		`sum without (cpu) (node_cpu) * on (machine) node_load1`:         "250 50",
		`sum by (machine) (sum without (instance, cpu) (node_cpu))`:      "5 5",
		`sum by (site, job) (node_load1) / sum by (job) (node_load1)`:    "",
		`node_load1 or vector(0)`:                                        "0 10 50",
		`sum without (machine, instance, job) (node_load1) or vector(0)`: "0 60",
	})
}

func TestMachineGoesWithAnyLabelThatItWasNamedAfter(t *testing.T) {
	t.Parallel()
	a := startArchive(t)
	a.relayed(t, wire.Machine{Name: "wn1", Site: "ayr"}, map[string]string{"host": "wn1"}, nodeExporter(10, "x86_64"))
	a.relayed(t, wire.Machine{Name: "wn2", Site: "ayr"}, map[string]string{"host": "wn2"}, nodeExporter(50, "x86_64"))
	a.relayed(t, wire.Machine{Name: "wn1@troon", Site: "troon"}, map[string]string{"host": "wn1"}, nodeExporter(7, "x86_64"))
	a.expectValues(t, "", map[string]string{
		`sum without (host) (node_load1)`:                   "60 7",
		`sum without (host) (node_load1{site="troon"})`:     "7",
		`node_load1 unless ignoring (host) node_load1 > 20`: "7",
	})
}

func TestAMatcherMeansTheSeriesOwnLabelIfOnlyThatHasItsValue(t *testing.T) {
	t.Parallel()
	a := startTwoNodes(t)
	a.relayed(t, wire.Machine{Name: "far", Site: "bern"}, map[string]string{"job": "far", "site": "troon"}, nodeExporter(300, "riscv64"))
	a.expectValues(t, "", map[string]string{
		`sum(node_load1{job="node"} and on (instance) node_uname_info{machine!="aarch64"})`: "10",
		`count(node_uname_info{machine="aarch64"})`:                                         "1",
		`count(count_over_time(node_uname_info{machine=~"x86.*|riscv64"}[5m] offset 1m))`:   "2",
		`count(node_uname_info{machine!~".*64"})`:                                           "",
		`count(node_uname_info{machine!~"x86_64|"})`:                                        "2",
		`count(node_uname_info{machine="wn1"})`:                                             "1",
		`count(node_uname_info{machine!="sparc"})`:                                          "3",
		`sum(node_load1{site="troon"})`:                                                     "300",
		`sum(node_load1{site!="troon"})`:                                                    "60",
		`sum by (site) (node_load1{site="bern"})`:                                           "300",
		`count by (machine) (node_uname_info)`:                                              "refused: exported_machine",
		`node_load1 * on (instance) group_left (machine) node_uname_info`:                   "refused: exported_machine",
		`label_replace(node_uname_info, "arch", "$1", "machine", "(.*)")`:                   "refused: exported_machine",
		`count by (machine) (node_uname_info{exported_machine=~".*"})`:                      "1 1 1",
		`sum by (machine) (node_load1 * on (machine) group_left (release) node_uname_info)`: "10 300 50",
	})
	if _, body := a.post(t, "label/instance/values", `match[]=node_uname_info{machine="aarch64"}`); !strings.Contains(body, `["wn2:9100"]`) {
		t.Errorf("the instances of one architecture are %s", body)
	}
	readings := fmt.Sprintf(`metric=node_uname_info&match=machine!="aarch64"&from=%d&to=%d`, *minuteAt(0), *minuteAt(1))
	if _, body := a.post(t, "../../v1/readings", readings); strings.Contains(body, "aarch64") || !strings.Contains(body, "x86_64") {
		t.Errorf("the readings of the other architectures are %s", body)
	}
	answer, err := a.native.Query(t.Context(), wire.Query{
		Metric: "node_uname_info", Match: `machine!="aarch64"`, From: *minuteAt(1), To: *minuteAt(2), Across: "count",
	})
	if err != nil || answer.Series[0].Observed[0] != 2 {
		t.Errorf("a query gives %+v, %v; want a count of 2", answer, err)
	}
}

func TestNowGroupsByLacunasMachineAsAQueryDoes(t *testing.T) {
	t.Parallel()
	cluster := nodetest.Start(t, 3, func(cfg *node.Config) {
		behind := time.Since(time.UnixMilli(*minuteAt(9)))
		cfg.Now = func() time.Time { return time.Now().Add(-behind) }
	})
	a := &archive{url: cluster.URL(0), native: cluster.Client()}
	a.relayed(t, wire.Machine{Name: "wn1", Site: "ayr"}, nil, nodeExporter(10, "x86_64"))
	if _, body := a.post(t, "../../v1/now", "metric=node_uname_info&by=machine"); !strings.Contains(body, `{"machine":"wn1"}`) {
		t.Errorf("got %s", body)
	}
}

func TestAMatcherForAnOverruledValueOfAMachinesLabelIsRefused(t *testing.T) {
	t.Parallel()
	a := startArchive(t)
	a.relayed(t, wire.Machine{Name: "wn1", Site: "ayr", Labels: map[string]string{"cpu": "epyc"}}, nil, nodeExporter(10, "x86_64"))
	a.expectValues(t, "", map[string]string{
		`sum(node_cpu{cpu!="0"})`: "refused: exported_cpu", `sum(node_cpu{cpu="epyc"})`: "5", `sum without (cpu) (node_cpu)`: "5", `sum(node_cpu{cpu!="xeon"})`: "5",
	})
}

// No call has failed, so the two counters are equal in every scrape.
func TestRatesOfEqualCountersAreEqual(t *testing.T) {
	t.Parallel()
	a := startArchive(t)
	a.relayed(t, wire.Machine{Name: "head", Site: "ayr"}, nil, func(n int) []scrape.Sample {
		calls := float64(10_000 + 103*n + n*n%7)
		return []scrape.Sample{
			{Series: seriesOf("node_calls"), Value: calls}, {Series: seriesOf("node_good"), Value: calls},
			{Series: seriesOf("node_steady"), Value: float64(10_000 + 103*n)},
		}
	})
	const good, calls = "rate(node_good[7m])", "rate(node_calls[7m])"
	for _, line := range []string{"", "certain", "possible", "observed"} {
		a.expectValues(t, line, map[string]string{
			good + " / " + calls + " < 1": "", "100 * " + good + " / " + calls + " < 100": "", calls + " - " + good + " > 0": "",
			"sum(" + good + ") != sum(" + calls + ")": "", good + " / " + calls + " >= 1": "1", good + " < bool " + calls: "0",
			"floor(" + good + " / " + calls + ")": "1", "sgn(" + good + " - " + calls + ") != 0": "",
			"changes((" + good + " / " + calls + ")[5m:1m]) > 0": "", "resets((" + good + " / " + calls + ")[5m:1m])": "0",
			"changes(rate(node_steady[3m])[5m:1m])": "0", "changes(rate(node_calls[2m])[5m:1m]) > 0": "4",
		})
	}
	a.expectValues(t, "observed", map[string]string{"(" + good + " / " + calls + ") % 1": "0"})
}

func TestTimestampGivesTheTimeOfTheScrapeThatCounts(t *testing.T) {
	t.Parallel()
	a := startTwoNodes(t)
	a.declareAll(t, wire.Machine{Name: "m", Site: "ayr", Start: minuteAt(0), Streams: jobs(wire.Minute, 3*wire.Minute)})
	a.write(t, wire.Write{Runs: []wire.Run{{Machine: "m", Metric: "jobs", Seq: 1, Time: *minuteAt(7) + 5000, Values: []float64{1}}}})
	a.expectValues(t, "", map[string]string{
		`time() - timestamp(node_load1)`:                 "7 7",
		`time() - timestamp(node_load1 offset 2m)`:       "127 127",
		`time() - timestamp(sum(node_load1))`:            "0",
		`time() - timestamp(jobs offset 1m)`:             "62",
		`time() - timestamp(jobs)`:                       "0 62", // a later reading may be missing
		`count(timestamp(node_load1 > 20 or vector(1)))`: "2",
	})
}

func TestTheCatalogHasTheSeriesThatCountInARange(t *testing.T) {
	t.Parallel()
	a, between := startTwoNodes(t), *minuteAt(3)/1000+20
	if _, body := a.post(t, "series", fmt.Sprint("match[]=node_load1&start=", between, "&end=", between+10)); !strings.Contains(body, "wn1") {
		t.Errorf("a range between two scrapes has %s", body)
	}
	for metric, described := range map[string]bool{"node_load1": true, "node_never_seen": false} {
		if _, body := a.post(t, "metadata", "metric="+metric); strings.Contains(body, metric) != described {
			t.Errorf("the metadata of %s is %s", metric, body)
		}
	}
}

func TestAQuestionThatNeedsTheInstanceOfARelayedStreamIsRefused(t *testing.T) {
	t.Parallel()
	a := startTwoNodes(t)
	relayed := wire.Stream{Period: 10 * wire.Second, Interval: wire.Minute, Hold: wire.Minute, Summed: &wire.Summed{Complete: true}}
	summed := relayed
	summed.Summed = &wire.Summed{Labels: []string{"account"}}
	for _, name := range []string{"m", "n"} {
		a.declareAll(t, wire.Machine{Name: name, Site: "ayr", Start: minuteAt(8), Streams: map[string]wire.Stream{"cores": relayed, "jobs": summed}})
		a.write(t, wire.Write{Runs: []wire.Run{
			{Machine: name, Metric: "cores", Seq: 1, Time: *minuteAt(8), Values: []float64{8}},
			{Machine: name, Metric: "jobs", Seq: 1, Time: *minuteAt(8), Values: []float64{3}},
		}})
	}
	const refused = "refused: write machine in its place"
	a.expectValues(t, "", map[string]string{
		`sum by (instance) (cores)`: refused, `node_load1 / on (instance) cores`: refused, `sum(cores{instance!="m:9100"})`: refused,
		`sum by (instance) (cores offset 5m)`: "", `sum(cores{instance=~".*"})`: "16", `sum without (instance) (cores)`: "16", `count by (__name__) ({__name__=~"jobs|cores"})`: "2 2",
	})
}

func TestReadingsWarnOfAMatchThatIsMisspelt(t *testing.T) {
	t.Parallel()
	a := startArchive(t)
	a.declareAll(t, slurm("head", "ayr", "slurm"))
	a.scrapes(t, "head", "slurm", 1, accounts(t, "atlas=45", "cms=15"))
	for match, warns := range map[string]bool{`acount!="cms"`: true, `account="atlass"`: true, `account!="cms"`: false} {
		_, body := a.post(t, "../../v1/readings", fmt.Sprintf(`metric=jobs&match=%s&from=%d&to=%d`, match, *minuteAt(0), *minuteAt(1)))
		if strings.Contains(body, "spelling") != warns {
			t.Errorf("%s gives %s", match, body)
		}
	}
}

// The head node reports transfers to several sites, and the jobs on each machine.
func TestWhatCouldMeanASeriesOwnLabelIsRefusedAndWithoutDropsBoth(t *testing.T) {
	t.Parallel()
	a := startTwoNodes(t)
	a.relayed(t, wire.Machine{Name: "head", Site: "ayr"}, map[string]string{"instance": "head:9341"}, func(int) []scrape.Sample {
		return []scrape.Sample{
			{Series: seriesOf("node_sent", "site", "cern"), Value: 7}, {Series: seriesOf("node_sent", "site", "ral"), Value: 7},
			{Series: seriesOf("node_moved", "site", "cern"), Value: 5}, {Series: seriesOf("node_moved", "site", "ayr"), Value: 5},
			{Series: seriesOf("node_slots", "site", "cern"), Value: 1}, {Series: seriesOf("node_slots"), Value: 3},
			{Series: seriesOf("node_jobs", "machine", "wn1"), Value: 2}, {Series: seriesOf("node_jobs", "machine", "wn2"), Value: 3},
		}
	})
	a.relayed(t, wire.Machine{Name: "far", Site: "bern"}, map[string]string{"site": "bern"}, func(int) []scrape.Sample {
		return []scrape.Sample{{Series: seriesOf("node_got", "exported_site", "cern"), Value: 1}, {Series: seriesOf("node_got"), Value: 2}}
	})
	a.expectValues(t, "", map[string]string{
		`sum without (site) (node_sent)`:                           "14",
		`sum without (instance, machine) (node_uname_info)`:        "2",
		`sum without (instance) (node_uname_info)`:                 "1 1",
		`node_load1 * ignoring (machine, release) node_uname_info`: "10 50",
		`sum without (site) (node_got{machine="far"})`:             "1 2",
		`sum without (site) (node_sent{exported_site=~".*"})`:      "7 7",
		`sum(node_sent{site="ayr"})`:                               "14",
		`sum(node_moved{site="ayr"})`:                              "refused: exported_site",
		`sum(node_moved{site!="ayr"})`:                             "refused: exported_site",
		`sum by (site) (node_moved)`:                               "refused: exported_site",
		`sum(node_moved{site="ayr",exported_site=~".*"})`:          "10",
		`sum by (site) (node_slots{site="ayr"})`:                   "4",
		`node_jobs{machine="wn1"}`:                                 "refused: exported_machine",
		`node_jobs{machine="head"}`:                                "2 3",
		`node_sent{machine="wn1"}`:                                 "",
	})
}

func TestADoubtIsFoundInOneJobAmongManyTargets(t *testing.T) {
	t.Parallel()
	a := startArchive(t)
	machines := []wire.Machine{slurm("zeus", "ayr", "transfers")}
	for i := range 70 {
		machines = append(machines, slurm(fmt.Sprint("wn", i), "ayr", "slurm"))
	}
	a.declareAll(t, machines...)
	s, err := scrape.New(scrape.Sample{Series: seriesOf("slurm_moved", "site", "cern"), Value: 5})
	if err != nil {
		t.Fatal(err)
	}
	a.scrapes(t, "zeus", "transfers", 1, slices.Repeat([]scrape.Scrape{s}, 10)...)
	a.expectValues(t, "", map[string]string{`sum by (site) (slurm_moved)`: "refused: exported_site"})
}

// The head node reports the load of wn1, which has that metric too, and the load of its site's neighbour.
func TestAMatcherIsRefusedIfAnotherExporterReportsOnItsMachine(t *testing.T) {
	t.Parallel()
	a := startTwoNodes(t)
	a.relayed(t, wire.Machine{Name: "head", Site: "bern"}, map[string]string{"job": "batch"}, func(int) []scrape.Sample {
		return []scrape.Sample{
			{Series: seriesOf("node_load1", "machine", "wn1"), Value: 7}, {Series: seriesOf("node_cpu", "site", "ayr"), Value: 4},
		}
	})
	a.expectValues(t, "", map[string]string{
		`node_load1{machine="wn1"}`:                        "refused: exported_machine",
		`sum(node_load1{machine!="wn1"})`:                  "refused: exported_machine",
		`sum(node_cpu{site="ayr"})`:                        "refused: exported_site",
		`node_load1{machine="wn1",job="node"}`:             "10",
		`node_load1{machine="wn1",exported_machine=~".*"}`: "10",
		`node_load1{exported_machine="wn1"}`:               "7",
		`node_load1{machine="wn2"}`:                        "50",
		`sum(node_load1{site="ayr"})`:                      "60",
	})
}

// manyTargets declares 70 targets of one job from some days ago. The named machines store one series with a label in their first scrape.
func (a *archive) manyTargets(t *testing.T, days int, label string, values map[string]string) {
	t.Helper()
	var machines []wire.Machine
	start := minuteAt(-days * 24 * 60)
	for i := range 70 {
		m := slurm(fmt.Sprint("wn", i), "ayr", "slurm")
		m.Start = start
		machines = append(machines, m)
	}
	a.declareAll(t, machines...)
	for _, m := range machines {
		series := seriesOf("slurm_info")
		if value, has := values[m.Name]; has {
			series = seriesOf("slurm_info", label, value)
		}
		s, err := scrape.New(scrape.Sample{Series: series, Value: 1})
		if err != nil {
			t.Fatal(err)
		}
		a.write(t, wire.Write{Runs: []wire.Run{{Machine: m.Name, Metric: "target/slurm", Seq: 1, Time: *start, Scrapes: wire.Scrapes{s}}}})
	}
}

func TestAnOwnValueIsFoundLongBeforeTheEndOfAWideRange(t *testing.T) {
	t.Parallel()
	const days = 800
	a, architectures := startArchive(t), map[string]string{}
	for i := range 70 {
		architectures[fmt.Sprint("wn", i)] = "x86_64"
	}
	architectures["wn37"] = "aarch64"
	a.manyTargets(t, days, "machine", architectures)
	a.expectValues(t, "observed", map[string]string{fmt.Sprintf(`count(count_over_time(slurm_info{machine!="aarch64"}[%dd]))`, days+1): "69"})
}

// One of 70 targets of a job has a label of its own, in only the first scrape of 800 days.
func TestAnOwnLabelOfOneAmongManyTargetsIsFound(t *testing.T) {
	t.Parallel()
	const days = 800
	a := startArchive(t)
	a.manyTargets(t, days, "machine", map[string]string{"wn37": "wn1", "wn38": "aarch64", "wn39": "wn39"})
	count := func(selector string) string { return fmt.Sprintf("count(count_over_time(%s[%dd]))", selector, days+1) }
	const refused = "refused: exported_machine"
	a.expectValues(t, "observed", map[string]string{
		count(`slurm_info{machine="wn1"}`):                      refused,
		count(`slurm_info{machine!="wn1"}`):                     refused,
		count(`slurm_info{machine=~"wn3[89]"}`):                 refused,
		count(`{__name__=~"slurm_i.*",machine="wn1"}`):          refused,
		count(`slurm_info`) + " by (machine)":                   refused,
		count(`slurm_info{machine="aarch64"}`):                  "1",
		count(`slurm_info{machine!="aarch64"}`):                 "69",
		count(`slurm_info{machine="wn2"}`):                      "1",
		count(`slurm_info{machine="wn39"}`):                     "1",
		count(`slurm_info{machine="wn1",exported_machine=""}`):  "1",
		count(`slurm_info`) + " by (site)":                      "70",
		`count(count_over_time(slurm_info{machine="wn1"}[1d]))`: "",
	})
}
