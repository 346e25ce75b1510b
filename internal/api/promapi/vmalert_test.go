package promapi_test

import (
	"encoding/json"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/wire"
)

const breachRules = `groups:
- name: jobs
  interval: 1s
  rules:
  - {alert: runs, expr: vector(1)}
  - {alert: once, expr: jobs > 50}
  - {alert: lasting, expr: jobs > 50, for: 12s}
`

// startVmalert returns a function that lists the alerts which have fired so far.
func startVmalert(t *testing.T, address string) (fired func() []string) {
	var mu sync.Mutex
	seen := map[string]bool{}
	notifier := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		var alerts []struct{ Labels map[string]string }
		_ = json.NewDecoder(r.Body).Decode(&alerts) // it is killed in the end
		mu.Lock()
		defer mu.Unlock()
		for _, alert := range alerts {
			seen[alert.Labels["alertname"]+" "+alert.Labels["machine"]] = true
		}
	}))
	t.Cleanup(notifier.Close)
	rules := filepath.Join(t.TempDir(), "rules.yml")
	if err := os.WriteFile(rules, []byte(breachRules), 0o600); err != nil {
		t.Fatal(err)
	}
	cmd := exec.CommandContext(t.Context(), "vmalert",
		"-datasource.url", address, "-rule", rules, "-notifier.url", notifier.URL, "-httpListenAddr", "127.0.0.1:0")
	if err := cmd.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = cmd.Wait() })
	return func() []string {
		mu.Lock()
		defer mu.Unlock()
		return slices.Sorted(maps.Keys(seen))
	}
}

// The readings of two breaches come late and in bursts, and those of a third never. Only the long one outlasts the rule's "for".
func TestVmalertMissesNoBreachAndFiresForNoFalseOne(t *testing.T) {
	t.Parallel()
	if _, err := exec.LookPath("vmalert"); err != nil {
		t.Skip(err)
	}
	a := startArchive(t)
	certain, possible := startVmalert(t, a.url+"/certain"), startVmalert(t, a.url+"/possible")
	deadline := time.Now().Add(3 * time.Minute)
	for (len(certain()) == 0 || len(possible()) == 0) && time.Now().Before(deadline) {
		time.Sleep(100 * time.Millisecond)
	}
	start := time.Now().Truncate(time.Second)
	breaches := map[string]int64{"calm": 0, "short": 8, "long": 1000, "silent": 1000}
	var machines []wire.Machine
	for name := range breaches {
		machines = append(machines, holding(name, 5*wire.Second, new(start.UnixMilli())))
	}
	a.declareAll(t, machines...)
	delete(breaches, "silent")
	wantCertain := []string{"lasting long", "once long", "once short", "runs "}
	wantPossible := append([]string{"lasting silent", "once silent"}, wantCertain...)
	lacks := func(got, want []string) bool {
		return slices.ContainsFunc(want, func(alert string) bool { return !slices.Contains(got, alert) })
	}
	for sent := int64(0); (lacks(certain(), wantCertain) || lacks(possible(), wantPossible)) && time.Now().Before(deadline); {
		time.Sleep(4 * time.Second)
		var w wire.Write
		for ; sent < int64(time.Since(start).Seconds()); sent++ {
			for name, length := range breaches {
				value := map[bool]float64{true: 90, false: 5}[sent < length]
				w.Runs = append(w.Runs, wire.Run{Machine: name, Metric: "jobs", Seq: sent + 1, Time: start.UnixMilli() + sent*1000, Values: []float64{value}})
			}
		}
		a.write(t, w)
	}
	if got := certain(); !slices.Equal(got, wantCertain) {
		t.Errorf("at /certain, %q have fired, want %q", got, wantCertain)
	}
	if got := possible(); lacks(got, wantPossible) {
		t.Errorf("at /possible, %q have fired, want at least %q", got, wantPossible)
	}
}
