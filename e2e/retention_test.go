package e2e

import (
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"testing"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/base/waittest"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

func TestAMetricOfAStreamAndATargetIsKnownFromTheLaterHorizon(t *testing.T) {
	g := newGuarded(t)
	start := g.yesterday - 20*model.Day
	stream := client.Stream{Period: client.Minute, Hold: client.Minute}
	target := stream
	target.Target = &client.Target{Profile: slurmProfile(100)}
	g.declare(g.admin, true, client.Machine{Name: "head.ayr", Site: "ayr", Start: &start, Streams: map[string]client.Stream{slurm: target}})
	g.declare(g.admin, true, client.Machine{Name: "head.troon", Site: "troon", Start: &start, Streams: map[string]client.Stream{"slurm_jobs": stream}})
	must(t, g.admin.SetRetention(t.Context(), wire.RetentionChange{Retention: "3d", Target: new(slurm), Confirm: true}))
	waittest.Eventually(t, "the horizon to move", func() bool {
		cluster, err := g.admin.CurrentCluster(t.Context())
		return err == nil && cluster.HorizonOf(slurm) > start
	})
	// From now on, no midnight moves the horizon.
	must(t, g.admin.SetRetention(t.Context(), wire.RetentionChange{Retention: "forever", Target: new(slurm), Confirm: true}))
	cluster, err := g.admin.CurrentCluster(t.Context())
	must(t, err)
	horizon := cluster.HorizonOf(slurm)
	ask := func(match string, from int64) error {
		_, err := g.admin.Query(t.Context(), client.Query{Metric: "slurm_jobs", Match: match, Over: "max", From: from, To: g.yesterday})
		return err
	}
	if err := ask("", horizon-1); !client.HasCode(err, client.CodeExpired) || !strings.Contains(err.Error(), fmt.Sprint(horizon)) {
		t.Errorf("a question that reaches before %d gave %v", horizon, err)
	}
	must(t, ask("", horizon))
	must(t, ask(`{site="troon"}`, start))

	var dashboard struct {
		Warnings []string `json:"warnings"`
	}
	panel := url.Values{"query": {"max(max_over_time(slurm_jobs[1h]))"}, "step": {"1h"}}
	panel["start"], panel["end"] = []string{fmt.Sprint(start / 1000)}, []string{fmt.Sprint(g.yesterday / 1000)}
	must(t, g.admin.Call(t.Context(), http.MethodGet, "/api/v1/query_range", panel, nil, &dashboard))
	if !strings.Contains(fmt.Sprint(dashboard.Warnings), "the oldest kept day, are left out") {
		t.Errorf("a dashboard is told %q", dashboard.Warnings)
	}
}
