package bench

import (
	"errors"
	"io/fs"
	"os"

	"golang.org/x/sys/unix"
)

// evict drops the files in a folder, and no others, from the system's file cache.
func evict(dir string) error {
	return eachFile(dir, func(path string, _ fs.FileInfo) error {
		f, err := os.Open(path)
		if err != nil {
			return err
		}
		// Pages that are not written yet would stay.
		return errors.Join(f.Sync(), unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_DONTNEED), f.Close())
	})
}
