package cadence

// History gathers the paces that a source has kept, from all its readings in order. Steps that look
// steady nearby may then show as regular losses from a pace that is kept far away.
type History struct {
	paces []kept
	// The latest steps, from the time since, are repeats that are like step.
	last, since, step, repeats int64
}

// kept is a pace, from when it was first steady to when it last was.
type kept struct{ pace, from, to int64 }

// maxPaces bounds the work for each step. A source with more has no pace to speak of.
const maxPaces = 16

// Observe takes note of the next reading.
func (h *History) Observe(t int64) {
	last := h.last
	if h.last = t; last == 0 {
		return
	}
	if !alike(t-last, h.step, 0.05) {
		h.since, h.step, h.repeats = last, t-last, 0
	}
	if h.repeats++; h.repeats < slowerSteps {
		return
	}
	if known := h.find(h.step); known != nil {
		known.to = t
	} else if len(h.paces) < maxPaces {
		h.paces = append(h.paces, kept{round((t - h.since) / h.repeats), h.since, t})
	}
}

func (h *History) find(step int64) *kept {
	for i := range h.paces {
		if alike(step, h.paces[i].pace, 0.1) {
			return &h.paces[i]
		}
	}
	return nil
}

// Changes tells whether the source has kept more than one pace.
func (h *History) Changes() bool { return len(h.paces) > 1 }

// thinnedFrom returns the pace at which a step at time t is a silence, if the source keeps that pace
// both before and after; or else zero. It may have slowed down and sped up again, but it may as well have
// lost most readings meanwhile. A pace far faster than the usual one counts only for steps of two or three,
// since two short bursts say little of the time between them.
func (h *History) thinnedFrom(t, step, usual int64) (pace int64) {
	for _, k := range h.paces {
		n := multiple(step, k.pace)
		thinned := n == 2 || n == 3 || Silent(step, k.pace) && Silent(step, usual) && !isShort(k.pace, usual)
		if k.from <= t && t < k.to && thinned && (pace == 0 || k.pace < pace) {
			pace = k.pace
		}
	}
	return pace
}

// multiple returns how many of a pace make a step, or zero if that is no whole number.
func multiple(step, pace int64) int64 {
	if n := (step + pace/2) / pace; abs(step-n*pace) <= pace/10 {
		return n
	}
	return 0
}
