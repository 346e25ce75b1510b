package codec

import (
	"encoding/binary"
	"slices"

	"github.com/lacuna-archive/lacuna/internal/base/buffers"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/model/scrape"
)

// A fact's first byte holds its kind in the low two bits, and these flags.
const (
	factPeriod  = 4 << iota // the period differs from the previous fact's
	factStep                // the step differs from the period
	factTimes               // each reading has its own time
	factSingle              // there is exactly one reading
	factScrapes             // the readings are scrapes, which follow their digests
)

// AppendFacts encodes valid facts. Each is written as its difference from the one before.
func AppendFacts(dst []byte, facts []model.Fact) []byte {
	values := 0
	for i := range facts {
		values += facts[i].Len()
	}
	dst = slices.Grow(dst, 12*len(facts)+values) // the usual size
	dst = binary.AppendUvarint(binary.AppendUvarint(dst, uint64(len(facts))), uint64(values))
	prev := &model.Fact{}
	for i := range facts {
		f := &facts[i]
		flags := len(dst)
		dst = append(dst, byte(f.Kind))
		dst = binary.AppendVarint(dst, int64(f.Source.Metric())-int64(prev.Source.Metric()))
		dst = binary.AppendVarint(dst, int64(f.Source.Machine())-int64(prev.Source.Machine()))
		dst = binary.AppendVarint(dst, f.Epoch-prev.Epoch)
		dst = binary.AppendVarint(dst, f.Seq-prev.Seq)
		if f.Period != prev.Period {
			dst[flags] |= factPeriod
			dst = binary.AppendVarint(dst, f.Period)
		}
		if f.Len() == 1 {
			dst[flags] |= factSingle
		} else {
			dst = binary.AppendUvarint(dst, uint64(f.Len()))
		}
		if f.Step != f.Period {
			dst[flags] |= factStep
			dst = binary.AppendVarint(dst, f.Step)
		}
		if f.Times != nil {
			dst[flags] |= factTimes
			dst = AppendTimes(dst, f.Times)
		} else {
			dst = binary.AppendVarint(dst, f.Time-prev.Time)
		}
		dst = AppendValues(dst, f.Values)
		if f.Scrapes != nil {
			dst[flags] |= factScrapes
			dst = scrape.Append(dst, f.Scrapes)
		}
		prev = f
	}
	return dst
}

// Facts reads what AppendFacts wrote.
func (r *Reader) Facts() []model.Fact { return new(FactBuffer).read(r) }

// Scrapes reads what [scrape.Append] wrote, into memory of its own.
func (r *Reader) Scrapes(n int) []scrape.Scrape {
	scrapes, rest, err := scrape.Read(r.B, n)
	r.B = rest
	if err != nil {
		r.Fail()
	}
	return scrapes
}

// FactBuffer decodes facts into memory that it reuses. The zero value is ready.
type FactBuffer struct {
	facts  []model.Fact
	values []float64
	times  []int64
}

// Decode decodes what AppendFacts wrote. The facts share no memory with b, are not validated, and
// last until the next call.
func (d *FactBuffer) Decode(b []byte) ([]model.Fact, error) {
	r := Reader{B: b}
	facts := d.read(&r)
	if len(r.B) > 0 {
		r.Fail()
	}
	if r.failed {
		return nil, ErrMalformed
	}
	return facts, nil
}

func (d *FactBuffer) read(r *Reader) []model.Fact {
	facts := buffers.Sized(d.facts, r.Int(len(r.B)/6))
	total := r.Int(len(r.B) * Expansion)
	values, times := slices.Grow(d.values[:0], total), d.times[:0]
	var metric, machine uint32
	var epoch, seq, period, time int64
	for i := range facts {
		f := &facts[i]
		var head [4]int64
		if len(r.B) == 0 {
			r.Fail()
			return nil
		}
		flags, at := r.B[0], 1
		for j := range head {
			var v uint64
			v, at = uvarint(r.B, at)
			head[j] = unzigzag(v)
		}
		r.Bytes(at)
		metric, machine, epoch, seq = metric+uint32(head[0]), machine+uint32(head[1]), epoch+head[2], seq+head[3]
		if flags&factPeriod != 0 {
			period = r.Varint()
		}
		n := 1
		if flags&factSingle == 0 {
			n = r.Int(total - len(values))
		}
		f.Source, f.Kind, f.Period, f.Epoch, f.Seq = model.NewSourceID(metric, machine), model.Kind(flags&3), period, epoch, seq
		f.Step, f.Times, f.Values, f.Scrapes = period, nil, nil, nil
		if flags&factStep != 0 {
			f.Step = r.Varint()
		}
		if first := len(times); flags&factTimes == 0 {
			time += r.Varint()
		} else if times = r.Times(times, n); len(times) > first {
			f.Times, time = slices.Clip(times[first:]), times[first]
		} else {
			time = 0
		}
		first := len(values)
		if values = r.Values(values, n); r.failed {
			return nil
		}
		if f.Time = time; n > 0 {
			f.Values = slices.Clip(values[first:])
		}
		if flags&factScrapes != 0 {
			f.Scrapes = r.Scrapes(n)
		}
	}
	d.facts, d.values, d.times = facts, values, times
	return facts
}
