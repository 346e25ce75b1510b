package movein_test

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/base/waittest"
	"github.com/lacuna-archive/lacuna/internal/cli"
	"github.com/lacuna-archive/lacuna/internal/feed/feedtest"
	"github.com/lacuna-archive/lacuna/internal/lab/nodetest"
	"github.com/lacuna-archive/lacuna/internal/lab/ports"
)

// Both are told not to look back, or they would count a target twice after its labels have changed over a restart.

func TestRealPrometheus(t *testing.T) {
	testReal(t, "prometheus --config.file=config.yml --storage.tsdb.path=data --web.listen-address=ADDRESS --log.level=error --query.lookback-delta=2ms")
}

func TestRealVictoriaMetrics(t *testing.T) {
	testReal(t, "victoria-metrics -promscrape.config=config.yml -storageDataPath=data -httpListenAddr=ADDRESS -loggerLevel=ERROR "+
		"-search.latencyOffset=1s -search.disableCache -search.maxStalenessInterval=2ms -memory.allowedBytes=200MB")
}

func lacuna(ctx context.Context, args ...string) (output string, status int) {
	var out strings.Builder
	status = cli.Main(ctx, args, &cli.Console{Out: &out, Err: &out})
	return out.String(), status
}

func write(t *testing.T, path, text string) string {
	t.Helper()
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func freeAddress(t *testing.T) string {
	t.Helper()
	reserved, err := ports.Reserve(1)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { reserved.Close() })
	return reserved.Address(0)
}

// ask returns the points of an expression by time, or none if the old archive does not answer.
func ask(address, expr string, at int64) map[int64]float64 {
	when := fmt.Sprintf("%d.%03d2", at/1000, at%1000) // VictoriaMetrics rounds its float down
	reply, err := http.Get("http://" + address + "/api/v1/query?" + url.Values{"query": {expr}, "step": {"2ms"}, "time": {when}}.Encode())
	if err != nil {
		return nil
	}
	defer reply.Body.Close()
	var answer struct {
		Data struct {
			Result []struct {
				Value  []any   `json:"value"`
				Values [][]any `json:"values"`
			} `json:"result"`
		} `json:"data"`
	}
	_ = json.UnmarshalRead(reply.Body, &answer) // it then has no points
	points := map[int64]float64{}
	for _, series := range answer.Data.Result {
		for _, point := range append(series.Values, series.Value) {
			if len(point) == 2 && point[1] != "NaN" {
				points[int64(math.Round(1000*point[0].(float64)))], _ = strconv.ParseFloat(point[1].(string), 64)
			}
		}
	}
	return points
}

