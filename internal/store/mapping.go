package store

import (
	"github.com/lacuna-archive/lacuna/internal/base/vfs"
	"github.com/lacuna-archive/lacuna/internal/store/dayfile"
)

// Mapping is for package dayfile. Old days would use up the mappings that recent ones need.
func (p *openPart) Mapping() *vfs.Mapping {
	if file, onDisk := p.file.(vfs.File); onDisk && !p.brief {
		return file.Mapping()
	}
	return nil
}

// stride is how a batch has gone through the parts so far.
type stride struct {
	// place is that of the last part among the reader's, and began what its use has read.
	place int
	began dayfile.Beginnings
	// warm has the places of the parts whose contents memory was last asked for.
	warm struct{ from, to int }
}

// warmContents asks memory for what some open parts keep of the groups that are like one.
func warmContents(parts []*part, like *dayfile.Entry, b dayfile.Beginnings) {
	var room [dayfile.FilesTogether]*dayfile.File
	files := room[:0]
	for _, p := range parts {
		if o := p.opened.Load(); o != nil && o.groups != nil {
			files = append(files, o.groups)
		}
	}
	dayfile.PrefetchContents(files, like, b)
}

// prefetchNext asks memory for the group that is likely to follow a piece: that with its members in the next part in the same direction.
func (r *Reader) prefetchNext(p *Piece) {
	s := &r.batch.stride
	step := p.place - s.place
	s.place = p.place
	next := p.place + step
	if step*step != 1 || next < 0 || next >= len(r.parts) {
		return
	}
	if next < s.warm.from || next >= s.warm.to {
		far := next + step*(dayfile.FilesTogether-1)
		s.warm.from, s.warm.to = max(min(next, far), 0), min(max(next, far)+1, len(r.parts))
		warmContents(r.parts[s.warm.from:s.warm.to], p.Entry, s.began)
	}
	file, entries, _ := r.parts[next].contents(p.Entry.Metric) // the scan reports it
	if e := dayfile.Like(entries, p.Entry); e != nil {
		file.groups.Prefetch(e, s.began)
	}
}
