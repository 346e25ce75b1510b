package keeper

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"time"

	"github.com/lacuna-archive/lacuna/internal/base/sleep"
	"github.com/lacuna-archive/lacuna/internal/placement"
)

const (
	// keyEvery is how often a node looks whether it has been given another kind of key.
	keyEvery = 2 * time.Second
	// revokedGrace is how long a revoked key's connections last. A node that ran until its removal may also make
	// new ones in that time, since it must ask a peer to hear of it.
	revokedGrace = 2 * time.Second
)

func (k *Keeper) key() placement.Key {
	if k.cfg.Key == nil {
		return ""
	}
	if k.signer == nil {
		return k.cfg.Key()
	}
	return k.cfg.Key().With(k.signer.Public().(ed25519.PublicKey))
}

// secretFile is drawn at the first start with credentials, and never leaves the node. It is sealed.
type secretFile struct {
	Secret string `json:"secret"`
}

// loadSigner finds the key that tells this node from others with the same certificate. On a disk that takes none, it goes without.
func (k *Keeper) loadSigner() error {
	if k.cfg.Key == nil {
		return nil
	}
	var file secretFile
	path := filepath.Join(k.cfg.Dir, "secret")
	switch err := readSealed(k.cfg.FS, path, &file); {
	case errors.Is(err, fs.ErrNotExist), errors.Is(err, errDamaged):
		file.Secret = rand.Text()
		if err := writeSealed(k.cfg.FS, path, file); err != nil {
			k.log.Warn("cannot save the node's secret; the next start tries again", "error", err)
			return nil
		}
	case err != nil:
		return err
	}
	seed := sha256.Sum256([]byte(file.Secret))
	k.signer = ed25519.NewKeyFromSeed(seed[:])
	return nil
}

func (k screen) Signer() ed25519.PrivateKey { return k.signer }

func (k screen) Certified(node string, ownKey bool, proved ed25519.PublicKey) (revoked bool, _ error) {
	key := placement.SharedKey.With(proved)
	if ownKey {
		key = placement.OwnKey
	}
	if had, ok := k.parting.Load(node); ok && had.(placement.Key).Covers(key) {
		return false, nil
	}
	err := k.Current().CheckKey(node, key)
	return errors.Is(err, placement.ErrRevoked), err
}

// followKeys ends the connections of those whom a change of the cluster shuts out.
func (k *Keeper) followKeys(before, after *placement.Cluster) {
	for _, n := range after.Nodes {
		if n.State == placement.Leaving && k.peers.Healthy(n.Name) {
			k.parting.Store(n.Name, n.Key)
		} else {
			k.parting.Delete(n.Name)
		}
	}
	if before == nil || slices.Equal(before.Sharers(), after.Sharers()) && slices.Equal(before.Revoked, after.Revoked) &&
		before.SharedKeyLeft == after.SharedKeyLeft && before.ID == after.ID {
		return
	}
	k.tasks.Go(func() {
		if sleep.For(k.ctx, revokedGrace) != nil {
			return
		}
		for _, n := range before.Nodes {
			if _, stays := after.Node(n.Name); !stays {
				k.parting.Delete(n.Name)
			}
		}
		k.peers.CheckKeysAgain()
	})
}

// stopIfTold fails the node once a peer has found its twin, or says that it was removed while it was away.
func (k *Keeper) stopIfTold() {
	for {
		select {
		case err := <-k.peers.Twin():
			k.fail(err)
		case err := <-k.peers.PutBack():
			k.failAsPutBack(err)
		case err := <-k.peers.Revoked():
			if k.identity.Load().MemberAt > 0 {
				err = fmt.Errorf("%w (%w)", ErrRemoved, err)
			}
			k.fail(err)
		case <-k.ctx.Done():
			return
		}
	}
}
