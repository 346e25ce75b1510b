package series

import (
	"errors"
	"math"

	"github.com/lacuna-archive/lacuna/internal/base/buffers"
	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/internal/store/dayfile"
	"github.com/lacuna-archive/lacuna/model/exact"
	"github.com/lacuna-archive/lacuna/model/scrape"
)

// errNotPlain ends a short cut that serves only finite samples, or only short decimals.
var errNotPlain = errors.New("the samples must be read one by one")

// Running is how many samples a lane has before each of some rising scrapes, and their total.
type Running struct {
	Counts []int
	// Units are those of some decimal place. Their sizes are below 2⁶¹.
	Units  []int64
	Places int

	wholes []int64 // the totals of the chunks
}

// Running returns that of one of the Lanes, which lasts until the next call. It counts from some earlier scrape, so only
// differences matter. It gives nil unless files have all the samples, and those are short decimals.
func (s *Samples) Running(lane int, scrapes []int) (*Running, error) {
	all := &s.running
	all.Places = 0
	for k, t := s.Lanes[lane].last, all; k >= 0; k, t = s.strands[k].previous, &s.further {
		st := &s.strands[k]
		p := &s.target.pieces[st.piece]
		if p.cursor == nil {
			return nil, nil
		}
		t.Counts = p.ownPlaces(t.Counts, scrapes)
		t.Counts, t.Places = samplesBefore(t.Counts, st.present, t.Counts), all.Places
		switch err := t.add(p.cursor, st, p.enter(k, st), t.Counts); {
		case errors.Is(err, errNotPlain) || err == nil && t != all && !all.include(t):
			return nil, nil
		case err != nil:
			return nil, s.note(err)
		}
	}
	return all, nil
}

// ownPlaces returns the piece's places for some rising ones of the target, in the memory of dst.
func (p *piece) ownPlaces(dst, places []int) []int {
	dst = buffers.Sized(dst, len(places))
	segments := p.segments
	for i, place := range places {
		for len(segments) > 1 && segments[1].From+segments[1].shift <= place {
			segments = segments[1:]
		}
		dst[i] = min(max(place-segments[0].shift, segments[0].From), segments[0].To)
	}
	return dst
}

// include adds another strand's, which has no fewer places. It fails if they grow too large.
func (t *Running) include(o *Running) (ok bool) {
	ok, t.Places = refine(t.Units, o.Places-t.Places, mostUnits), o.Places
	for i, units := range o.Units {
		t.Counts[i], t.Units[i] = t.Counts[i]+o.Counts[i], t.Units[i]+units
		ok = ok && max(t.Units[i], -t.Units[i]) < mostUnits
	}
	return ok
}

// samplesBefore returns how many of some stretches' scrapes lie before each of some rising places.
func samplesBefore(dst []int, present []Stretch, places []int) []int {
	dst = buffers.Sized(dst, len(places))
	passed := 0
	for i, place := range places {
		for len(present) > 0 && present[0].To <= place {
			passed, present = passed+present[0].Len(), present[1:]
		}
		if dst[i] = passed; len(present) > 0 {
			dst[i] += max(place-present[0].From, 0)
		}
	}
	return dst
}

// add sets the Units to the totals of so many samples of a strand. The Places only grow.
func (t *Running) add(c *cursor, st *strand, r *reading, counts []int) error {
	t.Units, t.wholes = buffers.Sized(t.Units, len(counts))[:0], t.wholes[:0]
	if st.values.size == 0 {
		return t.addFixed(st.value, counts)
	}
	if err := t.readWholes(c, st, r); err != nil {
		return err
	}
	units, done := t.Units[:len(counts)], 0
	for i := range r.chunks {
		chunk := &r.chunks[i]
		for ; done < len(counts) && counts[done] == chunk.From; done++ {
			units[done] = t.wholes[i]
		}
		end := done
		for end < len(counts) && counts[end] < chunk.To {
			end++
		}
		if end == done {
			continue
		}
		if last, ok := t.last(c, st, r, i, counts[done]); ok {
			for ; done < end; done++ {
				units[done] = t.wholes[i+1] - last
			}
			continue
		}
		t.Units = units[:done]
		if err := t.within(units[done:end], c, st, r, i, counts[done:end]); err != nil {
			return err
		}
		for ; done < end; done++ {
			units[done] += t.wholes[i]
		}
	}
	for ; done < len(counts); done++ {
		units[done] = t.wholes[len(r.chunks)]
	}
	t.Units = units
	return nil
}

