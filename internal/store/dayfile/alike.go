package dayfile

// Alike visits about those bytes of another group that have been read of this one.
func (g *Group) Alike(other *Entry, visit func(offset, size int64)) {
	if g.hasHead {
		visit(other.head.at, other.head.size)
	}
	body := g.entry.body
	scaled := func(bytes int64) int64 { return int64(float64(bytes) * float64(other.body.size) / float64(body.size)) }
	for _, p := range g.pieces {
		if body.at <= p.at && p.at < body.end() {
			visit(other.body.at+scaled(p.at-body.at), scaled(int64(len(p.bytes))))
		}
	}
}
