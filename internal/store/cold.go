package store

import (
	"time"

	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/model"
)

// A read that takes longer than this, and than copying its bytes does, probably went to the disk.
const diskWait = 40 * time.Microsecond

// watched reads a part for a scan, and notices when that means waiting for the disk. The time that
// it takes decides only what is read ahead.
type watched struct {
	*part
	cold bool
}

func (w *watched) Read(buf []byte, offset, size int64) ([]byte, error) {
	began := time.Now()
	b, err := w.part.Read(buf, offset, size)
	w.cold = w.cold || time.Since(began) > diskWait+time.Duration(size/2)
	return b, err
}

// readAhead asks for all that a table will read of some parts. A scan of many days makes many small
// reads, and a disk serves those together in little more than the time of one.
func (r *Reader) readAhead(t *codec.Table, parts []*part, ids []model.SourceID) error {
	for _, p := range parts {
		for g := range p.pagesWith(ids) {
			if at := p.pages[g]; p.directories[g].Load() == nil {
				p.file.Expect(at.Offset, at.Directory)
			}
		}
	}
	for _, p := range parts {
		for g := range p.pagesWith(ids) {
			if err := r.open(p, g); err != nil {
				return p.damage(err)
			}
			t.Needs(&r.scanned, p.file.Expect)
		}
	}
	return nil
}
