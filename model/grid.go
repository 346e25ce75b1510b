package model

// Grid is the buckets of a question. Bucket i begins at From + i·Step and lasts for Width, but ends
// at To at the latest. Unless Width is Step, buckets overlap or leave time out.
type Grid struct {
	Span
	Step, Width int64
	Buckets     int
}

// Partitions tells whether each time in the range lies in exactly one bucket.
func (g *Grid) Partitions() bool { return g.Width == g.Step }

// Bucket returns the range of bucket i.
func (g *Grid) Bucket(i int) Span {
	from := g.From + int64(i)*g.Step
	return Span{from, min(from+g.Width, g.To)}
}

// FirstAfter returns the first bucket that ends after t, which must be before To.
func (g *Grid) FirstAfter(t int64) int {
	if t < g.From+g.Width {
		return 0
	}
	return int((t-g.From-g.Width)/g.Step) + 1
}

// Overlapping returns the buckets from i to j-1 that overlap a span.
func (g *Grid) Overlapping(s Span) (i, j int) {
	if s = s.Intersect(g.Span); s.Empty() {
		return 0, 0
	}
	return g.FirstAfter(s.From), min(int((s.To-1-g.From)/g.Step)+1, g.Buckets)
}

// Cut returns the grid of buckets i to j-1.
func (g *Grid) Cut(i, j int) Grid {
	return Grid{Span: Span{g.Bucket(i).From, g.Bucket(j - 1).To}, Step: g.Step, Width: g.Width, Buckets: j - i}
}
