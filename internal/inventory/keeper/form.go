package keeper

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/lacuna-archive/lacuna/internal/inventory"
	"github.com/lacuna-archive/lacuna/internal/peer"
	"github.com/lacuna-archive/lacuna/internal/placement"
)

// Formation has one step, so a crash cannot leave it half done. Each founder first saves an id for
// its empty disk. The founder whose name sorts first waits until all say that they are empty, and
// writes revision 1, which names those disks. The others take it like any other revision, before
// or after a restart. A disk that is emptied later has another id, and so is no founder's.

const helloTimeout = time.Second

// hello is what a node says about itself.
type hello struct {
	Node      placement.Node
	Life      string
	Disk      string
	Cluster   string // empty if the node is
	Founders  []string
	Now       int64
	Features  placement.Features
	CellLabel string
	// Listening says that it has only just started, and CalledBy names a member of a cluster that has dialed it.
	Listening bool   `json:",omitempty"`
	CalledBy  string `json:",omitempty"`
	// Claimed says that a running node which it does not know takes it for a member.
	Claimed bool `json:",omitempty"`
}

func (k *Keeper) founders() []string { return slices.Sorted(maps.Keys(k.cfg.Peers)) }

func (k *Keeper) tellHello(context.Context, struct{}) (hello, error) {
	id := k.identity.Load()
	h := hello{Node: k.cfg.self(), Life: k.life, Disk: id.Disk, Founders: k.founders(), Now: k.cfg.Now().UnixMilli()}
	h.Node.Key = k.key()
	h.Features, h.CellLabel, h.Claimed = k.cfg.features.Newest, k.cfg.CellLabel, k.isClaimed()
	h.Cluster, h.Listening = cmp.Or(k.Current().ID, id.Cluster, k.replicasOf), k.callers.isListening()
	if c, called := k.callers.find(func(c caller) bool { return c.cluster != "" }); called {
		h.CalledBy = c.name
	}
	return h, nil
}

// findCluster returns once the ledger holds a cluster, founded here or taken from a peer.
func (k *Keeper) findCluster() error {
	for wait := 5 * time.Millisecond; k.Current().ID == ""; wait = min(2*wait, 100*time.Millisecond) {
		if err := k.lookAround(); err != nil {
			return err
		}
		_, changed := k.ledger.Watch()
		if k.Current().ID != "" {
			break
		}
		select {
		case <-changed:
		case <-time.After(wait):
		case <-k.ctx.Done():
			return k.ctx.Err()
		}
	}
	cluster := k.Current().ID
	if err := k.checkOneCluster(); err != nil {
		return err
	}
	if asked := k.cfg.CellLabel; asked != "" && asked != k.Current().CellLabel {
		return fmt.Errorf("this cluster was not founded with --cell-label %s, and that cannot change: "+
			"leave the flag out, or restore a backup into a new cluster that has it", asked)
	}
	k.takeMarker()
	k.peers.SetCluster(cluster)
	k.setPeers(k.Current().Cluster)
	k.markReplicas(cluster)
	return k.remember(func(id *identity) { id.Cluster = cluster })
}

