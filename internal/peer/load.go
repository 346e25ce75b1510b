package peer

import "math"

// The one byte of a heartbeat's echo tells a node's load too, so that the others can even it out at no cost in messages.

const (
	// beatWantsLoad is the heartbeat of a program that reads an echo bit by bit. An earlier program sends zero, and ignores this.
	beatWantsLoad = 1
	// The seven bits above echoSound count the load in stepsEachDoubling from leastLoad. Zero tells none.
	leastLoad, stepsEachDoubling, mostLoadSteps = 1.0 / 128, 16, 127
)

// SayLoad sets how busy this node's echoes say that it is, where 1 is all its cores.
func (t *Transport) SayLoad(load float64) {
	steps := min(1+math.Round(stepsEachDoubling*math.Log2(max(load/leastLoad, 1))), mostLoadSteps)
	t.loadBits.Store(uint32(steps) << 1)
	t.gauge.Loaded(t.cfg.Name, loadOf(byte(steps)<<1))
}

// loadOf returns the load that an echo tells, or 0 if it tells none.
func loadOf(echo byte) float64 {
	steps := echo >> 1
	if steps == 0 {
		return 0
	}
	return leastLoad * math.Exp2(float64(steps-1)/stepsEachDoubling)
}

// echoTo returns this node's answer to a heartbeat.
func (t *Transport) echoTo(beat byte) byte {
	if beat != beatWantsLoad {
		return t.echoByte()
	}
	return t.echoByte() | byte(t.loadBits.Load())
}
