package wire

import (
	"encoding/binary"
	"slices"

	"github.com/lacuna-archive/lacuna/internal/base/arena"
	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/model/scrape"
)

// Limits of one binary write. [Client.Write] splits a larger one.
const (
	MaxWriteReadings = 1 << 24
	MaxWriteFacts    = 1 << 20
)

// One of these begins a binary write. Its last byte is the version: the second is for a write with
// beliefs, the third for one that is sent again, and the fourth for one with scrapes. docs/internals/encodings.md has the layout.
const writeMagic, beliefsMagic, againMagic, scrapesMagic = "LcW\x01", "LcW\x02", "LcW\x03", "LcW\x04"

// Flags of a fact. What is not flagged is as in the fact before.
const (
	newMachine = 1 << iota
	newEpoch
	newStep
	// hasTimes, manyValues and hasScrapes are for runs alone.
	hasTimes
	manyValues
	newBelief
	hasScrapes
)

// previous is the state that both directions carry from one fact to the next.
type previous struct {
	machine          string
	epoch, seq, time int64
	step             Duration
	belief           Belief
	metrics          []string
	names            arena.Text
}

// maxMetrics is the size of the table of metrics. Further ones are spelled out each time.
const maxMetrics = 32

// AppendBinary appends the binary form of w. Times that are evenly spaced come
// back as Time and Step. A malformed run is encoded as it is, to be refused by name.
func (w *Write) AppendBinary(b []byte) ([]byte, error) {
	values, times, weight := 0, 0, 0
	for i := range w.Runs {
		values += len(w.Runs[i].Values)
		times += len(w.Runs[i].Times)
		weight += scrape.Weight(w.Runs[i].Scrapes)
	}
	h := writeHeader{runs: uint64(len(w.Runs)), marks: uint64(len(w.Marks)), values: uint64(values), times: uint64(times), weight: uint64(weight)}
	if err := h.check(); err != nil {
		return b, err
	}
	switch {
	case weight > 0:
		b = appendNumbers(appendString(append(b, scrapesMagic...), w.Archive), w.FirstSent, bit(w.NoQuota), int64(weight))
	case w.FirstSent != 0:
		b = appendNumbers(appendString(append(b, againMagic...), w.Archive), w.FirstSent)
	case w.hasBeliefs():
		b = appendString(append(b, beliefsMagic...), w.Archive)
	default:
		b = append(b, writeMagic...)
	}
	b = appendNumbers(b, int64(h.runs), int64(h.marks), int64(h.values), int64(h.times))

	var p previous
	for i := range w.Runs {
		r := &w.Runs[i]
		time, step, times := r.Time, r.Step, r.Times
		if time == 0 && step == 0 && len(times) == r.Len() && evenlySpaced(times) {
			if time = times[0]; len(times) > 1 {
				step = Duration(times[1] - time)
			}
			times = nil
		}
		var flags byte
		if len(times) > 0 {
			flags |= hasTimes
		}
		if len(r.Values) != 1 {
			flags |= manyValues
		}
		if len(r.Scrapes) > 0 {
			flags |= hasScrapes
		}
		b = p.append(b, flags, r.Machine, r.Metric, r.Epoch, r.Seq, time, step, r.Belief)
		if flags&hasTimes != 0 {
			b = codec.AppendTimes(binary.AppendUvarint(b, uint64(len(times))), times)
		}
		if flags&manyValues != 0 {
			b = binary.AppendUvarint(b, uint64(len(r.Values)))
		}
		b = codec.AppendValues(b, r.Values)
		if flags&hasScrapes != 0 {
			b = scrape.Append(binary.AppendUvarint(b, uint64(len(r.Scrapes))), r.Scrapes)
		}
	}
	for _, m := range w.Marks {
		b = p.append(b, 0, m.Machine, m.Metric, m.Epoch, m.Seq, m.Through, p.step, m.Belief)
	}
	return b, nil
}

// writeHeader holds the totals of a write. times is the most that its runs list, and weight the [scrape.Weight] of their scrapes.
type writeHeader struct {
	archive                    []byte
	firstSent                  int64
	runs, marks, values, times uint64
	weight                     uint64
	noQuota                    bool
}

