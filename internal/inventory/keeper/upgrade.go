package keeper

import (
	"context"
	"net/http"
	"time"

	"github.com/lacuna-archive/lacuna/internal/base/sleep"
	"github.com/lacuna-archive/lacuna/internal/inventory"
	"github.com/lacuna-archive/lacuna/internal/placement"
	"github.com/lacuna-archive/lacuna/wire"
)

// upgradePatience is time for the leader to hear from every member, and to switch the features on.
const upgradePatience = 15 * time.Second

// EndUpgrade ends an upgrade that waits for an administrator's word on some pauses.
func (k *Keeper) EndUpgrade(ctx context.Context, pauses wire.Pauses) error {
	_, err := k.request(ctx, request{EndUpgrade: &pauses})
	return err
}

// endUpgrade holds the word only while it waits, so a request that has failed decides nothing later.
func (l *leader) endUpgrade(ctx context.Context, r request) (*inventory.Snapshot, error) {
	if err := r.By.check(l.Current(), l.now()); err != nil {
		return nil, err
	}
	if l.Current().Features >= placement.ToldFeatures {
		return nil, wire.Errorf(http.StatusConflict, wire.CodeConflict, "the upgrade has ended already, so nothing waits for this")
	}
	l.pauses.Store(r.EndUpgrade)
	defer l.pauses.CompareAndSwap(r.EndUpgrade, nil)
	ctx, cancel := context.WithTimeout(ctx, upgradePatience)
	defer cancel()
	for l.Current().Features < placement.ToldFeatures {
		if sleep.For(ctx, retryEvery) != nil {
			return nil, wire.UnknownOutcomef("the upgrade has not ended: every node must be up and run this lacuna, " +
				"and the time must not be in doubt; see lacuna status")
		}
	}
	return l.Current(), nil
}
