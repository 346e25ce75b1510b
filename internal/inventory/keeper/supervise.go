package keeper

import (
	"context"
	"slices"
	"time"

	"github.com/lacuna-archive/lacuna/internal/inventory"
	"github.com/lacuna-archive/lacuna/internal/peer"
	"github.com/lacuna-archive/lacuna/internal/placement"
)

const (
	// defaultLostAfter is the silence after which a node loses its vote and its unfinished moves.
	defaultLostAfter = 10 * time.Second
	// freshFor, times that, outlasts the 30 s after which a shard's other replicas fence a silent one out.
	freshFor   = 4
	surveyIdle = 500 * time.Millisecond
	surveyBusy = 100 * time.Millisecond
	// cutOffPatience is how long a leader stays while no request can get to it.
	cutOffPatience = 1200 * time.Millisecond
)

// report is what a node tells the leader.
type report struct {
	// ExpiryTime is the time that it is sure has passed, and Retention its flag.
	ExpiryTime, Retention int64
	Shards                map[int]placement.ShardReport
	// NoVote says why the node could not vote in Raft, if it could not.
	NoVote   string
	Revision uint64
	// CutOff says that the node cannot call the leader, although the leader can call it.
	CutOff bool
	// CanSpread says that it reaches two holders of every shard, as a leader must to acknowledge a change.
	CanSpread bool
	// WaitsToStop says that it has been told to stop, and stays until a silent voter is dropped.
	WaitsToStop bool `json:",omitempty"`
	// Full says that its disk has no room, or fails writes. LogFails says that Raft's last write there did, or hangs.
	Full, LogFails bool `json:",omitempty"`
	// Unopened says that failing reads keep it from opening its replicas.
	Unopened bool `json:",omitempty"`
	// Idle says that its replicas are not open yet, or that their disk hangs, or fails writes though it has room.
	Idle bool `json:",omitempty"`
	// Disk is told from DatedFeatures on. An earlier leader would undo the moves that it causes.
	Disk placement.Disk `json:",omitzero"`
	// Features is the newest set that its program has.
	Features placement.Features
}

func (k *Keeper) tellReport(_ context.Context, leader string) (report, error) {
	k.lastLeader.Store(&leader)
	r := report{
		ExpiryTime: k.expiryTime(), Retention: k.cfg.self().Retention,
		NoVote: k.group.Waiting(), Revision: k.Current().Revision,
	}
	r.CutOff, r.Features = !k.peers.Healthy(leader), k.cfg.features.Newest
	r.CanSpread = k.Current().MeetsEveryBarrier(k.peers.Healthy)
	r.WaitsToStop = k.leaving.Load() && k.isNeededToHeal()
	r.LogFails = k.group.DiskError() != nil || k.group.Hangs(k.cfg.lostAfter)
	r.Full = r.LogFails || k.cfg.Full != nil && k.cfg.Full()
	r.Unopened = k.cfg.Unopened != nil && k.cfg.Unopened()
	r.Idle = k.cfg.Idle != nil && k.cfg.Idle()
	if k.cfg.Disk != nil && k.Current().Features >= placement.DatedFeatures {
		r.Disk = k.cfg.Disk()
	}
	if k.cfg.Shards != nil {
		r.Shards = k.cfg.Shards()
	}
	return r, nil
}

func (k *Keeper) gatherReports(ctx context.Context, c *placement.Cluster) map[string]report {
	ctx, cancel := context.WithTimeout(ctx, k.group.Stretch(helloTimeout))
	defer cancel()
	return callAll[report](ctx, k, k.healthy(c), peer.Live, methodReport, k.cfg.Name)
}

func (k *Keeper) healthy(c *placement.Cluster) []string {
	return slices.DeleteFunc(c.Names(), func(name string) bool { return !k.peers.Healthy(name) })
}

func (l *leader) warnOfDelay(err error) {
	if err != nil && l.lasting.Err() == nil {
		l.log.Warn("cannot change the cluster yet", "error", err)
	}
}

// supervise heals the Raft group, moves seats and advances the horizon, for as long as the reign
// lasts. Silence is timed from the start of the reign, so a change of leader only delays a replacement.
func (l *leader) supervise() {
	heard, inReach := map[string]time.Time{}, time.Now()
	copies, idle := copyWatch{}, map[string]time.Time{}
	for {
		c := l.Current().Cluster
		reports := l.gatherReports(l.lasting, c)
		heard = stillSilent(c, reports, heard)
		better := betterLeader(c, reports, l.cfg.Name)
		if !outOfReach(reports) && better == "" {
			inReach = time.Now()
		} else if time.Since(inReach) > l.group.Stretch(cutOffPatience) {
			l.log.Warn("giving up the lead, since this node is cut off from others; " +
				"check its address in --peers, and any firewall")
			if better == "" {
				l.abdicate()
			} else {
				l.warnOfDelay(l.reign.HandOver(better))
			}
			inReach = time.Now()
		}
		survey := &placement.Survey{
			Shards: map[string]map[int]placement.ShardReport{}, Disks: map[string]placement.Disk{},
			Lost: map[string]bool{}, Dead: map[string]bool{},
		}
		for name, r := range reports {
			survey.Shards[name], survey.Disks[name] = r.Shards, r.Disk
		}
		survey.Unfit = copies.unfit(c, reports, time.Now(), max(l.cfg.ReplaceAfter, leastCopyPatience))
		l.cramped.Store(mostAreFull(c.Voters, reports))
		lostAfter := l.cfg.lostAfter
		if hurried(reports) {
			lostAfter = min(lostAfter, lostBeforeAStop)
		}
		survey.Fresh = map[string]bool{}
		for name, since := range heard {
			survey.Lost[name] = time.Since(since) > lostAfter
			survey.Fresh[name] = time.Since(since) < freshFor*l.cfg.lostAfter
		}
		idle = stillSilent(c, opened(reports), idle)
		for name, since := range idle {
			survey.Dead[name] = time.Since(since) > l.cfg.ReplaceAfter
		}
		for _, err := range []error{l.healVoters(reports, survey), l.rebalance(survey), l.expire(reports), l.seedAdmin()} {
			l.warnOfDelay(err)
		}
		l.warnOfDelay(l.switchFeaturesOn(reports))
		l.warnOfDelay(l.noteWitnessed(reports))
		l.updateStragglers(reports)
		l.RenewReceipt()
		wait := surveyIdle
		if len(c.Voters) < c.WantedVoters() || c.Moves() > 0 {
			wait = surveyBusy
		}
		select {
		case <-l.lasting.Done():
			return
		case <-l.nudge:
		case <-time.After(wait):
		}
	}
}

