package scan

import (
	"sort"

	"github.com/lacuna-archive/lacuna/internal/store/tile"
	"github.com/lacuna-archive/lacuna/model"
)

// Only a bucket with the seam between two terms has both. All other buckets are folded as those of any source.

// seamKey names a bucket of the block, for one machine of the task.
type seamKey struct{ machine, bucket int }

// seamBucket is what is known of a machine's terms in a bucket that they share.
type seamBucket struct {
	known
	row    uint8
	bucket int
	// limits are the widest of the terms that overlap the bucket.
	limits model.Limits
}

// seams has the shared buckets of a block.
type seams struct {
	// terms has the place of each open source. It is nil unless the task has joined terms.
	terms   []joinedTerm
	places  map[seamKey]int
	buckets []seamBucket
}

// takeSeams sets aside the buckets that the source with some index shares with other terms. It returns the buckets that the
// source has to itself, from first to end-1, and takes it out of all others.
func (f *folder) takeSeams(index, column int, row uint8, b *tile.Buckets) (first, end int, _ error) {
	s, g, term := &f.sources[index], &f.grid, &f.seams.terms[index]
	from, to := g.Overlapping(s.life())
	first = from + sort.Search(to-from, func(i int) bool { return g.Bucket(from+i).From >= term.alone.From })
	end = first + sort.Search(to-first, func(i int) bool { return g.Bucket(first+i).To > term.alone.To })
	for _, edge := range [...]int{0, first, end, g.Buckets} {
		f.irregular[edge].Flip(column)
	}
	for _, shared := range [...][2]int{{from, first}, {end, to}} {
		if shared[0] == shared[1] {
			continue
		}
		f.holes = s.Holes(f.holes[:0], model.Span{From: g.Bucket(shared[0]).From, To: g.Bucket(shared[1] - 1).To})
		holes := holeList(f.holes)
		for i := shared[0]; i < shared[1]; i++ {
			joined, window := f.seams.at(seamKey{term.machine, i}, row, s.limits), g.Bucket(i)
			err := f.learn(&joined.known, index, window, holes.touching(window), storedAt(b, i*b.Stride+column), stats[f.Over])
			if err != nil {
				return 0, 0, err
			}
			f.holed[i].Flip(column)
		}
	}
	return first, end, nil
}

// at returns a shared bucket, whose limits it widens to those of one more term.
func (s *seams) at(key seamKey, row uint8, limits model.Limits) *seamBucket {
	place, isKnown := s.places[key]
	if !isKnown {
		if s.places == nil {
			s.places = map[seamKey]int{}
		}
		place, s.buckets = len(s.buckets), append(s.buckets, seamBucket{row: row, bucket: key.bucket, limits: limits})
		s.places[key] = place
	}
	b := &s.buckets[place]
	b.limits = model.Limits{Min: min(limits.Min, b.limits.Min), Max: max(limits.Max, b.limits.Max)}
	return b
}

func (s *seams) reset() {
	clear(s.places)
	s.buckets = s.buckets[:0]
}

// addSeams adds the buckets that were set aside.
func (f *folder) addSeams() {
	for i := range f.seams.buckets {
		b := &f.seams.buckets[i]
		f.Add(f.cell(b.row, b.bucket), new(b.known.bucket()), b.limits)
	}
}