// readings counts scrapes by their weight.
func (h writeHeader) readings() uint64 { return max(h.values, h.times, h.weight, h.values+h.weight) }

func (h writeHeader) check() error {
	if readings := h.readings(); h.runs > MaxWriteFacts || h.marks > MaxWriteFacts-h.runs || readings > MaxWriteReadings {
		return TooLargef(
			"the write has %d runs, %d marks and %d readings, limit %d runs and marks and %d readings: send it in parts",
			h.runs, h.marks, readings, MaxWriteFacts, MaxWriteReadings)
	}
	return nil
}

func readWriteHeader(r *codec.Reader) (h writeHeader, _ error) {
	switch string(r.Bytes(len(writeMagic))) {
	case writeMagic:
	case beliefsMagic:
		h.archive = r.Sized()
	case againMagic:
		h.archive, h.firstSent = r.Sized(), int64(r.Uvarint())
	case scrapesMagic:
		h.archive, h.firstSent, h.noQuota, h.weight = r.Sized(), int64(r.Uvarint()), r.Uvarint() != 0, r.Uvarint()
	default:
		return h, Invalidf("the body is not a binary write of version 1 to 4: send JSON as application/json, or use a matching client")
	}
	h.runs, h.marks, h.values, h.times = r.Uvarint(), r.Uvarint(), r.Uvarint(), r.Uvarint()
	return h, h.check()
}

// WriteHead is what the first bytes of a binary write tell.
type WriteHead struct {
	// Facts and Readings are the most that decoding can yield.
	Facts, Readings int
	// Machine, Metric and Time are those of the first run, or else of the first mark.
	Machine, Metric string
	Time            int64
}

// PeekWrite reads the beginning of a binary write, so that a server can admit it
// before reading the rest. It reports false if decoding would fail, or if b is too short.
func PeekWrite(b []byte) (WriteHead, bool) {
	r := &codec.Reader{B: b}
	h, err := readWriteHeader(r)
	if err != nil {
		return WriteHead{}, false
	}
	head := WriteHead{Facts: int(h.runs + h.marks), Readings: int(h.readings())}
	if head.Facts > 0 {
		var p previous
		flags, metric := p.read(r)
		head.Machine, head.Metric, head.Time = p.machine, metric, p.time
		if flags&hasTimes != 0 {
			r.Uvarint()
			head.Time = r.Varint() // packed times begin with the first
		}
	}
	return head, r.Err() == nil
}

func evenlySpaced(times []int64) bool {
	if len(times) == 0 || times[0] <= 0 || times[len(times)-1] > MaxTime {
		return false
	}
	for i := 1; i < len(times); i++ {
		if times[i] <= times[i-1] || times[i]-times[i-1] != times[1]-times[0] {
			return false
		}
	}
	return true
}

func (p *previous) append(b []byte, flags byte, machine, metric string, epoch, seq, time int64, step Duration, belief Belief) []byte {
	at := len(b)
	b = append(b, 0)
	if machine != p.machine {
		flags |= newMachine
		b = appendString(b, machine)
	}
	if i := slices.Index(p.metrics, metric); i >= 0 {
		b = append(b, byte(i+1))
	} else {
		b = appendString(append(b, 0), metric)
		p.learn(metric)
	}
	if epoch != p.epoch {
		flags |= newEpoch
		b = binary.AppendVarint(b, epoch-p.epoch)
	}
	if step != p.step {
		flags |= newStep
		b = binary.AppendVarint(b, int64(step))
	}
	if belief != p.belief {
		flags |= newBelief
		b, p.belief = appendNumbers(b, int64(belief.Term), int64(belief.Hold)), belief
	}
	b[at] = flags
	b = binary.AppendVarint(binary.AppendVarint(b, seq-p.seq), time-p.time)
	p.machine, p.epoch, p.seq, p.time, p.step = machine, epoch, seq, time, step
	return b
}

