package cli

import (
	"strings"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/client"
)

func TestSilentTargetsOfOneMachineAreToldApart(t *testing.T) {
	var out strings.Builder
	err := writeSilentSources(&out, &client.Availability{SilentFor: client.Hour, Silent: []client.SilentSource{
		{Machine: "head", Target: "target/node"}, {Machine: "head", Target: "target/slurm"},
	}}, time.UTC)
	for _, want := range []string{"2 sources silent", "head target/node", "head target/slurm"} {
		if err != nil || !strings.Contains(out.String(), want) {
			t.Errorf("got %q and %v, want %q in it", out.String(), err, want)
		}
	}
}
