package bench

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/e2e/e2etest"
	"github.com/lacuna-archive/lacuna/internal/cli"
	"github.com/lacuna-archive/lacuna/internal/lab/nodetest"
)

// expectOutput runs a command, which must succeed and print something that matches want.
// These tests check that the benchmarks work and find no wrong answer, never how fast.
func TestMain(m *testing.M) { e2etest.Main(m) }

var must = e2etest.Must

func TestBenchOnItsOwnCluster(t *testing.T) {
	t.Parallel()
	flags := " --nodes 3 --port 0 --machines 200 --days 2 --other-days 1 --data " + t.TempDir()
	e2etest.ExpectOutput(t, "bench --runs kill,unpaced --mix over --duration 2s --warmup 0s --rate 50"+flags,
		`(?s)kill of one node in 3.*to ready.* wrong=0 .*unpaced backlog: \d{6} readings.*checked \d+ answers: \d{3,} cells.*\np99 light=\S+ .*saved=.* wrong=0 score=\S+\n$`)
	const single = `.*one node killed.*all restarted.*checked 36 answers.*failed=0 wrong=0.*`
	e2etest.ExpectOutput(t, "bench single --each 2"+flags, `(?s)the over mix`+single+`the levels mix`+single)
	e2etest.ExpectOutput(t, "bench growth --count 50 --duration 1s --churn 5"+flags, `(?s)\nidle .*\neverything .*\nbacklog .*\nlight-in-churn .*checked 40 answers[^\n]*\n$`)
}

func TestSimAndBenchFromSeveralHosts(t *testing.T) {
	t.Parallel()
	url := " --url " + strings.Join(nodetest.Start(t, 3).URLs(), ",")
	for _, host := range []string{"1", "0"} {
		e2etest.ExpectOutput(t, "sim load --machines 200 --days 1 --to now-2h --hosts 2 --host "+host+url, `^saved \d{7} readings`)
	}
	for _, reduction := range []string{"", "--then p95", "--over avg"} {
		e2etest.ExpectOutput(t, "sim verify load --by site --step 17m "+reduction+url, `200 sources agree with the truth`)
	}

	dir, begin := t.TempDir(), time.Now().Add(8*time.Second).Format(time.RFC3339)
	roles := map[string]string{"askers": "--rate 50 --no-sources --mix levels", "even": "--rate 0 --hosts 2 --host 0", "odd": "--rate 0 --hosts 2 --host 1"}
	done, merge := make(chan struct{}), "bench merge"
	for name, role := range roles {
		record := filepath.Join(dir, name)
		merge += " " + record
		go func() {
			e2etest.ExpectOutput(t, "bench --duration 3s --warmup 0s --begin "+begin+" --record "+record+" "+role+url, ` wrong=0 `)
			done <- struct{}{}
		}()
	}
	for range roles {
		<-done
	}
	e2etest.ExpectOutput(t, merge, `(?s)\n50 questions a second of the levels mix.*\np99 light=.* saved=.* wrong=0 `)
}

func TestAFederationWithoutHoldsGetsThemWhenItIsLoadedAgain(t *testing.T) {
	t.Parallel()
	url := " --url " + strings.Join(nodetest.Start(t, 3).URLs(), ",")
	const load = "sim load --machines 20 --days 1 --metrics load"
	e2etest.ExpectOutput(t, load+" --no-holds"+url, `^saved`)
	e2etest.ExpectOutput(t, "sim verify load --over avg"+url, `20 sources agree with the truth`)
	var notes strings.Builder
	cli.Main(t.Context(), strings.Fields("sim verify load"+url), &cli.Console{Out: &notes, Err: &notes})
	if !strings.Contains(notes.String(), "has no holds") {
		t.Errorf("a level question without holds gave: %s", &notes)
	}
	e2etest.ExpectOutput(t, load+url, `^saved`)
	e2etest.ExpectOutput(t, "sim verify load"+url, `20 sources agree with the truth`)
}

// Peers that are not installed are left out; Lacuna through JSON is always there to agree with.
func TestPeersAgreeOnCompleteCells(t *testing.T) {
	t.Parallel()
	flags, peers := " --json --promql", 2
	for flag, program := range map[string]string{
		"--victoriametrics": "victoria-metrics", "--prometheus": "prometheus",
		"--clickhouse": "clickhouse-server", "--duckdb": "duckdb",
	} {
		if _, err := exec.LookPath(program); err != nil {
			t.Log(err)
			continue
		}
		flags, peers = flags+" "+flag+" "+program, peers+1
	}
	e2etest.ExpectOutput(t, "bench peers --port 0 --machines 5 --live-for 200ms --mix-for 200ms --metrics load"+flags,
		fmt.Sprintf(`(?s)questions/s( +\d\S*){%d}\n.*figures that agree +-( +\d{5}){%d}\n`, 1+peers, peers))
}

// The command fails if an answer differs from that of Prometheus's engine. The third site has an outage.
func TestPanelsOfExportersAreTrue(t *testing.T) {
	t.Parallel()
	command := "bench peers --port 0 --exporters --machines 3 --hours 2 --data " + t.TempDir() + " --only all.1h.fresh|rules|look-ups"
	want := `(?s)all 1h fresh.*rules.*look-ups.*figures that agree with the truth: \d{4}`
	e2etest.ExpectOutput(t, command, want)
	e2etest.ExpectOutput(t, command+" --held-out", want)
}

// Lacuna's answers are also checked against the simulator's truth.
func TestPeersAgreeOnSeries(t *testing.T) {
	t.Parallel()
	e2etest.ExpectOutput(t, "bench peers --port 0 --machines 2 --sites 1 --wide 5 --promql", `(?s)by account and site.*figures that agree +- +\d{5}`)
}
