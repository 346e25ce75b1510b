package keeper

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"

	"github.com/lacuna-archive/lacuna/internal/base/vfs"
)

// replicaMark names the cluster in the replicas' folder. Source ids begin again in each cluster, so its readings
// would belong to other machines in any other. Its file is sealed.
type replicaMark struct {
	Cluster string `json:"cluster"`
}

const markName = "cluster"

// readReplicaMark finds out whose replicas the node has, and refuses them if nothing tells.
func (k *Keeper) readReplicaMark() error {
	dir := k.cfg.ReplicaDir
	if dir == "" {
		return nil
	}
	var mark replicaMark
	err := readSealed(k.cfg.FS, filepath.Join(dir, markName), &mark)
	if k.replicasOf = mark.Cluster; !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, errDamaged) {
		return err
	}
	names, _ := k.cfg.FS.List(dir) // there may be no folder
	if slices.ContainsFunc(names, func(name string) bool { return name == "shards" || name == "log" }) &&
		k.Current().ID == "" && k.identity.Load().Cluster == "" {
		return fmt.Errorf("%s has replicas, but nothing in %s says of which cluster; put that folder back, "+
			"or start this node on an empty --data folder", dir, k.cfg.Dir)
	}
	return nil
}

func (k *Keeper) markReplicas(cluster string) {
	if dir := k.cfg.ReplicaDir; dir != "" && k.replicasOf == "" && k.cfg.FS.MkdirAll(dir) == nil {
		_ = writeSealed(k.cfg.FS, filepath.Join(dir, markName), replicaMark{cluster}) // or else the next start does
	}
}

// checkOneCluster refuses a data folder whose parts name different clusters.
func (k *Keeper) checkOneCluster() error {
	named := []string{k.Current().ID, k.identity.Load().Cluster, k.replicasOf}
	for _, other := range named {
		if first := cmp.Or(named...); other != "" && other != first {
			return fmt.Errorf("%s mixes files of the clusters %s and %s; start this node on an empty --data folder",
				filepath.Dir(k.cfg.Dir), other, first)
		}
	}
	return nil
}

// The operator's word that a disk is current cannot be true of a ledger that was empty or damaged. A file says so
// until the node has caught up, since the ledger looks whole again at the next start.

func (k *Keeper) behindPath() string { return filepath.Join(k.cfg.Dir, "behind") }

func (k *Keeper) noteWhetherBehind() {
	if k.wasBehind = k.Current().ID == "" || k.ledger.WasDamaged(); k.wasBehind {
		_ = vfs.WriteFile(k.cfg.FS, k.behindPath(), []byte("The ledger has not caught up since it was lost.\n")) // this start knows
		return
	}
	_, err := vfs.ReadFile(k.cfg.FS, k.behindPath())
	k.wasBehind = !errors.Is(err, fs.ErrNotExist)
}

func (k *Keeper) noLongerBehind() {
	if k.wasBehind && k.caughtUp.Load() && k.save(k.ctx) == nil {
		_ = k.cfg.FS.RemoveAll(k.behindPath()) // or else the next start does
	}
}

// MayTrustDisk tells whether the operator's word that the disk is current would be believed.
func (k *Keeper) MayTrustDisk() bool { return !k.wasBehind || k.caughtUp.Load() }

// TrustsDisk tells whether the operator has given that word, and it is believed.
func (k *Keeper) TrustsDisk() bool { return k.cfg.TrustDisk && k.MayTrustDisk() }
