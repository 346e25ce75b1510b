package keeper

import (
	"errors"
	"path/filepath"
	"reflect"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/base/goldentest"
	"github.com/lacuna-archive/lacuna/internal/base/vfs"
	"github.com/lacuna-archive/lacuna/internal/inventory"
	"github.com/lacuna-archive/lacuna/internal/inventory/steady"
)

func TestSealedFilesKeepTheirFormat(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	for name, content := range map[string]any{
		"identity":     &identity{Format: identityFormat, Node: "n1", Disk: "disk", Cluster: "cluster", MemberAt: 7},
		"replica-mark": &replicaMark{"cluster"},
		"clock":        &clockFile{Format: clockFormat, State: steady.State{Basis: steady.Checked, Time: 1798761600000000, Lag: 5}},
		"clock-booted": &clockFile{clockFormat, steady.State{Basis: steady.Checked, Time: 1798761600000000}, 1798761500000000},
	} {
		err := writeSealed(vfs.OS, path, content)
		data, _ := vfs.ReadFile(vfs.OS, path)
		goldentest.Compare(t, name, "1", data)
		again := reflect.New(reflect.TypeOf(content).Elem()).Interface()
		if err := errors.Join(err, readSealed(vfs.OS, path, again)); err != nil || !reflect.DeepEqual(again, content) {
			t.Errorf("%s: got %+v, %v", name, again, err)
		}
		if err := readSealed(vfs.OS, path, new(struct{ Format int })); !errors.Is(err, inventory.ErrNewerFormat) {
			t.Errorf("%s, read by a program that lacks its fields: %v", name, err)
		}
	}
}
