package ledger

import "github.com/lacuna-archive/lacuna/internal/base/vfs"

// A node that cannot save a revision answers no query. Disks tend to fill together, and the horizon
// moves every day, so full disks would soon stop all reads. The ledger therefore holds room back in a
// file of zeros, and gives it up when it cannot be rewritten otherwise.

// spareMargin is the room held back beyond the size of the ledger.
const spareMargin = 256 << 10

func (f *file) sparePath() string { return f.path + ".spare" }

// holdRoom makes the spare file as large as a rewrite needs, if the disk has the room.
func (f *file) holdRoom() {
	needed := f.first + f.bytes + spareMargin
	if f.spare >= needed {
		return
	}
	size := needed + needed/2
	if f.spare = 0; vfs.WriteSynced(f.fs, f.sparePath(), make([]byte, size)) == nil {
		f.spare = size
	}
}

// releaseRoom reports whether the spare file is gone.
func (f *file) releaseRoom() bool {
	f.spare = 0
	return f.fs.RemoveAll(f.sparePath()) == nil
}
