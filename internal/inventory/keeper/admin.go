package keeper

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/lacuna-archive/lacuna/internal/inventory"
	"github.com/lacuna-archive/lacuna/internal/peer"
)

// Each node's credentials name an admin token, which it adds to the inventory if it leads. While new credentials are
// being handed out, only some nodes know of that token.

// adminsTimeout is how long a token's refusal waits for a peer.
const adminsTimeout = time.Second

// IsFirstAdmin reports whether a hash is that of the token which this node, or a peer that answers, would add as the leader.
func (k *Keeper) IsFirstAdmin(ctx context.Context, hash [32]byte) bool {
	if own := k.firstAdmin(); own != nil && own.Hash == hash {
		return true
	}
	hashes, _ := k.admins.do(ctx, k.askAdmins) // it fails only if the caller has left
	return slices.Contains(hashes, hash)
}

func (k *Keeper) askAdmins() ([][32]byte, error) {
	ctx, cancel := context.WithTimeout(k.ctx, adminsTimeout)
	defer cancel()
	answers := callAll[[32]byte](ctx, k, k.healthyPeers(), peer.Query, methodAdmin, struct{}{})
	return slices.Collect(maps.Values(answers)), nil
}

func (k *Keeper) tellAdmin(context.Context, struct{}) (hash [32]byte, _ error) {
	if own := k.firstAdmin(); own != nil {
		hash = own.Hash
	}
	return hash, nil
}

func (k *Keeper) firstAdmin() *inventory.Token {
	if k.cfg.FirstAdmin == nil {
		return nil
	}
	admin := k.cfg.FirstAdmin()
	admin.Created = k.cfg.Now().UnixMilli()
	return admin
}
