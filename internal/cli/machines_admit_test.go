package cli

import (
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/lab/nodetest"
)

func TestReadingsThatWaitBeforeAPlannedTermAreAdmittedFromTheirTime(t *testing.T) {
	t.Parallel()
	cluster := nodetest.Start(t, 3)
	f := farm{operator{t, cluster}, cluster.Client()}
	f.declare(hourly("planned", client.Hour, "jobs"))
	f.do(0, "machines change planned --site bude --since %d --yes", time.Now().AddDate(0, 1, 0).UnixMilli())
	f.declare(client.Machine{Name: "planned", Streams: map[string]client.Stream{"load": {Period: client.Hour, Start: new(hourOf(2))}}})
	f.declare(client.Machine{Name: "planned", Streams: map[string]client.Stream{"load": {Waiting: new(hourOf(2))}}})
	if admitted, err := admitLost(t.Context(), f.archive); admitted != 0 || err != nil {
		t.Errorf("a restore admits %d machines: %v", admitted, err)
	}
	f.says(0, clock(hourOf(2)), "machines admit --yes")
}
