package relay

import (
	"encoding/binary"
	"maps"

	"github.com/lacuna-archive/lacuna/internal/base/codec"
)

// The relay remembers what each of a machine's series has shown of the passed labels, to tell a change from a disagreement.

// Of one machine, so many witnesses are remembered, and so many for each label outlast a restart.
const maxWitnesses, storedWitnesses = 256, 8

// witness is a series, for one label.
type witness struct {
	series uint64
	label  string
}

// testimony is the newest value that one has shown. Several series may pass for one witness, if they differ in passed labels alone.
type testimony struct {
	value string
	time  int64
	// changed is when it last showed another value than before, and ended when a marker has ended it since, or zero.
	changed, ended int64
	// isSteady says that it has shown the value twice in a row, and isTorn that it has shown two at once, or changed twice in a short time.
	isSteady, isTorn bool
}

type witnesses struct {
	shown map[witness]testimony
	// stored is their encoding, or nil if that is out of date.
	stored []byte
}

// hear takes note of the value that a series shows, and tells whether that ends the machine's at once.
func (w *witnesses) hear(by witness, held, value string, seen sighting) (isChange bool) {
	last, isKnown := w.shown[by]
	next, t := last, seen.time
	switch differs := isKnown && value != last.value; {
	case t == 0:
		if !differs && seen.first >= last.time {
			next.ended = seen.first
		}
	case t <= last.time:
		if differs && t == last.time {
			next.isTorn, next.changed = true, t
		}
	case differs:
		next = testimony{value: value, time: t, changed: t, isSteady: seen.first < t, isTorn: last.isTorn || !last.isSteady && t < last.changed+leastLapse}
		isChange = last.isSteady && !last.isTorn && last.value == held && (value != "" || !w.isShownByAnother(by, held, t))
	default:
		next.value, next.time, next.ended, next.isSteady = value, t, 0, isKnown || seen.first < t
		next.isTorn = last.isTorn && t < last.changed+leastLapse
	}
	if !isKnown && len(w.shown) >= maxWitnesses {
		maps.DeleteFunc(w.shown, func(_ witness, old testimony) bool { return old.time+leastLapse < t })
	}
	if isKnown || t != 0 && len(w.shown) < maxWitnesses {
		w.shown[by] = next
	}
	if next.isSteady != last.isSteady || next.isTorn != last.isTorn || next.ended != last.ended {
		w.stored = nil
	}
	return isChange
}

func (w *witnesses) isShownByAnother(than witness, value string, t int64) bool {
	for other, shown := range w.shown {
		if other != than && other.label == than.label && shown.value == value && shown.ended == 0 && t < shown.time+leastLapse {
			return true
		}
	}
	return false
}

// encode returns some steady witnesses of a machine's labels: for each, the label's name and the series.
func (w *witnesses) encode(labels map[string]string) []byte {
	if w.stored != nil {
		return w.stored
	}
	w.stored = []byte{}
	counts := map[string]int{}
	for by, shown := range w.shown {
		if shown.value != "" && shown.value == labels[by.label] && shown.isSteady && !shown.isTorn && shown.ended == 0 && counts[by.label] < storedWitnesses {
			w.stored = binary.AppendUvarint(codec.AppendSized(w.stored, []byte(by.label)), by.series)
			counts[by.label]++
		}
	}
	return w.stored
}

// recall takes the witnesses of one label from such an encoding. They showed its value up to time t.
func (w *witnesses) recall(stored []byte, label, value string, t int64) {
	for r := (codec.Reader{B: stored}); len(r.B) > 0 && r.Err() == nil; {
		if name, series := r.Sized(), r.Uvarint(); string(name) == label {
			w.shown[witness{series, label}] = testimony{value: value, time: t, isSteady: true}
		}
	}
}
