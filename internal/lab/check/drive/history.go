package drive

import (
	"math"
	"math/rand/v2"
	"slices"

	"github.com/lacuna-archive/lacuna/client"
)

// longestStep is the most slots that one step of a history, or one duel, can use up.
const longestStep = 64

// history is a source that keeps the model's rules. A copy is a fork: a different future
// with the same past.
type history struct {
	machine, metric string
	period, start   int64
	// Values lie from lo to hi, but for a few of a wild source's.
	lo, hi float64
	wild   bool

	epoch, seq int64
	// next is the beginning of the first free slot.
	next int64
	// held is facts that will be sent late.
	held []client.Write
	// recent is the last readings, consecutively numbered and none of them lost.
	recent client.Run
}

func (h *history) value() float64 {
	span := h.hi - h.lo
	switch n := rand.N(200); {
	case n == 0 && h.wild:
		return oneOf(h.hi+1+rand.Float64(), h.lo-1-rand.Float64())
	case n < 10:
		return oneOf(h.lo, h.hi, min(max(oneOf(math.Copysign(0, -1), 5e-324, 0.1+0.2), h.lo), h.hi))
	case h.metric == metrics[0]:
		return h.lo + math.Floor(rand.Float64()*span)
	default:
		return h.lo + rand.Float64()*span
	}
}

// namedEpoch leaves the first epoch unnamed half of the time.
func (h *history) namedEpoch() int64 {
	if h.epoch == h.start {
		return oneOf(0, h.start)
	}
	return h.epoch
}

// take numbers the next readings, in one of the ways in which a run can spell its times.
func (h *history) take() client.Run {
	run := client.Run{Machine: h.machine, Metric: h.metric, Epoch: h.namedEpoch(), Seq: h.seq + 1}
	stride, phase, jitter := oneOf[int64](1, 1, 2), oneOf(0, h.period-1, rand.N(h.period)), rand.N(3) == 0
	var times []int64
	for range 1 + rand.N(12) {
		if jitter {
			stride, phase = oneOf[int64](1, 1, 1, 3), rand.N(h.period)
		}
		times, run.Values = append(times, h.next+phase), append(run.Values, h.value())
		h.next += stride * h.period
	}
	if jitter {
		run.Times = times
	} else if run.Time = times[0]; stride > 1 {
		run.Step = client.Duration(stride * h.period)
	}
	if len(h.recent.Values) == 0 || len(h.recent.Values) > 40 {
		h.recent = client.Run{Machine: h.machine, Metric: h.metric, Epoch: h.epoch, Seq: h.seq + 1}
	}
	h.recent.Times, h.recent.Values = slices.Concat(h.recent.Times, times), slices.Concat(h.recent.Values, run.Values)
	h.seq += int64(len(times))
	return run
}

func (h *history) skip(slots int64) { h.next += slots * h.period }

func (h *history) mark() client.Mark {
	return client.Mark{Machine: h.machine, Metric: h.metric, Epoch: h.namedEpoch(), Seq: h.seq, Through: h.next}
}

// restart begins a new epoch at the first free slot that the present one did not begin in.
func (h *history) restart() {
	h.next = max(h.next, h.epoch+h.period)
	h.epoch, h.seq, h.recent = h.next, 0, client.Run{}
}

// hasRoom reports whether the history can go on and still lie wholly before now.
func (h *history) hasRoom(now int64) bool { return h.next+longestStep*h.period < now }

// step moves the history on. It returns what to send, and readings that it took but does not send now.
func (h *history) step(now int64) (send, withheld client.Write) {
	n := rand.N(100)
	if !h.hasRoom(now) {
		n = rand.N(24)
	}
	switch {
	case n < 14: // Something arrives late.
		if len(h.held) > 0 {
			i := rand.N(len(h.held))
			send = h.held[i]
			h.held = slices.Concat(h.held[:i], h.held[i+1:])
		}
	case n < 24: // Readings come again, cut differently.
		if count := len(h.recent.Values); count > 0 {
			run, from := h.recent, rand.N(count)
			to := from + 1 + rand.N(count-from)
			run.Seq, run.Times, run.Values = run.Seq+int64(from), run.Times[from:to], run.Values[from:to]
			send = runs(run)
		}
	case n < 34:
		withheld = runs(h.take())
		h.held = append(slices.Clip(h.held), withheld)
	case n < 40: // Readings are lost for good, with slots to spare around them.
		h.skip(rand.N[int64](4))
		withheld, h.recent = runs(h.take()), client.Run{}
	case n < 48:
		h.skip(rand.N[int64](6))
		send = marks(h.mark())
	case n < 51:
		h.held = append(slices.Clip(h.held), marks(h.mark()))
	case n < 54:
		h.skip(rand.N[int64](4))
		if rand.N(3) == 0 {
			send = marks(h.mark())
		}
		h.restart()
	default:
		h.skip(oneOf[int64](0, 0, 0, 0, 5))
		send = runs(h.take())
	}
	return send, withheld
}

func runs(r client.Run) client.Write   { return client.Write{Runs: []client.Run{r}} }
func marks(m client.Mark) client.Write { return client.Write{Marks: []client.Mark{m}} }

func merge(into *client.Write, w client.Write) {
	into.Runs, into.Marks = append(into.Runs, w.Runs...), append(into.Marks, w.Marks...)
}
