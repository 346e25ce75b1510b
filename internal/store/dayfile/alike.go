package dayfile

// Alike visits about those bytes of another group that have been read of this one: its head, and one stretch of its body.
func (g *Group) Alike(other *Entry, visit func(offset, size int64)) {
	if g.hasHead {
		visit(other.head.at, other.head.size)
	}
	body := g.entry.body
	from, to := body.size, int64(0)
	for _, p := range g.pieces {
		if at := p.at - body.at; 0 <= at && at < body.size {
			from, to = min(from, at), max(to, at+int64(len(p.bytes)))
		}
	}
	if from < to {
		scale := float64(other.body.size) / float64(body.size)
		visit(other.body.at+int64(float64(from)*scale), int64(float64(to-from)*scale))
	}
}
