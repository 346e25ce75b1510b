package agent

import (
	"context"
	"math"
	"os"
	"regexp"
	"slices"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/feed/feedtest"
)

func TestCommand(t *testing.T) {
	for _, command := range []string{
		"printf 'a\\nb\\n' | wc -l",
		"seq 2 > >(wc -l)",
		"seq 100000 >&2; printf 2",
		// This daemon keeps the output open until the agent closes it.
		"(while echo >&2; do sleep 0.1; done) & echo 2",
	} {
		if got, err := Command("jobs", command, nil).Read(t.Context()); got != 2 || err != nil {
			t.Errorf("%s: got %v, %v; want 2", command, got, err)
		}
	}
	for _, command := range []string{"no-such-program | wc -l", "echo 0; exit 1", "true", "echo 1 2", "echo NaN", "echo -1", "yes 0 | head -c 1000000"} {
		if got, err := Command("jobs", command, nil).Read(t.Context()); err == nil {
			t.Errorf("%s: got %v, want an error", command, got)
		}
	}
}

func TestCollectorsThatHangFail(t *testing.T) {
	calls := make(chan bool, 2)
	a := &Agent{Period: 200, Log: feedtest.Log(t), Collectors: []Collector{
		Command("slow", "sleep 600; echo 1", nil),
		{Metric: "stuck", Read: func(context.Context) (float64, error) { calls <- true; <-t.Context().Done(); return 1, nil }},
	}}
	for range 2 {
		if values := a.collect(t.Context()); slices.ContainsFunc(values, func(v float64) bool { return !math.IsNaN(v) }) {
			t.Errorf("got %v, want no values", values)
		}
	}
	if len(calls) > 1 {
		t.Error("a collector that was stuck was called again")
	}
}

// The manual's own lines run against a scontrol that fails, or tells of PrivateData.
func TestTheSlurmRecipesGiveNoZeroThatTheyCannotKnow(t *testing.T) {
	manual, err := os.ReadFile("../../../docs/reference/batch-systems.md")
	recipes := regexp.MustCompile(`--(?:running-jobs|queue-length) '([^']*squeue[^']*)'`).FindAllSubmatch(manual, -1)
	if err != nil || len(recipes) != 2 {
		t.Fatalf("found %d recipes, %v", len(recipes), err)
	}
	for scontrol, works := range map[string]bool{
		"return 1": false, "echo 'PrivateData = jobs'": false, "echo 'PrivateData = none'": true,
	} {
		for _, recipe := range recipes {
			stubs := "scontrol() { " + scontrol + "; }; squeue() { :; }; "
			if value, err := Command("jobs", stubs+string(recipe[1]), nil).Read(t.Context()); works != (err == nil) {
				t.Errorf("with %q, got %v, %v", scontrol, value, err)
			}
		}
	}
}
