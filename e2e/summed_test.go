package e2e

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/model"
)

// expectRefusal asks about jobs, and wants an answer if refusal is empty.
func (g *guarded) expectRefusal(token, refusal, path string, form ...any) {
	g.t.Helper()
	if strings.HasPrefix(path, "/v1") {
		form = append(form, "metric", "jobs", "from", g.yesterday, "to", g.yesterday+model.Day)
	} else {
		form = append(form, "time", g.yesterday/1000+7200)
	}
	status, text := g.ask(token, path, form...)
	if refusal == "" && status != http.StatusOK || refusal != "" && (status != http.StatusUnprocessableEntity || !strings.Contains(text, refusal)) {
		g.t.Errorf("%s %v: got %d %s, want %q", path, form, status, text, refusal)
	}
}

func TestQuestionsAboutWhatASumHasLostAreRefused(t *testing.T) {
	g := newGuarded(t)
	summed := func(s client.Summed) map[string]client.Stream { return map[string]client.Stream{"jobs": {Summed: &s}} }
	writer := g.with(g.token("write", "ayr"))
	g.declare(writer, false, client.Machine{Name: "n1.ayr", Streams: summed(client.Summed{Labels: []string{"job", "site"}})})
	g.declare(writer, false, client.Machine{Name: "n1.ayr", Streams: summed(client.Summed{Mixed: []string{"account"}})})
	labelled := jobsAt("n1.oban", "oban", hourly(0, 64))
	labelled.Start, labelled.Labels = &g.yesterday, map[string]string{"rack": "7", "model": "H100"}
	g.declare(g.admin, true, labelled)
	g.declare(g.admin, false, client.Machine{Name: "n1.oban", Streams: summed(client.Summed{Labels: []string{"rack"}, Mixed: []string{"model"}, Complete: true})})

	expect := g.expectRefusal
	admin := g.settings.Token
	for match, refusal := range map[string]string{
		`{account!="atlas"}`: "as=NEW", `{account="atlas"}`: "as=NEW", `{job="slurm"}`: "--pass-label job", `{model="H100"}`: "model",
		`{account=~".*"}`: "", `{account=~".*",job="slurm"}`: "--pass-label job", `{account=~".+"}`: "as=NEW",
		`{rack="7"}`: "", `{site="ayr"}`: "", `{site="troon",account!="atlas"}`: "", `{rack="7",account!="atlas"}`: "",
	} {
		for _, path := range []string{"/v1/query", "/v1/readings", "/v1/availability"} {
			expect(admin, refusal, path, "match", match)
		}
		expect(admin, refusal, "/api/v1/query", "query", "sum(jobs"+match+")")
		expect(admin, refusal, "/api/v1/query", "query", "jobs"+match+"[2h]")
	}
	for by, refusal := range map[string]string{"account": "account", "site,job": "job", "site,machine,rack": ""} {
		expect(admin, refusal, "/v1/query", "by", by)
		expect(admin, refusal, "/v1/query", "by", by, "step", "day")
		expect(admin, refusal, "/v1/availability", "by", by)
		expect(admin, refusal, "/api/v1/query", "query", "sum by ("+by+") (jobs)")
		expect(admin, refusal, "/api/v1/query", "query", "topk by ("+by+") (1, abs(jobs))")
	}
	for query, refusal := range map[string]string{
		"rate(jobs[2h])": "reset", "sum(increase(jobs[2h]))": "reset", "irate(jobs[2h])": "reset", "resets(sum(jobs)[2h:])": "reset",
		`rate(jobs{site="troon"}[2h])`: "", "delta(jobs[2h])": "", "sum without (account) (jobs)": "",
		"max without (account) (jobs)": "account", "count without (account) (jobs)": "account", "max without (job) (jobs)": "",
		"jobs / ignoring (account) group_left sum without (account) (jobs)":                   "account",
		"sum without (account) (jobs) / ignoring (account, job) sum without (account) (jobs)": "",
		"jobs / on (machine, account) jobs":                                                   "account",
		`label_replace(jobs, "team", "$1", "account", "(.*)")`:                                "account",
		`sum by (account) (label_replace(jobs, "account", "$1", "site", "(.*)"))`:             "",
	} {
		expect(admin, refusal, "/api/v1/query", "query", query)
	}
	reader := g.token("read", "troon") // learns nothing of other sites
	expect(reader, "", "/v1/query", "by", "account")
	expect(reader, "", "/api/v1/query", "query", "rate(jobs[2h])")

	g.declare(writer, false, client.Machine{Name: "n1.ayr", Term: 2, Labels: map[string]string{"rack": "1"}})
	listing, err := g.admin.Machines(t.Context(), client.MatchMachines("n1.ayr"))
	if must(t, err); listing.Machines[1].Streams["jobs"].Summed == nil {
		t.Errorf("the new term has %+v", listing.Machines[1].Streams)
	}
	for _, term := range []int{1, 2} {
		g.declare(g.admin, true, client.Machine{Name: "n1.ayr", Term: term, TakeBack: []string{"jobs"}, Streams: summed(client.Summed{})})
	}
	expect(admin, "", "/v1/query", "by", "account")
}

