package e2e

import (
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"testing"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

func TestAWriteTokenAddsToYesterdayAsANamedCorrectionThatAVoidUndoes(t *testing.T) {
	g := newGuarded(t)
	writer, noon := g.with(g.token("write", "ayr")), g.yesterday+12*model.Hour
	ask := func(site string, want float64) client.Correction {
		t.Helper()
		a, err := g.admin.Query(t.Context(), client.Query{Metric: "jobs", Match: fmt.Sprintf("{site=%q}", site), From: noon, To: noon + model.Hour})
		must(t, err)
		if !a.Complete || a.Series[0].Observed[0] != want {
			t.Fatalf("%s has %+v, want a complete %v", site, a, want)
		}
		return a.Corrections[len(a.Corrections)-1]
	}
	before, elsewhere := ask("ayr", 8), ask("troon", 8)
	late := jobsAt("n2.ayr", "ayr", hourly(0, 64))
	late.Start = &noon
	g.declare(writer, true, late)
	must(t, g.write(writer, client.Run{Machine: late.Name, Metric: "jobs", Seq: 1, Time: noon, Values: []float64{40}}))

	named := ask("ayr", 48)
	if named.Kind != wire.Late || named.ID == before.ID || named.Machines != 2 || ask("troon", 8) != elsewhere {
		t.Errorf("the answer names %+v, and has named %+v", named, before)
	}
	list, err := g.admin.Corrections(t.Context(), "", named.ID)
	if must(t, err); len(list.Corrections) != 1 || list.Corrections[0].Machine != late.Name || list.Corrections[0].Token != "writeayr" {
		t.Errorf("the list has %+v", list.Corrections)
	}
	for _, root := range []string{"", "/certain", "/possible"} {
		var reply struct {
			Infos []string `json:"infos"`
		}
		question := url.Values{"query": {`sum(jobs) > 0`}, "time": {fmt.Sprint(noon/1000 + 60)}}
		must(t, g.admin.Call(t.Context(), http.MethodGet, root+"/api/v1/query", question, nil, &reply))
		if !strings.Contains(strings.Join(reply.Infos, "\n"), named.ID) {
			t.Errorf("PromQL at %q has the infos %q", root, reply.Infos)
		}
	}
	_, err = g.admin.Void(t.Context(), client.Void{Match: client.MatchMachines(late.Name), Reason: "made up"})
	must(t, err)
	ask("ayr", 8)

	if err := writer.SetBackdating(t.Context(), 30*client.Day); !client.HasCode(err, client.CodeForbidden) {
		t.Errorf("a write token that changes its span gets %v", err)
	}
	must(t, g.admin.SetBackdating(t.Context(), client.Hour))
	late.Name = "n3.ayr"
	if _, err := writer.Declare(t.Context(), client.Declaration{Backdate: true, Machines: []client.Machine{late}}); !client.HasCode(err, client.CodeForbidden) {
		t.Errorf("beyond a shorter span, a write token gets %v", err)
	}
	late.Start = new(g.yesterday + 5*model.Day)
	if _, err := writer.Declare(t.Context(), client.Declaration{Backdate: true, Machines: []client.Machine{late}}); !client.HasCode(err, client.CodeForbidden) {
		t.Errorf("days ahead, a write token gets %v", err)
	}
}
