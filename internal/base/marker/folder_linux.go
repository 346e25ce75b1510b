package marker

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A marker's file has a header, which is the magic and the path of the data folder, and then the cells in the machine's
// own byte order. It is mapped, so a note costs no system call and cannot fail.
const (
	fileMagic  = "lacuna marker 1\n"
	fileSuffix = ".marker"
	headerSize = 8192
	cellSize   = int(unsafe.Sizeof(Cell{}))
)

func (dir Folder) take(name, folder string, cells int) (*Marker, string, error) {
	root, err := dir.open()
	if err != nil {
		return nil, "", err
	}
	defer root.Close()
	file, err := root.OpenFile(url.PathEscape(name)+fileSuffix, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, "", err
	}
	m, before, err := takeFile(file, folder, cells)
	if err != nil {
		// Whatever the file proves would be untrue once this process has run without it.
		_, voided := file.WriteAt(make([]byte, cellSize), headerSize+int64(lifeCell*cellSize))
		return nil, "", errors.Join(err, voided, file.Close())
	}
	dir.Sweep()
	return m, before, nil
}

// open makes the folder, and refuses one that a snapshot or another user could change.
func (dir Folder) open() (*os.Root, error) {
	if err := os.MkdirAll(string(dir), 0o700); err != nil {
		return nil, err
	}
	root, err := os.OpenRoot(string(dir))
	if err != nil {
		return nil, err
	}
	if err := check(root); err != nil {
		return nil, errors.Join(fmt.Errorf("%s: %w", dir, err), root.Close())
	}
	return root, nil
}

func check(root *os.Root) error {
	dir, err := root.Open(".")
	if err != nil {
		return err
	}
	defer dir.Close()
	var owner unix.Stat_t
	var system unix.Statfs_t
	switch err := errors.Join(unix.Fstat(int(dir.Fd()), &owner), unix.Fstatfs(int(dir.Fd()), &system)); {
	case err != nil:
		return err
	case system.Type != unix.TMPFS_MAGIC:
		return errors.New("it is not on a tmpfs, so it could be put back together with the disk")
	case int(owner.Uid) != os.Geteuid() || owner.Mode&0o022 != 0:
		return errors.New("another user owns it, or may write to it")
	}
	return nil
}

func takeFile(file *os.File, folder string, cells int) (_ *Marker, before string, _ error) {
	fd, size := int(file.Fd()), headerSize+cells*cellSize
	if err := unix.Flock(fd, unix.LOCK_EX|unix.LOCK_NB); errors.Is(err, unix.EWOULDBLOCK) {
		return nil, "", ErrShared
	} else if err != nil {
		return nil, "", err
	}
	if before = folderOf(file); before == "" { // it is new, or of another format
		if err := file.Truncate(0); err != nil {
			return nil, "", err
		}
	}
	if err := unix.Fallocate(fd, 0, 0, int64(size)); err != nil { // or a note could find the file system full
		return nil, "", fmt.Errorf("%s: %w", file.Name(), err)
	}
	mapped, err := unix.Mmap(fd, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, "", err
	}
	copy(mapped[:headerSize], fileMagic+folder+"\x00")
	// The mapping stays until the process ends, so that a late note does no harm.
	return &Marker{
		cells:   unsafe.Slice((*Cell)(unsafe.Pointer(&mapped[headerSize])), cells),
		release: func() error { return errors.Join(unix.Flock(fd, unix.LOCK_UN), file.Close()) },
	}, before, nil
}

// folderOf returns the data folder that a marker's file names, or "".
func folderOf(file *os.File) string {
	header := make([]byte, headerSize)
	if _, err := file.ReadAt(header, 0); err != nil || !bytes.HasPrefix(header, []byte(fileMagic)) {
		return ""
	}
	return unix.ByteSliceToString(header[len(fileMagic):])
}

// Sweep removes the markers of clusters that have been deleted. The folder around a data folder must be gone too: the
// data folder alone is missing for a moment while an old copy takes its place.
func (dir Folder) Sweep() {
	root, err := dir.open()
	if err != nil {
		return // the next start tries again
	}
	defer root.Close()
	entries, _ := fs.ReadDir(root.FS(), ".")
	for _, entry := range entries {
		if !strings.HasSuffix(entry.Name(), fileSuffix) {
			continue
		}
		file, err := root.Open(entry.Name())
		if err != nil {
			continue
		}
		if _, err := os.Stat(filepath.Dir(folderOf(file))); errors.Is(err, fs.ErrNotExist) {
			_ = root.Remove(entry.Name())
		}
		_ = file.Close()
	}
}