func TestLabelsThatNoListHasAreRefusedUntilItIsComplete(t *testing.T) {
	g := newGuarded(t)
	declare := func(name, site, metric string, summed *client.Summed, labels map[string]string) {
		stream := client.Stream{Period: 5000, Interval: 30_000, Hold: 45_000, Summed: summed}
		g.declare(g.admin, true, client.Machine{Name: name, Site: site, Start: &g.yesterday, Labels: labels, Streams: map[string]client.Stream{metric: stream}})
	}
	declare("untold", "oban", "jobs", nil, nil)
	declare("upgraded", "bute", "jobs", &client.Summed{Labels: []string{"*", "job"}}, nil)
	declare("listed", "wick", "jobs", &client.Summed{Labels: []string{"job"}}, nil)
	declare("racked", "skye", "jobs", &client.Summed{Labels: []string{"*"}}, map[string]string{"rack": "7"})
	declare("other", "skye", "load", nil, map[string]string{"account": "atlas", "queue": "long"})
	g.declare(g.admin, false, client.Machine{Name: "untold", Term: 2})
	expect := func(site, label, refusal string) {
		t.Helper()
		match := fmt.Sprintf(`{site=%q,%s!="x"}`, site, label)
		g.expectRefusal(g.settings.Token, refusal, "/v1/query", "match", match)
		g.expectRefusal(g.settings.Token, refusal, "/v1/query", "match", fmt.Sprintf("{site=%q}", site), "by", label)
		g.expectRefusal(g.settings.Token, refusal, "/api/v1/query", "query", "sum(jobs"+match+")")
		g.expectRefusal(g.settings.Token, refusal, "/api/v1/query", "query", fmt.Sprintf("sum by (%s) (jobs{site=%q})", label, site))
	}
	const mend = "lacuna machines summed --metric jobs --labels none --yes"
	for _, site := range []string{"oban", "bute", "wick"} {
		expect(site, "account", mend)
	}
	expect("bute", "rack", mend)
	for _, site := range []string{"oban", "wick", "skye"} {
		expect(site, "rack", "")
	}
	expect("ayr", "account", "")                                              // no relay can feed its streams
	g.expectRefusal(g.token("read", "oban"), mend, "/v1/query", "by", "rack") // learns nothing of other sites
	g.expectRefusal(g.settings.Token, "", "/api/v1/query", "query", `rate(jobs{site="oban"}[2h])`)

	declare("upgraded", "bute", "jobs", &client.Summed{Mixed: []string{"queue"}, Complete: true}, nil)
	expect("bute", "queue", "as=NEW")
	expect("bute", "job", "--pass-label job")
	expect("bute", "rack", "")
	expect("oban", "account", mend)
	for _, m := range []client.Machine{{Name: "untold", Term: 1}, {Name: "untold", Term: 2}, {Name: "listed"}} {
		m.Streams = map[string]client.Stream{"jobs": {Summed: &client.Summed{Complete: true}}}
		g.declare(g.admin, false, m)
	}
	declare("upgraded", "bute", "jobs", &client.Summed{Labels: []string{"*"}}, nil)
	for _, site := range []string{"oban", "bute", "wick"} {
		expect(site, "account", "")
	}
	g.expectRefusal(g.settings.Token, "", "/api/v1/query", "query", `rate(jobs{site="oban"}[2h])`)
}

func TestALabelThatChangesRefusesNoExpressionThatDoesNotNameIt(t *testing.T) {
	g := newGuarded(t)
	g.declare(g.admin, false, client.Machine{Name: "n1.ayr", Streams: map[string]client.Stream{"jobs": {Summed: &client.Summed{Labels: []string{"zone"}}}}})
	moved := jobsAt("n1.oban", "oban", hourly(0, 64))
	moved.Start = &g.yesterday
	g.declare(g.admin, true, moved)
	g.declare(g.admin, false, client.Machine{Name: moved.Name, Term: 2, Labels: map[string]string{"zone": "east"}})
	for query, refusal := range map[string]string{
		"jobs": "", "max_over_time(jobs[2h])": "", "count(jobs > 3)": "", "sum without (rack) (jobs)": "",
		"count by (zone) (jobs > 3)": "zone", `jobs{zone="east"}`: "zone", "jobs / on (machine, zone) jobs": "zone", "sum without (machine) (jobs)": "zone",
	} {
		g.expectRefusal(g.settings.Token, refusal, "/api/v1/query", "query", query)
	}
}

func TestOnlyASitesFirstSpoolIsRecorded(t *testing.T) {
	g := newGuarded(t)
	writer := g.with(g.token("write", "ayr"))
	for _, step := range []struct {
		spool client.SiteSpool
		code  string
	}{
		{client.SiteSpool{Site: "ayr", ID: "first"}, ""},
		{client.SiteSpool{Site: "ayr", ID: "second"}, client.CodeConflict},
		{client.SiteSpool{Site: "ayr", ID: "first"}, ""},
		{client.SiteSpool{Site: "troon", ID: "first"}, client.CodeForbidden},
		{client.SiteSpool{Site: "ayr"}, client.CodeInvalid},
	} {
		_, err := writer.Declare(t.Context(), client.Declaration{Machines: []client.Machine{}, Spool: &step.spool})
		if step.code == "" && err != nil || step.code != "" && !client.HasCode(err, step.code) {
			t.Errorf("%+v: got %v", step, err)
		}
	}
}
