package keeper

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"strings"

	"github.com/lacuna-archive/lacuna/internal/base/vfs"
	"github.com/lacuna-archive/lacuna/internal/inventory"
)

const identityFormat = 1

// identity says whose disk this is. Its file is sealed.
type identity struct {
	Format int    `json:"format"`
	Node   string `json:"node"`
	// Disk is drawn when the folder is first used.
	Disk    string `json:"disk"`
	Cluster string `json:"cluster,omitempty"`
	// MemberAt is a revision at which the node was a member.
	MemberAt uint64 `json:"member_at,omitempty"`
}

func randomID() string { return strings.ToLower(rand.Text()[:16]) }

func identityPath(dir string) string { return filepath.Join(dir, "identity") }

func loadIdentity(disk vfs.FS, dir, node string) (*identity, error) {
	path, id := identityPath(dir), new(identity)
	switch err := readSealed(disk, path, id); {
	case errors.Is(err, fs.ErrNotExist):
		id = &identity{Format: identityFormat, Node: node, Disk: randomID()}
		if err := disk.MkdirAll(dir); err != nil {
			return nil, err
		}
		return id, id.save(disk, dir)
	case errors.Is(err, errDamaged):
		return nil, fmt.Errorf("%s is damaged; if this is the folder of node %s, remove that file and start again", path, node)
	case err != nil:
		return nil, err
	case id.Format != identityFormat:
		return nil, fmt.Errorf("%s: %w", path, inventory.ErrNewerFormat)
	case id.Node != node:
		return nil, fmt.Errorf("%s belongs to node %q, not %q; correct --name or --data", dir, id.Node, node)
	}
	return id, nil
}

func (id *identity) save(disk vfs.FS, dir string) error {
	return writeSealed(disk, identityPath(dir), id)
}

// removedBy reports whether absence from a snapshot means that the node was removed.
func (id *identity) removedBy(s *inventory.Snapshot) bool {
	return id.MemberAt > 0 && s.Revision > id.MemberAt
}

// remember saves an amended identity, if it differs.
func (k *Keeper) remember(amend func(*identity)) error {
	id := *k.identity.Load()
	if amend(&id); id == *k.identity.Load() {
		return nil
	}
	if err := id.save(k.cfg.FS, k.cfg.Dir); err != nil {
		return err
	}
	k.identity.Store(&id)
	return nil
}
