package store

// DoubtBefore shows source i as [model.Timeline.DoubtedBefore] gives it. It comes before any use of its timeline.
func (r *Reader) DoubtBefore(i int, admitted int64) {
	if timeline, differs := r.sources[i].timeline.DoubtedBefore(admitted); differs {
		r.sources[i] = new(*r.sources[i])
		r.sources[i].timeline = timeline
	}
}
