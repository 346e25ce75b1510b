package subanswer

import (
	"encoding/binary"
	"math"

	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/internal/query/rounded"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/model/exact"
)

// AppendRoundedCells is AppendCells in the form of package rounded.
func AppendRoundedCells(b []byte, machine uint32, first int, across model.Across, cells []model.Cell) []byte {
	return AppendShare(b, machine, first, func(b []byte) []byte {
		for i := range cells {
			b = appendRounded(b, across, &cells[i])
		}
		return b
	})
}

func appendRounded(b []byte, across model.Across, c *model.Cell) []byte {
	stored, scale, slack := uint64(c.Stored)<<1, rounded.Plain, 0.0
	if across.Sums() {
		scale = rounded.ScaleOf(c.Exact, c.Observed, c.Lower, c.Upper, c.Least, c.Greatest)
		slack = scale.Slack(1, c.Exact, c.Observed, c.Lower, c.Upper, c.Least, c.Greatest)
	}
	if across == model.AcrossAvg && c.Complete+c.Certain == 0 {
		slack = 0 // the last release divides it by the number of those
	}
	if scale == rounded.Shrunk {
		stored++
	}
	figures := func(sources int32, sums ...exact.Sum) {
		b = binary.AppendUvarint(b, uint64(sources))
		for i := 0; i < len(sums) && sources > 0; i++ {
			b = binary.LittleEndian.AppendUint64(b, math.Float64bits(scale.Float(sums[i], 1)))
		}
	}
	b = binary.AppendUvarint(b, stored)
	if figures(c.Complete, c.Exact); slack != 0 {
		b = binary.LittleEndian.AppendUint64(binary.AppendUvarint(b, rounded.SlackFollows), math.Float64bits(slack))
	}
	if b = binary.AppendUvarint(b, uint64(c.Missing)); c.Missing > 0 {
		b = binary.AppendUvarint(b, uint64(c.InTail))
		figures(c.Seen, c.Observed)
		figures(c.Certain, c.Lower, c.Upper)
		figures(c.Optional, c.Least, c.Greatest)
	}
	return b
}

// MergeRoundedCells is MergeCells for the form of package rounded. It adds to the slack of each cell too.
func MergeRoundedCells(cells []model.Cell, slack []float64, across model.Across, data []byte) error {
	r := codec.Reader{B: data}
	for i := range cells {
		stored := r.Uvarint()
		c, scale := model.Cell{Stored: int64(stored >> 1)}, rounded.Scale(stored&1 != 0)
		figures := func(sources *int32, sums ...*exact.Sum) {
			*sources = int32(r.Int(math.MaxInt32))
			for k := 0; k < len(sums) && *sources > 0; k++ {
				*sums[k] = scale.Sum(math.Float64frombits(r.Uint64()), 1)
			}
		}
		figures(&c.Complete, &c.Exact)
		missing := r.Uvarint()
		if missing == rounded.SlackFollows {
			slack[i] += scale.Sum(math.Float64frombits(r.Uint64()), 1).Float()
			missing = r.Uvarint()
		}
		if c.Missing = int64(missing); c.Missing > 0 {
			c.InTail = int64(r.Uvarint())
			figures(&c.Seen, &c.Observed)
			figures(&c.Certain, &c.Lower, &c.Upper)
			figures(&c.Optional, &c.Least, &c.Greatest)
		}
		across.Join(&cells[i], &c)
	}
	if len(r.B) > 0 {
		r.Fail()
	}
	return r.Err()
}

// AppendRoundedCells is [ColumnWriter.AppendCells] for what [MergeRoundedCells] has made.
func (w *ColumnWriter) AppendRoundedCells(b []byte, r model.Reduction, cells []model.Cell, slack []float64) []byte {
	return w.appendCells(b, cells, false, func(i int) model.Figures {
		c, slack := &cells[i], slack[i]
		if r.Across == model.AcrossAvg {
			slack /= float64(max(c.Complete+c.Certain, 1))
		}
		return rounded.Allowing(r.Figures(c), slack, c.Missing == 0)
	})
}
