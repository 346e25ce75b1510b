package peer

import (
	"math"
	"testing"
	"time"
)

func TestAnEchoTellsThePeersLoad(t *testing.T) {
	inMemory(t, func(t *testing.T, nw network) {
		a, b := nw.pair(t)
		time.Sleep(longestTurn)
		if got := a.Gauge().Load(b.Name()); got != 0 {
			t.Errorf("a node that has told no load has %v", got)
		}
		for said, want := range map[float64]float64{0: leastLoad, 0.03: 0.03, 0.7: 0.7, 1: 1, 50: loadOf(255)} {
			b.SayLoad(said)
			time.Sleep(longestTurn)
			got := a.Gauge().Load(b.Name())
			if math.Abs(got/want-1) > 0.025 || got != b.Gauge().Load(b.Name()) {
				t.Errorf("%v is heard as %v, and the node itself has %v", said, got, b.Gauge().Load(b.Name()))
			}
			if b.echoTo(0) != b.echoByte() {
				t.Errorf("an earlier program gets the echo %d", b.echoTo(0))
			}
		}
	})
}