// testReal has a real program scrape an exporter that dies for a while. The program is then stopped, and comes back with other labels.
func testReal(t *testing.T, command string) {
	if _, err := exec.LookPath(strings.Fields(command)[0]); err != nil {
		t.Skip(err)
	}
	t.Parallel()
	const interval = 300 * time.Millisecond
	cluster, dir, address := nodetest.Start(t, 3), t.TempDir(), freeAddress(t)
	var scrapes atomic.Int64
	exporter := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		n := scrapes.Add(1)
		if 6 <= n && n <= 8 {
			w.WriteHeader(http.StatusBadGateway)
			return
		}
		w.Header().Set("Content-Type", "text/plain; version=0.0.4")
		fmt.Fprintf(w, "number %d\nunwanted 1\njobs{account=\"all\"} %[1]d.25\njobs{account=\"%d\"} 100\n", n, n/3)
	}))
	defer exporter.Close()
	numbers := func() map[int64]float64 {
		time.Sleep(interval / 3) // to leave it time for scraping
		return ask(address, "number[1h]", time.Now().UnixMilli())
	}
	run := func(rack string) *exec.Cmd {
		write(t, filepath.Join(dir, "config.yml"), fmt.Sprintf("global: {scrape_interval: %v, scrape_timeout: %[1]v, external_labels: {cluster: c}}\n"+
			"scrape_configs: [{job_name: test, static_configs: [{targets: [%q], labels: {rack: %q}}]}]", interval, exporter.Listener.Addr(), rack))
		args := strings.Fields(strings.ReplaceAll(command, "ADDRESS", address))
		program := exec.Command(args[0], args[1:]...)
		program.Dir, program.Stderr = dir, t.Output()
		before := float64(max(scrapes.Load(), 8))
		if err := program.Start(); err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { feedtest.Kill(program) })
		waittest.Eventually(t, "scrapes", func() bool {
			return len(slices.DeleteFunc(slices.Collect(maps.Values(numbers())), func(n float64) bool { return n <= before })) >= 6
		})
		return program
	}
	first := run("x")
	if err := errors.Join(first.Process.Signal(os.Interrupt), first.Wait()); err != nil {
		t.Fatal(err)
	}
	time.Sleep(2 * interval)
	stopped := time.Now().UnixMilli()
	time.Sleep(interval)
	run("y")

	taken := numbers()
	times := slices.Sorted(maps.Keys(taken))
	end := times[len(times)-1] + 1
	waittest.Eventually(t, "later scrapes", func() bool { return len(numbers()) >= len(taken)+5 })
	for _, at := range times { // VictoriaMetrics finds a new series only some seconds after its first sample
		waittest.Eventually(t, "each series of a scrape", func() bool {
			return slices.Equal(slices.Collect(maps.Values(ask(address, "count(jobs)", at))), []float64{2})
		})
	}
	args := []string{"copy", "http://" + address, "--to", fmt.Sprint(end), "--thinned", "--url", cluster.URL(0), "--config", write(t, filepath.Join(dir, "relay.yml"),
		fmt.Sprintf("url: overruled\nsite: ayr\ninterval: %v\nallow-user: nobody-here\nseries: ['jobs,min=0', up]\nmetric: [number, 'sum(jobs),as=running']", interval))}
	for _, want := range []string{"scrapes had failed", " 0  scrapes copied"} {
		if output, status := lacuna(t.Context(), args...); status != 0 || !strings.Contains(output, want) || strings.Contains(output, "100.00%") {
			t.Fatalf("status %d, and no %q in:\n%s", status, want, output)
		}
	}

	archive := cluster.Client()
	evaluate := func(expr string, at int64) *client.Evaluation {
		t.Helper()
		got, err := archive.Evaluate(t.Context(), client.Expression{Expr: expr, Time: at})
		if err != nil {
			t.Fatalf("%s: %v", expr, err)
		}
		return got
	}
	ups, compared := ask(address, "up[1h]", time.Now().UnixMilli()), 0
	for _, at := range times {
		isCrowded := slices.ContainsFunc(slices.Collect(maps.Keys(ups)), func(other int64) bool { // on a busy machine
			distance := time.Duration(other-at).Abs() * time.Millisecond
			return other != at && (distance < interval/2 || ups[other] == 0 && distance < 2*interval)
		})
		for ours, theirs := range map[string]string{
			"sum(jobs)": "", `count(jobs{job="test"})`: "", `sum(jobs{rack="y"}) or vector(0)`: "", "sum(up)": "", "max(number)": "",
			"sum(running)": "sum(jobs)", `max(running_parts{cluster="c"})`: "max(jobs)",
		} {
			got, want := evaluate(ours, at), slices.Collect(maps.Values(ask(address, cmp.Or(theirs, ours), at)))
			if !got.Exact && isCrowded {
				continue
			}
			compared++
			if !got.Exact || len(got.Series) != 1 || !slices.Equal(got.Series[0].Value, want) {
				t.Errorf("%s at scrape %v: got %+v, want %v", ours, taken[at], got, want)
			}
		}
	}
	t.Log(compared, "figures agree")
	holes := []int64{stopped}
	for at, up := range ups {
		if up == 0 && at < end {
			holes = append(holes, at)
		}
	}
	for _, at := range holes {
		for _, expr := range []string{"sum(jobs)", "sum(running)", "max(number)"} {
			if got := evaluate(expr, at); got.Exact || len(holes) < 2 {
				t.Errorf("%s at %d, among the holes %v: got %+v", expr, at, holes, got)
			}
		}
	}
}

func TestABadSourceIsExplained(t *testing.T) {
	t.Parallel()
	pages := http.NewServeMux()
	pages.Handle("/moved/", http.RedirectHandler("/login?secret=1", http.StatusFound))
	pages.HandleFunc("/login", func(http.ResponseWriter, *http.Request) { t.Error("a redirect was followed") })
	pages.HandleFunc("/grafana/", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, "<html>") })
	pages.HandleFunc("/locked/", func(w http.ResponseWriter, r *http.Request) {
		switch user, password, _ := r.BasicAuth(); {
		case user+password != "mesesame" && r.Header.Get("Authorization") != "Bearer sesame":
			w.WriteHeader(http.StatusUnauthorized)
		case strings.HasSuffix(r.URL.Path, "values"):
			fmt.Fprint(w, `{"status":"success","data":[]}`)
		default:
			fmt.Fprint(w, `{"metric":{"__name__":"up"},"values":[1,1],"timestamps":[17`)
		}
	})
	server, secure := httptest.NewServer(pages), httptest.NewTLSServer(pages)
	defer server.Close()
	defer secure.Close()
	secret := " --source-secret-file " + write(t, filepath.Join(t.TempDir(), "secret"), "sesame\n")
	for args, want := range map[string]string{
		server.Listener.Addr().String():                   "like http://",
		"http://me:sesame@" + freeAddress(t):              "cannot be reached",
		secure.URL:                                        "--source-ca",
		server.URL + "/graph":                             "up to where /api/v1",
		server.URL + "/grafana":                           "up to where /api/v1",
		server.URL + "/moved":                             `redirects to "/login"`,
		server.URL + "/locked":                            "--source-secret-file",
		server.URL + "/locked" + secret:                   "broke off",
		server.URL + "/locked --source-user me" + secret:  "broke off",
		server.URL + "/locked --source-user you" + secret: "wants other credentials",
	} {
		output, status := lacuna(t.Context(), strings.Fields("copy --site ayr --interval 30s --preset slurm --url "+server.URL+" "+args)...)
		if status == 0 || !strings.Contains(output, want) || strings.Contains(output, "sesame") {
			t.Errorf("%s: status %d, and no %q in %s", args, status, want, output)
		}
	}
}
