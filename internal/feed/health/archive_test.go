package health_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/lab/nodetest"
	"github.com/lacuna-archive/lacuna/model/scrape"
)

const begin, period, scrapes = 1_704_067_200_000 - 20*30_000, 30_000, 40

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// fill gives a site enough machines for its totals to serve. Some scrapes fail for load: at "marked" they say so, and at
// "absent" they are not there.
func fill(t *testing.T, archive *client.Client, site string) {
	for m := range 12 {
		name := fmt.Sprint(site, m)
		target := &client.Target{Profile: []client.Rule{{Pattern: "load.*|memory", Min: new(0.0), Max: new(100.0), MaxSeries: 2}}}
		must(archive.Declare(t.Context(), client.Declaration{Backdate: true, Machines: []client.Machine{{
			Name: name, Site: site, Start: new(int64(begin)), Streams: map[string]client.Stream{"target/node": {Period: period, Hold: period, Target: target}},
		}}}))
		var write client.Write
		for i := range scrapes {
			samples := []client.Sample{{Metric: "memory", Value: 4}, {Metric: "load1", Value: client.Float(i)}}
			if failed := m%4 == 0 && (i+m)%16 < 5 && i > 0; failed && site == "absent" {
				continue
			} else if failed {
				samples[1].Value = 0
				samples = append(samples, client.Sample{Metric: scrape.FailedMetric, Labels: map[string]string{"pattern": "load[0-9]+"}, Value: 1})
			}
			write.Runs = append(write.Runs, client.Run{
				Machine: name, Metric: "target/node", Epoch: begin, Seq: int64(i + 1),
				Times: []int64{begin + int64(i)*period}, Scrapes: client.Scrapes{must(client.NewScrape(samples...))},
			})
		}
		if err := must(archive.Write(t.Context(), &write)).Err(); err != nil {
			t.Fatal(err)
		}
	}
}

func TestAFailureIsAHoleForItsMetricsAndForNoOthers(t *testing.T) {
	t.Parallel()
	archive := nodetest.Start(t, 3).Client()
	fill(t, archive, "marked")
	fill(t, archive, "absent")
	const end = begin + scrapes*period
	for _, q := range []client.Query{
		{Step: period}, {Step: 7 * period}, {Then: "max", Step: 7 * period}, {Across: "min", Step: 2 * period}, {Then: "p50"},
		{Over: "avg", Step: 7 * period}, {Over: "max", Across: "max", Step: 3 * period}, {Over: "last", Step: 3 * period},
	} {
		ask := func(site, metric string) (*client.Answer, string) {
			q.Metric, q.Match, q.From, q.To = metric, `{site="`+site+`"}`, begin, end
			a := must(archive.Query(t.Context(), q))
			return a, fmt.Sprint(a.Missing, a.Series[0].Lower, a.Series[0].Upper)
		}
		_, got := ask("marked", "load1")
		_, want := ask("absent", "load1")
		if other, _ := ask("marked", "memory"); got != want || !other.Complete {
			t.Errorf("%+v gives\n%s, want\n%s, and the other metric lacks %d", q, got, want, other.Missing)
		}
	}
	evaluate := func(text, site string) *client.Evaluation {
		return must(archive.Evaluate(t.Context(), client.Expression{
			Expr: strings.ReplaceAll(text, "SITE", `site="`+site+`"`), From: begin + period, To: end - 1, Step: period,
		}))
	}
	for _, text := range []string{
		"sum(load1{SITE})", "count(load5{SITE})", "sum(rate(load1{SITE}[2m]))", "min(avg_over_time(load1{SITE}[3m]))", `sum({__name__=~"lo.+",SITE})`,
	} {
		got, want := evaluate(text, "marked").Series[0], evaluate(text, "absent").Series[0]
		if fmt.Sprint(got.Lower, got.Upper, got.Presence) != fmt.Sprint(want.Lower, want.Upper, want.Presence) {
			t.Errorf("%s gives\n%v, want\n%v", text, got, want)
		}
	}
	for _, text := range []string{"sum(memory{SITE})", `sum({__name__=~"mem.+",SITE})`} {
		if got := evaluate(text, "marked"); !got.Exact {
			t.Errorf("%s gives %v", text, got)
		}
	}
	for metric, want := range map[string]int64{"load1": 14, "memory": 0} {
		held := must(archive.Readings(t.Context(), client.Selection{Metric: metric, Match: client.MatchMachines("marked0"), From: begin, To: end}))
		if got := held.Sources[0].Missing; got != want {
			t.Errorf("the readings of %s lack %d", metric, got)
		}
	}
	shares := func(site, metric string) client.Shares {
		return must(archive.Availability(t.Context(), client.AvailabilityQuery{Metric: metric, Match: `{site="` + site + `"}`, From: begin, To: end})).Total
	}
	if got, want := shares("marked", "load1"), shares("absent", "load1"); got.Reporting != want.Reporting || got.Coverage != want.Coverage || got.Off != 0 {
		t.Errorf("the availability is %+v, and with gaps %+v", got, want)
	}
	for _, metric := range []string{"memory", "target/node"} {
		if got := shares("marked", metric); got.Reporting != 1 {
			t.Errorf("the availability of %s is %+v", metric, got)
		}
	}
	bad := must(client.NewScrape(client.Sample{Metric: scrape.FailedMetric, Labels: map[string]string{"pattern": "("}, Value: 1}))
	run := client.Run{Machine: "marked1", Metric: "target/node", Epoch: begin, Seq: scrapes + 1, Times: []int64{end}, Scrapes: client.Scrapes{bad}}
	if refused := must(archive.Write(t.Context(), &client.Write{Runs: []client.Run{run}})).Refused; len(refused) != 1 || refused[0].Code != client.CodeInvalid {
		t.Errorf("a pattern that is not valid gets %+v", refused)
	}
}
