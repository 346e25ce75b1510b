package exporters

import (
	"math"

	"github.com/lacuna-archive/lacuna/model/scrape"
)

// kind is how a series behaves.
type kind uint8

const (
	fixed     kind = iota // stays at base
	counter               // rises by about base times the machine's activity
	rare                  // a counter that rises by one with the probability base
	walk                  // drifts around base, by about the share spread of it
	passing               // a walk that is absent while it is 0
	noise                 // scatters around base, without memory
	working               // base, plus spread on a fully busy machine
	load                  // a load average that forgets the share spread at each scrape
	core                  // the hundredths of a second that core number base spends in mode number spread
	clock                 // the time, with all digits
	bootTime              // the time of the last boot
	bucket                // counts the requests that took up to base seconds
	latencies             // adds up those requests' durations
	up                    // 1 if the scrape was taken, and 0 if it failed
)

// The modes of a core, as a shape's spread numbers them.
const (
	modeUser = iota
	modeSystem
	modeIdle
	modeIOWait
	modeSoftIRQ
)

// shape describes a series. Its state is a whole number, which is multiplied by times and divided by over.
type shape struct {
	metric       string
	labels       []scrape.Label
	kind         kind
	base, spread float64
	times, over  float64
}

// player gives the values of one series, scrape after scrape.
type player struct {
	*shape
	random      uint64
	size, state float64 // size is the shape's base, as it differs between machines
}

// play begins series number i of a target.
func (t *Target) play(i int) player {
	p := player{shape: &t.shapes[i], random: t.seed + uint64(i)*0xd1342543de82ef95}
	uptime := float64(t.moments[0].at-t.moments[0].bootedAt) / Interval
	p.size = p.base * (0.5 + p.uniform()/2)
	switch p.kind {
	case counter:
		p.state = math.Round(p.size * uptime / 2)
	case core:
		p.state = math.Round([]float64{2000, 50, 900, 5, 2, 0, 0, 0}[int(p.spread)] * uptime * (0.9 + p.uniform()/5))
	case walk, passing:
		p.state = math.Round(p.size)
	default:
	}
	return p
}

// bits is SplitMix64.
func (p *player) bits() uint64 {
	p.random += 0x9e3779b97f4a7c15
	z := (p.random ^ p.random>>30) * 0xbf58476d1ce4e5b9
	z = (z ^ z>>27) * 0x94d049bb133111eb
	return z ^ z>>31
}

func (p *player) uniform() float64 { return float64(p.bits()>>11) / (1 << 53) }

// normal is the sum of four uniform numbers, scaled to a mean of 0 and a deviation of 1.
func (p *player) normal() float64 {
	u := p.bits()
	return (float64(u&0xffff+u>>16&0xffff+u>>32&0xffff+u>>48) - 131070) / 37837
}

// next returns the value at the next moment, or NaN if the series is absent then.
func (p *player) next(m *moment) float64 {
	if m.reboots && (p.kind == counter || p.kind == rare || p.kind == core || p.kind == bucket || p.kind == latencies) {
		p.state = 0
	}
	switch p.kind {
	case fixed:
		return p.base
	case up:
		if m.fate == taken {
			return 1
		}
		return 0
	case clock:
		return float64(m.at*1e6+2e6+int64(p.bits()%5e6)) / 1e9
	case bootTime:
		return float64(m.bootedAt / 1000)
	case counter:
		p.state += math.Floor(p.size*m.activity*(1+p.normal()/10) + 0.5)
	case rare:
		p.state += math.Floor(p.uniform() + p.base)
	case walk, passing:
		p.state = max(0, math.Round(p.state+p.normal()*max(p.spread*p.size, 0.6)+(p.size-p.state)*0.002))
		if p.kind == passing && p.state == 0 {
			return math.NaN()
		}
	case noise:
		p.state = math.Round(p.size * (1 + p.normal()/4))
	case working:
		p.state = math.Round(p.base + p.spread*m.busy*(1+p.normal()/40))
	case load:
		p.state = math.Round(p.state + (100*cores*m.busy*(1+p.normal()/20)+10-p.state)*p.spread)
	case core:
		p.state += p.ticks(p.base < m.busy*cores)
	case bucket:
		requests, mean := m.requests()
		p.state += math.Round(requests * (1 - 1/(1+p.base/mean*(1+p.base/mean))))
	case latencies:
		requests, mean := m.requests()
		p.state += requests * mean
	}
	return p.state * p.times / p.over
}

// requests returns how many requests a machine's storage served since the last scrape, and their typical duration.
func (m *moment) requests() (n, seconds float64) {
	return math.Round(200 * m.activity), 0.002 + 0.01*m.activity
}

// ticks returns what a core adds to the counter of one mode in an interval.
func (p *player) ticks(hasJob bool) float64 {
	u := p.bits()
	switch mode := int(p.spread); {
	case mode == modeUser && hasJob, mode == modeIdle && !hasJob:
		return float64(2930 + u&31 + u>>8&31)
	case mode == modeSystem && hasJob:
		return float64(10 + u&15 + u>>8&15)
	case mode <= modeIdle:
		return float64(u & 7 * (u >> 8 & 1))
	case mode == modeIOWait && u&7 == 0, mode == modeSoftIRQ && u&3 == 0:
		return float64(1 + u>>8&3)
	}
	return 0
}
