package wire_test

import (
	"strings"
	"testing"

	"github.com/lacuna-archive/lacuna/wire"
)

func TestANameThatIsTooLongIsDecodedShortAndStillTooLong(t *testing.T) {
	longest := strings.Repeat("x", wire.MaxNameBytes)
	for name, want := range map[string]string{longest: longest, strings.Repeat(longest, 100): longest + "x"} {
		sent := wire.Write{Runs: []wire.Run{{Machine: name, Metric: name, Seq: 1, Time: 1, Values: []float64{1}}}}
		encoded, err := sent.AppendBinary(nil)
		if err != nil {
			t.Fatal(err)
		}
		got, err := new(wire.WriteDecoder).Decode(encoded)
		if err != nil {
			t.Fatal(err)
		}
		if run := got.Runs[0]; run.Machine != want || run.Metric != want {
			t.Errorf("names of %d bytes came as %d and %d", len(name), len(run.Machine), len(run.Metric))
		}
	}
}
