package codec

import (
	"encoding/binary"

	"github.com/lacuna-archive/lacuna/model"
)

// A fact's first byte holds its kind in the low two bits, and these flags.
const (
	factPeriod = 4 << iota // the period differs from the previous fact's
	factStep               // the step differs from the period
	factTimes              // each reading has its own time
	factSingle             // there is exactly one reading
)

// AppendFacts encodes valid facts. Each is written as its difference from the one before.
func AppendFacts(dst []byte, facts []model.Fact) []byte {
	values := 0
	for i := range facts {
		values += facts[i].Len()
	}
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
		prev = f
	}
	return dst
}

// DecodeFacts decodes what AppendFacts wrote. The facts share no memory with b, and are not validated.
func DecodeFacts(b []byte) ([]model.Fact, error) {
	r := Reader{B: b}
	facts := r.Facts()
	if len(r.B) > 0 {
		r.Fail()
	}
	if r.failed {
		return nil, ErrMalformed
	}
	return facts, nil
}

// Facts reads what AppendFacts wrote.
func (r *Reader) Facts() []model.Fact {
	facts := make([]model.Fact, r.Int(len(r.B)/6))
	values := make([]float64, 0, r.Int(len(r.B)*Expansion))
	var times []int64
	prev := &model.Fact{}
	for i := range facts {
		f, flags := &facts[i], r.Byte()
		metric := prev.Source.Metric() + uint32(r.Varint())
		f.Source = model.NewSourceID(metric, prev.Source.Machine()+uint32(r.Varint()))
		f.Kind, f.Period = model.Kind(flags&3), prev.Period
		f.Epoch = prev.Epoch + r.Varint()
		f.Seq = prev.Seq + r.Varint()
		if flags&factPeriod != 0 {
			f.Period = r.Varint()
		}
		n := 1
		if flags&factSingle == 0 {
			n = r.Int(cap(values) - len(values))
		}
		f.Step = f.Period
		if flags&factStep != 0 {
			f.Step = r.Varint()
		}
		if flags&factTimes == 0 {
			f.Time = prev.Time + r.Varint()
		} else if times = r.Times(times[len(times):], n); len(times) > 0 {
			f.Times, f.Time = times[:len(times):len(times)], times[0]
		}
		first := len(values)
		if values = r.Values(values, n); r.failed {
			return nil
		}
		if n > 0 {
			f.Values = values[first:len(values):len(values)]
		}
		prev = f
	}
	return facts
}
