package cli

import (
	"bytes"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/internal/api/auth"
	"github.com/lacuna-archive/lacuna/internal/base/waittest"
	"github.com/lacuna-archive/lacuna/internal/feed/backup"
	"github.com/lacuna-archive/lacuna/internal/lab/nodetest"
	"github.com/lacuna-archive/lacuna/internal/node"
)

func TestABackupTakesNoHorizonFromAnEmptyNode(t *testing.T) {
	t.Parallel()
	cluster := nodetest.Start(t, 3, func(cfg *node.Config) { cfg.Retention = 48 * time.Hour })
	cluster.Stop(2)
	cluster.Wipe(2)
	cluster.Isolate(2)
	cluster.Start(2)
	for range 8 { // a client begins at any of its nodes
		t.Run("", func(t *testing.T) {
			t.Parallel()
			var file bytes.Buffer
			if _, err := backup.Write(t.Context(), cluster.Client(0, 2), &file, func(_, _ int64) {}); err != nil {
				t.Fatal(err)
			}
			header, _, err := backup.Check(&file)
			if err != nil || header.Covered[0].From <= 0 || header.Archives[0] == "" {
				t.Errorf("got %+v, %v", header, err)
			}
		})
	}
}

func TestACutOffNodeDoesNotVouchForARemoval(t *testing.T) {
	t.Parallel()
	cluster := nodetest.Start(t, 3)
	cluster.Isolate(2)
	cluster.Join()
	waittest.Eventually(t, "n4 is a member", func() bool {
		members, _ := cluster.Client(0).Members(t.Context())
		return len(members) == 4
	})
	// It stands for a client that sends the change to one node, and then asks the other.
	proxy := httptest.NewServer(&httputil.ReverseProxy{Rewrite: func(r *httputil.ProxyRequest) {
		to := cluster.URL(0)
		if r.In.Method == http.MethodGet && r.In.URL.Path == "/v1/nodes" {
			to = cluster.URL(2)
		}
		r.Out.URL.Scheme, r.Out.URL.Host = "http", strings.TrimPrefix(to, "http://")
	}})
	defer proxy.Close()
	var said strings.Builder
	code := Main(t.Context(), []string{"node", "drain", "n4", "--url", proxy.URL}, &Console{Out: &said, Err: &said})
	if code != exitFailed || !strings.Contains(said.String(), "cannot be followed") {
		t.Errorf("it exited with %d: %s", code, &said)
	}
}

func TestStatusWithoutAQuorumTellsWhatEachNodeWaitsFor(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	if _, err := auth.Init(dir, nil); err != nil {
		t.Fatal(err)
	}
	credentials, err := auth.Load(dir)
	if err != nil {
		t.Fatal(err)
	}
	o := operator{t, nodetest.Start(t, 3, func(cfg *node.Config) { cfg.Credentials = credentials })}
	for i := range 3 {
		o.cluster.Stop(i)
	}
	o.cluster.Start(0)
	_, notes := o.run(exitFailed, "", "status",
		"--ca", filepath.Join(dir, auth.CAFile), "--token-file", filepath.Join(dir, auth.AdminTokenFile))
	for _, url := range o.cluster.URLs() {
		if !strings.Contains(notes, url+" is not ready: ") {
			t.Errorf("nothing is said of %s: %s", url, notes)
		}
	}
}
