package e2e

import (
	"bytes"
	"fmt"
	"math"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/feed/backup"
	"github.com/lacuna-archive/lacuna/internal/lab/nodetest"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/model/scrape"
)

const slurm = "target/slurm"

func slurmAs(t client.Target) map[string]client.Stream {
	return map[string]client.Stream{slurm: {Period: client.Minute, Hold: client.Minute, Target: &t}}
}

func slurmProfile(totalMax float64) []client.Rule {
	return []client.Rule{{Pattern: "slurm_.*|jobs"}, {Metric: "slurm_jobs", Min: new(0.0), TotalMax: &totalMax}}
}

// newTargeted also has the machine head.ayr, with a target.
func newTargeted(t *testing.T) *guarded {
	g := newGuarded(t)
	streams := slurmAs(client.Target{Labels: map[string]string{"job": "slurm"}, Profile: slurmProfile(100)})
	g.declare(g.admin, true, client.Machine{Name: "head.ayr", Site: "ayr", Start: &g.yesterday, Streams: streams})
	return g
}

// accounts returns a scrape with a value for each of n accounts, which are numbered from first.
func (g *guarded) accounts(metric string, first, n int, value float64) scrape.Scrape {
	samples := make([]client.Sample, n)
	for i := range samples {
		samples[i] = client.Sample{Metric: metric, Labels: map[string]string{"account": fmt.Sprint(`"é"`, first+i)}, Value: client.Float(value)}
	}
	s, err := client.NewScrape(samples...)
	must(g.t, err)
	return s
}

func (g *guarded) scraped(minute int64, scrapes ...scrape.Scrape) client.Run {
	return client.Run{Machine: "head.ayr", Metric: slurm, Seq: minute + 1, Time: g.yesterday + minute*60_000, Scrapes: scrapes}
}

func (g *guarded) target(machine string) *client.Target {
	listing, err := g.admin.Machines(g.t.Context(), client.MatchMachines(machine))
	must(g.t, err)
	return listing.Machines[len(listing.Machines)-1].Streams[slurm].Target
}

func expectError(t *testing.T, err error, want string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), want) {
		t.Errorf("got %v, want %q", err, want)
	}
}

func TestATargetChangesOnlyByWideningOrInANewTerm(t *testing.T) {
	g := newTargeted(t)
	writer := g.with(g.token("write", "ayr"))
	for want, change := range map[string]client.Target{
		"already has labels": {Labels: map[string]string{}}, "only limits can widen": {Profile: slurmProfile(99)},
		"set aside": {Aside: true}, "quota would grow": {Quota: 30_000}, "leave a metric out": {LeftOut: []string{"slurm_jobs"}},
	} {
		_, err := writer.Declare(t.Context(), client.Declaration{Machines: []client.Machine{{Name: "head.ayr", Streams: slurmAs(change)}}})
		expectError(t, err, want)
	}
	g.declare(writer, false, client.Machine{Name: "head.ayr", Streams: slurmAs(client.Target{Profile: slurmProfile(120)})})

	must(t, g.write(writer, g.scraped(0, g.accounts("slurm_jobs", 0, 2, 60), g.accounts("slurm_jobs", 0, 2, math.Inf(1)))))
	if broken := g.target("head.ayr").Broken; broken != nil {
		t.Errorf("within its limits, it has broken %v", broken)
	}
	must(t, g.write(writer, g.scraped(2, g.accounts("slurm_jobs", 0, 2, 61))))
	if broken := fmt.Sprint(g.target("head.ayr").Broken); broken != "map[slurm_jobs:[total_max]]" {
		t.Errorf("it has broken %s", broken)
	}
	g.declare(writer, false, client.Machine{Name: "head.ayr", Term: 2, Streams: slurmAs(client.Target{Profile: slurmProfile(5)})})
	if got, want := g.target("head.ayr"), (&client.Target{Labels: map[string]string{"job": "slurm"}, Profile: slurmProfile(5)}); !reflect.DeepEqual(got, want) {
		t.Errorf("the new term has %+v", got)
	}
}

func TestAMetricNeverCountsAsBothAStreamAndSeries(t *testing.T) {
	g := newTargeted(t)
	g.declare(g.admin, false, client.Machine{Name: "n1.ayr", Streams: slurmAs(client.Target{Profile: slurmProfile(100)})})
	if got := fmt.Sprint(g.target("n1.ayr").LeftOut); got != "[jobs]" {
		t.Errorf("beside a stream, it leaves out %s", got)
	}
	later := client.Machine{Name: "head.ayr", Streams: map[string]client.Stream{"jobs": {Period: client.Minute}}}
	_, err := g.admin.Declare(t.Context(), client.Declaration{Machines: []client.Machine{later}})
	expectError(t, err, "would count jobs twice")
	later.Term = 2
	g.declare(g.admin, false, later)
	if got := fmt.Sprint(g.target("head.ayr").LeftOut); got != "[jobs]" {
		t.Errorf("in the new term, it leaves out %s", got)
	}
}

