package cli

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/lab/nodetest"
	"github.com/lacuna-archive/lacuna/internal/node"
)

// A retirement races with writes to one of two streams. Either it wins and nothing lies beyond the
// end, or it is refused and both streams go on as if it had never been sent.
func TestRetirementThatLosesARaceLeavesNothingBehind(t *testing.T) {
	cluster := nodetest.Start(t, 3)
	operator, producer := cluster.Client(0), cluster.Client(1)
	for i := range 100 {
		name := fmt.Sprint("m", i)
		m := client.Machine{Name: name, Site: "ayr", Start: new(int64(newYear)), Streams: map[string]client.Stream{"busy": {Period: 1000}, "quiet": {Period: 1000}}}
		if _, err := operator.Declare(t.Context(), client.Declaration{Backdate: true, Machines: []client.Machine{m}}); err != nil {
			t.Fatal(err)
		}
		write := func(metric string, seq int64) bool {
			result, err := producer.Write(t.Context(), &client.Write{Runs: []client.Run{{Machine: name, Metric: metric, Seq: seq, Time: newYear + 1000*(seq-1), Values: []float64{1}}}})
			if err != nil {
				t.Fatal(err)
			}
			return result.Saved == 1
		}
		last := int64(i % 12) // the readings before the end vary when the first beyond it comes
		var refusal error
		var retiring sync.WaitGroup
		retiring.Go(func() {
			_, refusal = operator.Declare(t.Context(), client.Declaration{Machines: []client.Machine{{Name: name, End: new(newYear + 1000*last)}}})
		})
		for seq := range last {
			write("busy", seq+1)
		}
		busy := write("busy", last+1)
		retiring.Wait()
		if quiet := write("quiet", last+1); busy != quiet || busy != client.HasCode(refusal, client.CodeConflict) {
			t.Fatalf("%s: beyond the end, busy saved %v and quiet %v; the retirement got %v", name, busy, quiet, refusal)
		}
	}
}

func TestRetiringAMachineThatDiedBeforeTheOldestKeptDay(t *testing.T) {
	o := operator{t, nodetest.Start(t, 3, func(cfg *node.Config) { cfg.Retention = 48 * time.Hour })}
	o.run(0, twoMachines, "machines", "apply", "-", "--backdate")
	o.run(0, "", "machines", "retire", "--silent-for", "1d", "--at", "last", "--yes")
	o.expect(0, "machines silent --for 1d --format json", `{"sources":[]}`+"\n")
}