// read moves p on to the next fact, and returns its flags and metric.
func (p *previous) read(r *codec.Reader) (flags byte, metric string) {
	flags = r.Byte()
	if flags&newMachine != 0 {
		p.machine = p.names.Keep(readName(r))
	}
	if i := r.Int(len(p.metrics)); i > 0 {
		metric = p.metrics[i-1]
	} else {
		metric = string(readName(r))
		p.learn(metric)
	}
	if flags&newEpoch != 0 {
		p.epoch += r.Varint()
	}
	if flags&newStep != 0 {
		p.step = Duration(r.Varint())
	}
	if flags&newBelief != 0 {
		p.belief = Belief{Term: int(r.Uvarint()), Hold: Duration(r.Uvarint())}
	}
	p.seq += r.Varint()
	p.time += r.Varint()
	return flags, metric
}

// readName cuts a name that is too long to be declared, and leaves it so. It is sent once and looked up for each fact.
func readName(r *codec.Reader) []byte {
	name := r.Sized()
	return name[:min(len(name), MaxNameBytes+1)]
}

func (p *previous) learn(metric string) {
	if len(p.metrics) < maxMetrics {
		p.metrics = append(p.metrics, metric)
	}
}

func appendString(b []byte, s string) []byte {
	return append(binary.AppendUvarint(b, uint64(len(s))), s...)
}

// WriteDecoder reads binary writes, and reuses its memory. The zero value is ready.
type WriteDecoder struct {
	write  Write
	values []float64
	times  []int64
}

// KeepReadings leaves the values and times of the last write to the caller, so that the next call does not change them.
func (d *WriteDecoder) KeepReadings() { d.values, d.times = nil, nil }

// Decode returns a write whose slices are valid until the next call. It keeps
// nothing of b. Its errors are of type *[Error].
func (d *WriteDecoder) Decode(b []byte) (*Write, error) {
	r := &codec.Reader{B: b}
	h, err := readWriteHeader(r)
	if err != nil {
		return nil, err
	}
	runs, marks, values := h.runs, h.marks, h.values
	if runs+marks > uint64(len(r.B)) {
		return nil, errDamagedWrite()
	}
	w := &d.write
	if w.Archive != string(h.archive) {
		w.Archive = string(h.archive)
	}
	w.FirstSent, w.Runs, w.Marks = h.firstSent, slices.Grow(w.Runs[:0], int(runs)), w.Marks[:0]
	w.NoQuota = h.noQuota
	d.values, d.times = slices.Grow(d.values[:0], int(values)), d.times[:0]

	var p previous
	for ; runs > 0 && r.Err() == nil; runs-- {
		flags, metric := p.read(r)
		w.Runs = append(w.Runs, Run{Machine: p.machine, Metric: metric, Epoch: p.epoch, Seq: p.seq, Time: p.time, Step: p.step, Belief: p.belief})
		run := &w.Runs[len(w.Runs)-1]
		if flags&hasTimes != 0 {
			at := len(d.times)
			d.times = r.Times(slices.Grow(d.times, int(h.times)-at), r.Int(int(h.times)-at))
			run.Times = slices.Clip(d.times[at:])
		}
		at, n := len(d.values), 1
		if flags&manyValues != 0 {
			n = r.Int(int(values) - at)
		}
		d.values = r.Values(d.values, n)
		run.Values = slices.Clip(d.values[at:])
		if flags&hasScrapes != 0 {
			run.Scrapes = r.Scrapes(r.Int(int(h.weight)))
			weight := uint64(scrape.Weight(run.Scrapes))
			if weight > h.weight {
				return nil, errDamagedWrite()
			}
			h.weight -= weight
		}
	}
	for ; marks > 0 && r.Err() == nil; marks-- {
		_, metric := p.read(r)
		w.Marks = append(w.Marks, Mark{Machine: p.machine, Metric: metric, Epoch: p.epoch, Seq: p.seq, Through: p.time, Belief: p.belief})
	}
	if r.Err() != nil || len(r.B) > 0 || uint64(len(d.values)) != values {
		return nil, errDamagedWrite()
	}
	return w, nil
}

func errDamagedWrite() error {
	return Invalidf("the binary write is cut short or damaged, so nothing of it is saved: encode it again")
}
