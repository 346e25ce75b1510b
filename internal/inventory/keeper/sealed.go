package keeper

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"

	"github.com/lacuna-archive/lacuna/internal/base/vfs"
	"github.com/lacuna-archive/lacuna/internal/inventory"
)

// A sealed file is a line of JSON, and a line with that line's CRC-32.

var errDamaged = errors.New("it is damaged")

func seal(line []byte) []byte { return fmt.Appendf(nil, "%08x\n", crc32.ChecksumIEEE(line)) }

func readSealed(disk vfs.FS, path string, into any) error {
	data, err := vfs.ReadFile(disk, path)
	if err != nil {
		return err
	}
	line, sum, _ := bytes.Cut(data, []byte("\n"))
	if !bytes.Equal(sum, seal(line)) {
		return errDamaged
	}
	decoder := json.NewDecoder(bytes.NewReader(line))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(into); err != nil {
		return fmt.Errorf("%s: %w (%w)", path, inventory.ErrNewerFormat, err)
	}
	return nil
}

func writeSealed(disk vfs.FS, path string, content any) error {
	return vfs.WriteFileOf(disk, path, func(string) ([]byte, error) { return sealed(content) })
}

func sealed(content any) ([]byte, error) {
	line, err := json.Marshal(content)
	return fmt.Appendf(nil, "%s\n%s", line, seal(line)), err
}
