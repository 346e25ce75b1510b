package keeper

import (
	"bytes"
	"log/slog"
	"strings"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/base/vfs"
	"github.com/lacuna-archive/lacuna/internal/base/vfs/memfs"
)

func TestDamagedIdentityIsReplacedUnlessItNamesAnotherNode(t *testing.T) {
	disk, log := memfs.New(), slog.New(slog.DiscardHandler)
	if _, err := loadIdentity(disk, "d", "n1", log); err != nil {
		t.Fatal(err)
	}
	sound, _ := vfs.ReadFile(disk, identityPath("d"))
	load := func(data []byte, node string) error {
		if err := vfs.WriteFile(disk, identityPath("d"), data); err != nil {
			t.Fatal(err)
		}
		_, err := loadIdentity(disk, "d", node, log)
		return err
	}
	for bit := range 8 * len(sound) {
		flipped := bytes.Clone(sound)
		flipped[bit/8] ^= 1 << (bit % 8)
		for _, damaged := range [][]byte{flipped, sound[:bit/8], make([]byte, bit/8)} {
			err := load(damaged, "n1")
			aside, _ := vfs.ReadFile(disk, identityPath("d")+".damaged")
			if err != nil || !bytes.Equal(aside, damaged) {
				t.Fatalf("%q was not set aside: %v", damaged, err)
			}
		}
	}
	if err := load(sound[:len(sound)-3], "n2"); err == nil || !strings.Contains(err.Error(), `belong to node "n1"`) {
		t.Errorf("n2 starts in the folder of n1: %v", err)
	}
}
