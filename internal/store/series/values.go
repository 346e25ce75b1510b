package series

import (
	"math"
	"slices"
	"sort"

	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/internal/base/vector"
)

// reading is how far a piece in a file has read one of its strands. That has a chunk for each hour with a sample.
type reading struct {
	strand  int32
	chunks  []chunk
	bytes   [][]byte // of the chunks, once they are needed
	decoded int      // the chunk that values has, or -1
	values  []float64
	figures storedFigures
}

// enter turns the piece to a strand.
func (p *piece) enter(k int32, st *strand) *reading {
	r := &p.reading
	if r.strand != k {
		r.begin(chunksOf(r.chunks, st.present, p.hours))
		r.strand = k
	}
	return r
}

func (r *reading) begin(chunks []chunk) {
	r.chunks, r.bytes, r.decoded, r.figures.read = chunks, r.bytes[:0], -1, 0
}

// chunk is the samples that a lane has in an hour, by their places among all its samples.
type chunk struct {
	Stretch
	hour int
}

// chunksOf cuts the samples of a lane by hours, in the memory of dst. It leaves out hours without any.
func chunksOf(dst []chunk, present, hours []Stretch) []chunk {
	dst = dst[:0]
	samples, hour := 0, 0
	for _, s := range present {
		for s.Len() > 0 {
			for hours[hour].To <= s.From {
				hour++
			}
			if len(dst) == 0 || dst[len(dst)-1].hour != hour {
				dst = append(dst, chunk{Stretch{From: samples}, hour})
			}
			n := min(s.To, hours[hour].To) - s.From
			samples, s.From = samples+n, s.From+n
			dst[len(dst)-1].To = samples
		}
	}
	return dst
}

// Values appends the samples that one of the Lanes has in some of the scrapes.
func (s *Samples) Values(dst []float64, lane int, scrapes Stretch) (_ []float64, err error) {
	cuts := s.Lanes[lane].cuts
	if cuts[0].To <= scrapes.From {
		cuts = cuts[sort.Search(len(cuts), func(i int) bool { return cuts[i].To > scrapes.From }):]
	}
	for len(cuts) > 0 && cuts[0].From < scrapes.To && scrapes.Len() > 0 && err == nil {
		first, last := cuts[0], cuts[0]
		for cuts = cuts[1:]; len(cuts) > 0 && cuts[0].strand == first.strand && cuts[0].From < scrapes.To; cuts = cuts[1:] {
			last = cuts[0]
		}
		from, to := max(scrapes.From-first.From, 0), min(scrapes.To, last.To)-last.From
		dst, err = s.appendSamples(dst, first.strand, Stretch{int(first.before) + from, int(last.before) + to})
	}
	return dst, s.note(err)
}

// brief returns all the samples of a lane, or just one if they are all the same, in the memory of dst.
func (s *Samples) brief(dst []float64, lane int) ([]float64, error) {
	last := s.Lanes[lane].last
	value, varies := s.strands[last].value, false
	differs := func(v float64) bool { return math.Float64bits(v) != math.Float64bits(value) }
	for k := last; k >= 0; k = s.strands[k].previous {
		varies = varies || !s.isFixed(&s.strands[k]) || differs(s.strands[k].value)
	}
	if !varies {
		return append(dst, value), nil
	}
	dst, err := s.Values(dst, lane, Stretch{0, len(s.Times)})
	if err != nil {
		return nil, err
	}
	value = dst[0]
	if slices.ContainsFunc(dst, differs) {
		return dst, nil
	}
	return dst[:1], nil
}

// isFixed tells whether a strand is known to have one value throughout.
func (s *Samples) isFixed(st *strand) bool {
	return st.values.size == 0 && s.target.pieces[st.piece].cursor != nil
}

// appendSamples appends some of those of a strand.
func (s *Samples) appendSamples(dst []float64, k int32, wanted Stretch) ([]float64, error) {
	st := &s.strands[k]
	p := &s.target.pieces[st.piece]
	switch {
	case p.cursor == nil:
		return append(dst, s.head.samples(int(st.values.at), s.target.rows)[wanted.From:wanted.To]...), nil
	case s.isFixed(st):
		dst = slices.Grow(dst, wanted.Len())[:len(dst)+wanted.Len()]
		vector.Fill(dst[len(dst)-wanted.Len():], st.value)
		return dst, nil
	}
	var err error
	for i, r := 0, p.enter(k, st); i < len(r.chunks) && r.chunks[i].From < wanted.To && err == nil; i++ {
		if both := r.chunks[i].Intersect(wanted); both.Len() > 0 {
			dst, err = r.appendChunk(dst, p.cursor, st, i, both)
		}
	}
	return dst, err
}

// fetch finds the bytes of the strand's chunks, unless it has.
func (r *reading) fetch(c *cursor, st *strand) (err error) {
	if len(r.bytes) > 0 {
		return nil
	}
	var in codec.Reader
	if in.B, err = c.ofValues.read(c.band, st.values, c.figuresAt); err != nil {
		return err
	}
	for range len(r.chunks) - 1 {
		r.bytes = append(r.bytes, in.Sized())
	}
	r.bytes = append(r.bytes, in.B)
	return c.fail(in.Err())
}

// appendChunk appends some of the strand's samples, which lie in one chunk.
func (r *reading) appendChunk(dst []float64, c *cursor, st *strand, i int, wanted Stretch) ([]float64, error) {
	if err := r.fetch(c, st); err != nil {
		return dst, err
	}
	in, chunk := codec.Reader{B: r.bytes[i]}, r.chunks[i]
	if wanted == chunk.Stretch {
		dst = in.Samples(dst, chunk.Len())
		return dst, c.fail(in.Err())
	}
	if r.decoded != i {
		r.values, r.decoded = in.Samples(r.values[:0], chunk.Len()), -1
	}
	if in.Err() != nil {
		return dst, c.fail(in.Err())
	}
	r.decoded = i
	return append(dst, r.values[wanted.From-chunk.From:wanted.To-chunk.From]...), nil
}

// appendChunks appends the values of a lane, in the spare memory of room.
func appendChunks(dst []byte, room *[]byte, values []float64, chunks []chunk) []byte {
	for _, c := range chunks[:len(chunks)-1] {
		*room = codec.AppendSamples((*room)[:0], values[c.From:c.To])
		dst = codec.AppendSized(dst, *room)
	}
	return codec.AppendSamples(dst, values[chunks[len(chunks)-1].From:])
}