// lookAround takes the cluster from a peer that has it, or founds it if the time has come.
func (k *Keeper) lookAround() error {
	ctx, cancel := context.WithTimeout(k.ctx, helloTimeout)
	defer cancel()
	founders := k.founders()
	_, founder := k.cfg.Peers[k.cfg.Name]
	// Of many founders, only the first asks them all. It brings the others its result.
	asked := founders
	if founder && founders[0] != k.cfg.Name && len(founders) > 5 {
		asked = append(slices.Clone(founders[:4]), founders[time.Now().UnixNano()%int64(len(founders))])
	}
	hellos := callAll[hello](ctx, k, asked, peer.Live, methodHello, struct{}{})
	var obstacles []string
	for _, name := range asked {
		switch h, answered := hellos[name]; {
		case !answered:
			obstacles = append(obstacles, fmt.Sprintf("%s does not answer (%v)", name, k.peers.Trouble(name)))
		case h.Cluster != "" && name == k.cfg.Name:
			obstacles = append(obstacles, fmt.Sprintf("its data folder has files of the cluster %s, so it can join no other "+
				"unless it is started on an empty folder; move this one aside and keep it, since it may hold the only copy of saved readings", h.Cluster))
		case h.Cluster != "":
			if obstacle := k.obstacleToJoining(name, h.Cluster); obstacle != "" {
				obstacles = append(obstacles, obstacle)
				continue
			}
			if _, err := k.sync(k.ctx, name); err == nil && k.Current().ID != "" {
				return nil
			}
			obstacles = append(obstacles, name+" is a member of a cluster, but has not supplied its inventory")
		case h.CalledBy != "":
			obstacles = append(obstacles, fmt.Sprintf("%s counts %s as a member of its cluster, and has yet to supply the "+
				"inventory; if that cluster is gone for good, restart %[2]s", h.CalledBy, name))
		case founder && !slices.Equal(h.Founders, founders):
			obstacles = append(obstacles, fmt.Sprintf("%s was given other --peers (%s)", name, strings.Join(h.Founders, ", ")))
		case founder && h.CellLabel != k.cfg.CellLabel:
			obstacles = append(obstacles, fmt.Sprintf("%s was given another --cell-label (%q)", name, h.CellLabel))
		}
	}
	switch {
	case len(obstacles) > 0:
		k.waitFor("it waits to form or join a cluster: " + strings.Join(obstacles[:min(len(obstacles), 5)], "; "))
	case !founder:
		k.waitFor("it waits to join, but the nodes in --peers have not formed a cluster")
	case len(founders) < placement.Replicas:
		return fmt.Errorf("a new cluster needs at least %d nodes, and --peers names %d", placement.Replicas, len(founders))
	case founders[0] != k.cfg.Name:
		k.waitFor("it waits for " + founders[0] + " to hear from every founding node")
	case slices.ContainsFunc(founders, func(name string) bool { return hellos[name].Listening }):
		k.waitFor("it listens for members of an existing cluster before it founds one")
	default:
		return k.found(hellos)
	}
	return nil
}

// obstacleToJoining keeps a member that has lost its disk out of another cluster, which a node in its --peers may be in by now.
func (k *Keeper) obstacleToJoining(through, cluster string) string {
	listening := k.callers.isListening()
	if c, called := k.callers.find(func(c caller) bool { return c.cluster != "" && c.cluster != cluster }); called {
		return fmt.Sprintf("%s is in the cluster %s, but %s counts this node as a member of the cluster %s; "+
			"if that one is gone for good, restart this node", through, cluster, c.name, c.cluster)
	}
	if _, member := k.callers.find(func(c caller) bool { return c.cluster == cluster }); listening && !member {
		return "it listens for members of another cluster before it joins that of " + through
	}
	return ""
}

func (k *Keeper) found(hellos map[string]hello) error {
	var nodes []placement.Node
	var clocks []int64
	features := k.cfg.features.Newest
	for _, h := range hellos {
		features = min(features, h.Features)
		h.Node.FoundingDisk = h.Disk
		nodes, clocks = append(nodes, h.Node), append(clocks, h.Now)
	}
	first := inventory.FoundInCells(randomID(), nodes, placement.NoHorizon, k.cfg.CellLabel)
	first.Horizon = first.Cluster.AgreedHorizon(clocks)
	first.Cluster.Features, first.Cluster.ExpiresLate = features, true
	first.Cluster.Witnessed = first.Cluster.CanWitness()
	giveReceiptKey(first.Cluster)
	for i, n := range first.Cluster.Nodes {
		first.Cluster.Nodes[i].Key = first.Cluster.KeyToRecord(n.Key)
	}
	if admin := k.firstAdmin(); admin != nil {
		first.Tokens = []inventory.Token{*admin}
	}
	k.log.Info("founding a cluster", "cluster", first.Cluster.ID, "nodes", len(nodes), "shards", len(first.Cluster.Shards))
	return k.ledger.Take(first.Encode())
}
