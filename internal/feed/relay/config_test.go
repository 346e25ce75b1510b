package relay_test

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/google/renameio/v2"

	"github.com/lacuna-archive/lacuna/internal/base/waittest"
	"github.com/lacuna-archive/lacuna/internal/cli"
	"github.com/lacuna-archive/lacuna/internal/lab/nodetest"
)

func startExporter(t *testing.T) (url string) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/metrics" {
			http.NotFound(w, r)
			return
		}
		fmt.Fprint(w, "slurm_jobs{account=\"a\"} 1\nslurm_jobs{account=\"b\"} 2\nnode_load1 3\ngo_threads 4\n")
	}))
	t.Cleanup(server.Close)
	return server.URL
}

func TestADryRunListsWhatWouldBeStored(t *testing.T) {
	url, file := startExporter(t), filepath.Join(t.TempDir(), "relay.yml")
	common := "\ufeffsite: ayr\r\ninterval: 1h\r\nlabel: {rack: 007}\r\nscrape:\r\n  - slurm=" + url + "\r\n  - node=" + url + "/gone\r\n"
	for settings, want := range map[string][]string{
		"preset: [slurm, 'node_exporter{job=\"node\"}']": {
			"target/slurm 2 slurm_jobs", "target/node a hole", "target/node/up 1 up", "not selected: go_threads node_load1", "404 Not Found",
		},
		"series: {job=\"node\"}": {"line 7", "single quotes"},
		"serie: up":              {"unknown flag --serie"},
		"preset: nodes":          {"node_exporter and slurm"},
		"series: up\nseries: a":  {"already defined"},
	} {
		if err := os.WriteFile(file, []byte(common+settings), 0o600); err != nil {
			t.Fatal(err)
		}
		var out strings.Builder
		cli.Main(t.Context(), []string{"relay", "--config", file, "--dry-run", "--spool", t.TempDir()}, &cli.Console{Out: &out, Err: &out})
		for _, text := range want {
			if !strings.Contains(strings.Join(strings.Fields(out.String()), " "), text) {
				t.Errorf("%s: %q is not in\n%s", settings, text, &out)
			}
		}
	}
}

func TestAChangedFileIsReloadedUnlessItIsWrong(t *testing.T) {
	t.Parallel()
	cluster, url, dir := nodetest.Start(t, 3), startExporter(t), t.TempDir()
	file := filepath.Join(dir, "relay.yml")
	write := func(settings string) {
		if err := renameio.WriteFile(file, []byte("site: ayr\ninterval: 1s\nscrape: slurm="+url+"\n"+settings), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	archive := cluster.Client()
	awaitProfile := func(metric string) {
		waittest.Eventually(t, "a profile with "+metric, func() bool {
			listing, err := archive.Machines(t.Context(), "")
			n := len(listing.Machines)
			return err == nil && n > 0 && listing.Machines[n-1].Streams["target/slurm"].Target.Profile[0].Metric == metric
		})
	}
	log, err := os.Create(filepath.Join(dir, "log"))
	if err != nil {
		t.Fatal(err)
	}
	defer log.Close()
	write("series: slurm_jobs")
	ctx, stop := context.WithCancel(t.Context())
	done := make(chan int)
	go func() {
		done <- cli.Main(ctx, []string{"relay", "--config=" + file, "--url", cluster.URL(0), "--spool", filepath.Join(dir, "spool"), "--listen", "127.0.0.1:0"},
			&cli.Console{Out: log, Err: log})
	}()
	defer func() {
		stop()
		if code := <-done; code != 0 || t.Failed() {
			text, _ := os.ReadFile(log.Name())
			t.Errorf("the relay ended with %d:\n%s", code, text)
		}
	}()
	awaitProfile("slurm_jobs")
	for settings, complaint := range map[string]string{"series: sum(a)": "give NAME", "series: a\nspool-size: lots": "give a size"} {
		write(settings)
		waittest.Eventually(t, complaint, func() bool { text, _ := os.ReadFile(log.Name()); return strings.Contains(string(text), complaint) })
	}
	write("series: node_load1")
	awaitProfile("node_load1")
}