// last returns the units of a sample, if it is the last of a chunk and the figures have it. That one stands into the next
// hour, so a level on the hour needs no others.
func (t *Running) last(c *cursor, st *strand, r *reading, chunk, sample int) (units int64, ok bool) {
	if sample != r.chunks[chunk].To-1 || st.figures.size == 0 || r.readFigures(c, st, Last) != nil {
		return 0, false
	}
	digits, ok := exact.Digits(r.figures.of(Last)[chunk], exact.Power(t.Places))
	return int64(digits), ok
}

func (t *Running) addFixed(value float64, counts []int) error {
	if !scrape.IsKnown(value) {
		return errNotPlain
	}
	places, _ := exact.Places(value)
	t.Places = max(t.Places, places)
	digits, ok := exact.Digits(value, exact.Power(t.Places))
	if !ok || math.Abs(digits)*float64(counts[len(counts)-1]) >= mostUnits {
		return errNotPlain
	}
	for _, n := range counts {
		t.Units = append(t.Units, int64(digits)*int64(n))
	}
	return nil
}

// readWholes sets the total before each chunk, and that of all.
func (t *Running) readWholes(c *cursor, st *strand, r *reading) (err error) {
	all := buffers.Sized(t.wholes, 1+len(r.chunks))
	if st.figures.size > 0 {
		err = t.readSums(all[1:], c, st)
	}
	for i := 0; i < len(r.chunks) && st.figures.size == 0 && err == nil; i++ {
		t.wholes = all[1 : 1+i]
		err = t.within(all[1+i:2+i], c, st, r, i, []int{r.chunks[i].To})
	}
	all[0], t.wholes = 0, all
	for i := range r.chunks {
		all[i+1] += all[i]
	}
	return err
}

func (t *Running) readSums(dst []int64, c *cursor, st *strand) error {
	bytes, err := c.ofFigures.read(c.band, st.figures, c.headsAt)
	if err != nil {
		return err
	}
	r := codec.Reader{B: bytes}
	r.B = r.Sized()
	places, ok := dayfile.ReadUnits(&r, dst)
	return t.take(dst, places, ok, c.fail(r.Err()))
}

// within sets the totals of a chunk's samples, up to so many of the strand's.
func (t *Running) within(dst []int64, c *cursor, st *strand, r *reading, chunk int, counts []int) error {
	if err := r.fetch(c, st); err != nil {
		return err
	}
	in := codec.Reader{B: r.bytes[chunk]}
	places, ok := in.Totals(dst, counts, r.chunks[chunk].From, r.chunks[chunk].Len())
	return t.take(dst, places, ok, c.fail(in.Err()))
}

// take gives some units that have just been read, and all that it has, the same places.
func (t *Running) take(units []int64, places int, ok bool, err error) error {
	if ok && places > t.Places {
		ok, t.Places = refine(t.Units, places-t.Places, mostUnits) && refine(t.wholes, places-t.Places, codec.MostTotal), places
	}
	if err == nil && (!ok || !refine(units, t.Places-places, codec.MostTotal)) {
		return errNotPlain
	}
	return err
}

const mostUnits = 1 << 61

// refine gives units more decimal places. It fails if any would reach some size.
func refine(units []int64, more int, size int64) bool {
	if more == 0 {
		return true
	}
	power := int64(exact.Power(more))
	for i, n := range units {
		if max(n, -n) >= size/power {
			return false
		}
		units[i] *= power
	}
	return true
}
