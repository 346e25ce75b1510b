package store

import (
	"slices"

	"github.com/lacuna-archive/lacuna/internal/store/dayfile"
	"github.com/lacuna-archive/lacuna/model"
)

// Five years are 66,000 parts a node, and an open one takes some kilobytes. So those of sealed days are opened when they are
// needed, and closed soon after. All have the newest format.

// closedPart returns one with one reference, and reads nothing.
func (f *folder) closedPart(name partName) *part {
	p := &part{partName: name, folder: f, format: NewestFormat, directoryBytes: name.size / directoryShare}
	p.refs.Store(1)
	return p
}

// open returns the part's file, which stays open while the caller has a reference or holds the shard's work.
func (p *part) open() (*openPart, error) {
	if o := p.opened.Load(); o != nil {
		return o, nil
	}
	return p.finishOpening(p.beginOpening())
}

// beginOpening reads nothing.
func (p *part) beginOpening() (*openPart, error) {
	path := p.path()
	file, err := p.folder.fs.Open(path)
	if err != nil {
		return nil, readError(path, err)
	}
	return &openPart{path: path, size: p.size, file: file, brief: true}, nil
}

func (p *part) finishOpening(o *openPart, err error) (*openPart, error) {
	if err == nil {
		err = o.take(dayfile.Reopen(o, p.size, p.day*model.Day))
	}
	if err != nil || !p.opened.CompareAndSwap(nil, o) {
		o.close()
	}
	if o := p.opened.Load(); o != nil { // perhaps by a merge, which has removed the file since
		return o, nil
	}
	return nil, err
}

// openedTogether is how many parts ask the disk at once, which serves them in little more than the time of one.
const openedTogether = 64

// openOld opens those of some of the reader's parts that have sealed days, and has the disk bring their contents of a metric.
// It leaves any trouble for the scan to meet.
func (r *Reader) openOld(parts []*part, metric uint32) {
	if len(parts) < 2 || parts[1].end() > r.loader.end() {
		return
	}
	for some := range slices.Chunk(expired(parts, r.loader.end()), openedTogether) {
		var begun [openedTogether]*openPart
		for i, p := range some {
			if p.opened.Load() == nil {
				begun[i], _ = p.beginOpening()
			}
			if begun[i] != nil {
				begun[i].file.Expect(p.size-1, 1)
			}
		}
		for i, p := range some {
			file := p.opened.Load()
			if begun[i] != nil {
				file, _ = p.finishOpening(begun[i], nil)
			}
			if file != nil && file.groups != nil {
				file.groups.ExpectContents(metric, file.file.Expect)
			}
		}
		for _, p := range some { // at once, since files that wait may lose their descriptors
			if p.opened.Load() != nil {
				_, _, _ = p.contents(metric)
			}
		}
	}
}

// CloseOld closes the parts of sealed days that nobody is using, and so frees their memory. Call it now and then.
func (s *Shard) CloseOld() {
	if s.work.TryLock() {
		defer s.work.Unlock()
		s.closeOld()
	}
}

// closeOld is for a caller that holds s.work.
func (s *Shard) closeOld() {
	old := expired(s.parts, s.options.sealBefore())
	var idle []*openPart
	s.mu.Lock()
	for _, p := range old {
		// A salvage that has failed may have renamed the file.
		if p.opened.Load() != nil && p.format == NewestFormat && p.refs.Load() == 1 && s.failure == nil && p.day != floorDay {
			idle = append(idle, p.opened.Swap(nil))
		}
	}
	s.mu.Unlock()
	for _, file := range idle {
		file.close()
	}
}
