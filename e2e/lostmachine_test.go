package e2e

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/e2e/e2etest"
	"github.com/lacuna-archive/lacuna/internal/lab/nodetest"
)

// Two machines began after the backup. One's producer is back before the restore, and one's after it.
func TestMachinesThatABackupLacksCountFromTheirStart(t *testing.T) {
	t.Parallel()
	lost, fresh := nodetest.Start(t, 3), nodetest.Start(t, 3)
	declare := func(cluster *nodetest.Cluster, name string, stream client.Stream) {
		t.Helper()
		stream.Period = 10 * client.Millisecond
		_, err := cluster.Client().Declare(t.Context(), client.Declaration{Machines: []client.Machine{
			{Name: name, Site: "ayr", Streams: map[string]client.Stream{"jobs": stream}},
		}})
		must(t, err)
	}
	declare(lost, "old", client.Stream{})
	file := filepath.Join(t.TempDir(), "backup")
	e2etest.ExpectOutput(t, "backup "+file+" --url "+lost.URL(0), ``)
	began := time.Now().UnixMilli()

	declare(fresh, "quick", client.Stream{Waiting: &began})
	e2etest.ExpectOutput(t, "restore --merge "+file+" --url "+fresh.URL(0), `Admitted the earlier readings of 1 machine`)
	declare(fresh, "slow", client.Stream{Start: &began})
	e2etest.ExpectOutput(t, "machines vouch --yes --url "+fresh.URL(0), `Vouched for`)
	a, err := fresh.Client().Query(t.Context(), client.Query{Metric: "jobs", Over: "avg", From: began, To: began + 1})
	if err != nil || len(a.Sources) < 2 || a.Sources[len(a.Sources)-2].Machine != "quick" {
		t.Errorf("got %+v, %v", a, err)
	}
}