func TestScrapesThatATargetCannotTakeAreRefusedWhole(t *testing.T) {
	g := newTargeted(t)
	writer, one := g.with(g.token("write", "ayr")), g.accounts("slurm_jobs", 0, 1, 1)
	must(t, g.write(writer, g.scraped(0, one)))
	must(t, g.write(writer, g.scraped(0, one)))
	flood := g.scraped(1, g.accounts("slurm_job_info", 0, client.DefaultQuota+1, 1))
	for want, run := range map[string]client.Run{
		`does not allow the metric "load"`: g.scraped(1, one, g.accounts("load", 0, 1, 1)),
		"20001 are of slurm_job_info":      flood,
		"is a target":                      {Machine: "head.ayr", Metric: slurm, Seq: 2, Time: g.yesterday + 60_000, Values: []float64{1}},
		"is no target":                     {Machine: "n1.ayr", Metric: "jobs", Seq: 1, Time: g.yesterday, Scrapes: client.Scrapes{one}},
	} {
		expectError(t, g.write(writer, run), want)
	}
	unlimited, err := writer.Write(t.Context(), &client.Write{NoQuota: true, Runs: []client.Run{flood}})
	must(t, err)
	expectError(t, unlimited.Err(), "limit 20000")

	churn := g.scraped(2)
	for i := range 12 {
		churn.Scrapes = append(churn.Scrapes, g.accounts("slurm_job_info", i*client.DefaultQuota, client.DefaultQuota, 1))
	}
	expectError(t, g.write(writer, churn), "200000 series in a day, and most new ones are of slurm_job_info")
	g.declare(g.admin, true, client.Machine{Name: "head.ayr", Streams: slurmAs(client.Target{Quota: 30_000})})
	must(t, g.write(writer, flood))
}

func TestScrapesAreReadAndRestoredAsTheyWereWritten(t *testing.T) {
	g := newTargeted(t)
	producer := g.admin.NewProducer(client.ProducerConfig{Buffer: 2_000_000})
	source, err := producer.Resume(client.Counter{Machine: "head.ayr", Metric: slurm, Period: client.Minute})
	must(t, err)
	must(t, source.RecordScrape(time.UnixMilli(g.yesterday), client.Sample{Metric: "slurm_jobs", Value: 101}))
	must(t, source.RecordScrape(time.UnixMilli(g.yesterday+60_000)))
	must(t, source.Lose(time.UnixMilli(g.yesterday+120_000)))
	must(t, producer.Close(t.Context()))
	long, wide := g.scraped(10), g.accounts("slurm_share", 0, 2000, 0.25) // it takes several pages and frames
	for i := range 400 {
		if i%100 == 0 {
			wide = g.accounts("slurm_share", i, 2000, []float64{0.25, math.Inf(1), -1, math.Pi}[i/100])
		}
		long.Scrapes = append(long.Scrapes, wide)
	}
	must(t, g.write(g.admin, long))
	over, err := g.admin.Write(t.Context(), &client.Write{NoQuota: true, Runs: []client.Run{g.scraped(500, g.accounts("slurm_info", 0, client.DefaultQuota+1, 1))}})
	must(t, err)
	must(t, over.Err())

	var file bytes.Buffer
	_, err = backup.Write(t.Context(), g.admin, &file, func(_, _ int64) {})
	must(t, err)
	other := nodetest.Start(t, 3).Client()
	restored, err := backup.Restore(t.Context(), other, &file, func(_, _ int64) {})
	if err != nil || restored.Saved != restored.Held.Readings {
		t.Fatalf("restored %+v: %v", restored, err)
	}
	all := client.Selection{Metric: slurm, From: g.yesterday, To: g.yesterday + model.Day, Scrapes: true}
	want, err := g.admin.Readings(t.Context(), all)
	must(t, err)
	got, err := other.Readings(t.Context(), all)
	must(t, err)
	if runs := want.Sources[0].Runs; len(runs) != 3 || len(runs[0].Scrapes) != 2 || !reflect.DeepEqual(runs[1].Scrapes, long.Scrapes) {
		t.Fatalf("%d runs are read, and they are not those that were written", len(runs))
	}
	if !reflect.DeepEqual(got.Sources, want.Sources) {
		t.Errorf("the restored target has %+v, want %+v", got.Sources[0].Report, want.Sources[0].Report)
	}

	g.settings.JSON, all.To = true, g.yesterday+12*60_000
	inJSON := g.with(g.settings.Token)
	must(t, g.write(inJSON, g.scraped(3, g.accounts("slurm_jobs", 0, 2, math.Inf(-1)), scrape.Scrape{})))
	want, err = g.admin.Readings(t.Context(), all)
	must(t, err)
	got, err = inJSON.Readings(t.Context(), all)
	if must(t, err); got.Stored != 6 || !reflect.DeepEqual(got.Sources[0].Runs, want.Sources[0].Runs) {
		t.Errorf("in JSON there are %d scrapes, or other ones", got.Stored)
	}
}
