package promapi_test

import (
	"bufio"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	v1 "github.com/prometheus/client_golang/api/prometheus/v1"
)

func promtool(t *testing.T, args ...string) []byte {
	t.Helper()
	out, err := exec.CommandContext(t.Context(), "promtool", args...).CombinedOutput()
	if err != nil {
		t.Fatalf("promtool %v: %v\n%s", args, err, out)
	}
	return out
}

// startPrometheus runs the installed Prometheus on the same history, and returns its address.
func startPrometheus(t *testing.T, sources []*source) string {
	t.Helper()
	var samples strings.Builder
	for _, s := range sources {
		named := "load" + strings.ReplaceAll(s.labels().DropReserved(func(name string) bool { return name == "__name__" }).String(), ", ", ",")
		for i, ms := range s.times {
			// The importer rounds down, so the half keeps float seconds within their millisecond.
			fmt.Fprintf(&samples, "%s %v %d.%03d5\n", named, s.values[i], ms/1000, ms%1000)
		}
	}
	dir := t.TempDir()
	input, config, data := filepath.Join(dir, "samples"), filepath.Join(dir, "empty.yml"), filepath.Join(dir, "data")
	for name, content := range map[string]string{input: samples.String() + "# EOF\n", config: ""} {
		if err := os.WriteFile(name, []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	promtool(t, "tsdb", "create-blocks-from", "openmetrics", input, data)

	server := exec.CommandContext(t.Context(), "prometheus", "--config.file", config, "--storage.tsdb.path", data, "--web.listen-address", "127.0.0.1:0")
	log, err := server.StderrPipe()
	if err != nil {
		t.Fatal(err)
	}
	if err := server.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = server.Wait() }) // the test's context has killed it

	var address string
	var ready bool
	listening := regexp.MustCompile(`Listening on.* address=(127\S+)`)
	for lines := bufio.NewScanner(log); address == "" || !ready; {
		if !lines.Scan() {
			t.Fatal("Prometheus stopped before it was ready")
		}
		if m := listening.FindStringSubmatch(lines.Text()); m != nil {
			address = m[1]
		}
		ready = ready || strings.Contains(lines.Text(), "Server is ready")
	}
	go func() { _, _ = io.Copy(io.Discard, log) }()
	return "http://" + address
}

func TestInstalledPrometheusAgrees(t *testing.T) {
	t.Parallel()
	for _, program := range []string{"prometheus", "promtool"} {
		if _, err := exec.LookPath(program); err != nil {
			t.Skip(program, "is not on PATH")
		}
	}
	a := startArchive(t)
	a.fill(t)
	address := startPrometheus(t, a.sources)
	real := connect(t, address)

	// Prometheus 2 counts a reading on a window's left edge and Prometheus 3 does not, so these
	// times keep clear of readings. TestCompleteDataEqualsPrometheus covers the edges.
	r := v1.Range{Start: begin.Add(2500 * time.Millisecond), End: begin.Add(3 * time.Hour), Step: 7 * time.Minute}
	for _, expr := range expressions() {
		// With a lookback, a bare selector means what it does in Prometheus.
		got, _ := ask(t, a, expr, r, v1.WithLookbackDelta(5*time.Minute))
		want, _ := ask(t, real, expr, r)
		pointsOf(got).mustEqual(t, expr, pointsOf(want))
	}

	both := func(command string, args ...string) (ours, theirs []byte) {
		run := func(server string) []byte {
			return promtool(t, append([]string{"query", "-o", "json", command, server}, args...)...)
		}
		return run(a.url), run(address)
	}
	start, end := "--start="+r.Start.Format(time.RFC3339), "--end="+r.End.Format(time.RFC3339)
	for command, args := range map[string][]string{
		"instant": {"sum by (site) (count_over_time(load[1h]))", "--time=" + r.Start.Add(time.Hour).Format(time.RFC3339)},
		"range":   {"max by (site) (last_over_time(load[5m]))", start, end, "--step=7m"},
		"labels":  {"site", start, end},
		"series":  {`--match=load{site="bern"}`, start, end},
	} {
		if ours, theirs := both(command, args...); string(ours) != string(theirs) {
			t.Errorf("promtool query %s prints\n%s\nand for Prometheus\n%s", command, ours, theirs)
		}
	}
}