// outOfReach tells whether others report, and only the leader can call itself. Raft is content
// with that, since a leader makes all the calls.
func outOfReach(reports map[string]report) bool {
	callers := 0
	for _, r := range reports {
		if !r.CutOff {
			callers++
		}
	}
	return len(reports) > 1 && callers <= 1
}

// betterLeader names a voter that reaches enough nodes to spread a change, if the leader does not.
// Raft is content with such a leader too, as long as it has a majority of the voters.
func betterLeader(c *placement.Cluster, reports map[string]report, leader string) string {
	for _, name := range c.Voters {
		if !reports[leader].CanSpread && reports[name].CanSpread && reports[name].NoVote == "" {
			return name
		}
	}
	return ""
}

// stillSilent returns since when each member without a report has been silent.
func stillSilent(c *placement.Cluster, reports map[string]report, before map[string]time.Time) map[string]time.Time {
	silent := map[string]time.Time{}
	for _, name := range c.Names() {
		if _, reported := reports[name]; reported {
			continue
		}
		if silent[name] = before[name]; silent[name].IsZero() {
			silent[name] = time.Now()
		}
	}
	return silent
}

// updateStragglers begins a sync with each node that is behind.
func (l *leader) updateStragglers(reports map[string]report) {
	for name, r := range reports {
		if r.Revision < l.Current().Revision {
			go l.SyncWith(l.lasting, name) //nolint:errcheck // the next survey tries again
		}
	}
}

func (l *leader) healVoters(reports map[string]report, survey *placement.Survey) error {
	fit := func(node string) bool { r, ok := reports[node]; return ok && r.NoVote == "" && !r.LogFails }
	c, voters := l.Current().Cluster, l.group.Voters()
	// A voter that takes no entries counts as lost, but only for the sake of a node that could.
	hasRelief := slices.ContainsFunc(c.Nodes, func(n placement.Node) bool {
		return n.State == placement.Active && fit(n.Name) && !reports[n.Name].Full && !slices.Contains(voters, n.Name)
	})
	lost := func(node string) bool { return survey.Lost[node] || hasRelief && reports[node].LogFails }
	var err error
	switch add, remove := c.HealVoters(voters, fit, lost); {
	case add != "":
		l.log.Info("adding a voter", "voter", add)
		err = l.reign.AddVoter(add)
	case remove != "":
		l.log.Info("removing a voter", "voter", remove)
		err = l.reign.RemoveVoter(remove)
	default:
		err = l.reign.WithdrawAnnouncements()
	}
	if voters := l.group.Voters(); err == nil && l.reign.Lasts() && !slices.Equal(voters, l.Current().Voters) {
		_, err = l.editCluster(func(c *placement.Cluster) (*placement.Cluster, error) {
			next := c.Clone()
			next.Voters = voters
			return next, nil
		})
	}
	return err
}

func (l *leader) rebalance(survey *placement.Survey) error {
	before := l.Current().Cluster
	next := before.Rebalance(survey)
	if next == nil {
		return nil
	}
	s, err := l.editCluster(func(c *placement.Cluster) (*placement.Cluster, error) {
		if c != before {
			return nil, nil // plan again after the next survey
		}
		return next, nil
	})
	if err == nil {
		l.logMoves(before, s.Cluster)
	}
	return err
}

func (l *leader) logMoves(before, after *placement.Cluster) {
	for i, shard := range after.Shards {
		for seat, now := range shard.Seats {
			if was := before.Shards[i].Seats[seat]; was != now {
				l.log.Info("moved a replica", "shard", i, "from", was.Node, "to", now.Node)
			}
		}
	}
	for _, name := range before.Names() {
		if _, member := after.Node(name); !member {
			l.log.Info("removed a node", "removed", name)
		}
	}
}

// seedAdmin gives a cluster that got its credentials after formation their admin token.
func (l *leader) seedAdmin() error {
	admin := l.firstAdmin()
	if admin == nil {
		return nil
	}
	if _, known := l.Current().Token(admin.Hash); known {
		return nil
	}
	_, err := l.edit(func(s *inventory.Snapshot) (*inventory.Change, error) { return s.AddToken(*admin) })
	return err
}
