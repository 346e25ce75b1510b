package keeper

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/lacuna-archive/lacuna/internal/base/sleep"
	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/internal/inventory"
	"github.com/lacuna-archive/lacuna/internal/peer"
	"github.com/lacuna-archive/lacuna/internal/placement"
	"github.com/lacuna-archive/lacuna/wire"
)

const (
	// leaderPatience is how long a request waits for a leader to be elected.
	leaderPatience = 5 * time.Second
	// requestTimeout leaves time for the largest declaration.
	requestTimeout = time.Minute
	// silentLeader is how long a request waits for a leader that has stopped answering heartbeats.
	silentLeader = 400 * time.Millisecond
	// codeNotLeader marks an error after which a request should go to another voter.
	codeNotLeader = "not_leader"
)

// request asks the leader for one change. Copies of it may arrive at any time, so it is either idempotent or has a ticket.
type request struct {
	Declare      *wire.Declaration `json:",omitempty"`
	Join         *joinRequest      `json:",omitempty"`
	SetState     *placement.Node   `json:",omitempty"`
	AddToken     *inventory.Token  `json:",omitempty"`
	RevokeToken  *string           `json:",omitempty"`
	SetRetention *retentionRequest `json:",omitempty"`
	Spread       *wire.Spread      `json:",omitempty"`
	// SetRetentionOf has a name. It is a field of its own, so that no earlier program can take it for the cluster's.
	SetRetentionOf *retentionRequest `json:",omitempty"`
	// RecallHorizon is a confirmed time, and FreeMachine the name of one to reset.
	RecallHorizon *int64         `json:",omitempty"`
	FreeMachine   *string        `json:",omitempty"`
	Pardon        *pardonRequest `json:",omitempty"`
	EndUpgrade    *wire.Pauses   `json:",omitempty"`
	// SetBackdating is the new span, in milliseconds.
	SetBackdating *int64 `json:",omitempty"`
	// EndSeries names the series of receipts that is to be void.
	EndSeries *string           `json:",omitempty"`
	NoteOwn   []catalog.OwnNote `json:",omitempty"`

	// Refit is a declaration with [wire.Restore.Refit].
	Refit *wire.Declaration `json:",omitempty"`

	By     *authority `json:",omitempty"`
	Ticket *Ticket    `json:",omitempty"`
	// Undated says that the ticket is the node's own, so the request may have been made at any time before.
	Undated bool `json:",omitempty"`
	// Relay asks a node that does not lead to pass the request to the one that does.
	Relay bool `json:",omitempty"`
}

type joinRequest struct {
	Node placement.Node
	Life string
}

// outcome names a snapshot that holds the change.
type outcome struct{ Revision, Version uint64 }

func outcomeOf(s *inventory.Snapshot) outcome { return outcome{s.Revision, s.Version} }

// notLeader ends an attempt that may have reached Raft's log.
func notLeader(cause any) error {
	return wire.Errorf(http.StatusServiceUnavailable, codeNotLeader, "%v", cause)
}

// untaken is notLeader for an attempt that has certainly come to nothing.
func untaken(cause any) error {
	return wire.Errorf(http.StatusMisdirectedRequest, codeNotLeader, "%v", cause)
}

// unconfirmed marks an error, if any, that came after a change may have been committed.
func unconfirmed(err error) error {
	e, known := errors.AsType[*wire.Error](err)
	switch {
	case err == nil, known && (e.Code == codeNotLeader || e.Code == wire.CodeUnknownOutcome):
		return err
	case known:
		return wire.UnknownOutcomef("%s", e.Message)
	}
	return wire.UnknownOutcomef("%v", err)
}

// AddToken returns once a token is valid on every node.
func (k *Keeper) AddToken(ctx context.Context, t inventory.Token) error {
	t.Created = k.now()
	return k.set(ctx, request{AddToken: &t})
}

// RevokeToken returns once no node makes a change on the token's authority.
func (k *Keeper) RevokeToken(ctx context.Context, name string) error {
	return k.set(ctx, request{RevokeToken: &name})
}

// SetBackdating sets how far back write tokens may date their sites' past.
func (k *Keeper) SetBackdating(ctx context.Context, span int64) error {
	if _, err := k.Current().SetBackdating(span); err != nil { // an earlier leader would not know the request
		return err
	}
	return k.set(ctx, request{SetBackdating: &span})
}

// SetState begins to drain or remove a node, or makes it active again.
func (k *Keeper) SetState(ctx context.Context, node string, state placement.NodeState) error {
	return k.set(ctx, request{SetState: &placement.Node{Name: node, State: state}})
}

// Removed tells whether this node has been taken out of the cluster. That is final.
func (k *Keeper) Removed() bool {
	s := k.Current()
	_, member := s.Node(k.cfg.Name)
	return !member && k.identity.Load().removedBy(s)
}

// SpreadRegion begins to move a region to so many cells; see [inventory.Snapshot.SpreadRegion].
func (k *Keeper) SpreadRegion(ctx context.Context, spread wire.Spread) error {
	return k.set(ctx, request{Spread: &spread})
}

// request finds the leader, and returns once the change is spread and in this node's ledger. If the change
// may take effect in spite of an error, that has wire.CodeUnknownOutcome.
func (k *Keeper) request(ctx context.Context, r request) (outcome, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	r.By = authorityOf(ctx)
	began := time.Now()
	taken := false // by some leader, perhaps
	failure := func(err error) error {
		if taken {
			return unconfirmed(err)
		}
		return err
	}
	for attempt := 0; ; attempt++ {
		node := k.guessLeader(attempt)
		// Once each voter was tried, the link to the leader may be cut. A node that joins may have none.
		r.Relay = attempt >= 2*len(k.Current().Voters) || r.Join != nil
		out, err := k.forward(ctx, node, r)
		refusal, replied := errors.AsType[*wire.Error](err)
		switch {
		case err == nil:
			k.lastLeader.Store(&node)
			behind := func() bool { return k.Current().Revision < out.Revision }
			if behind() {
				_, _ = k.sync(ctx, node) // should this fail, the refresh makes up for it
			}
			if behind() {
				_, err = k.Refresh(ctx)
			}
			return out, unconfirmed(err)
		case replied && refusal.Code != codeNotLeader && refusal.Temporary():
			return out, failure(err)
		case replied && refusal.Code != codeNotLeader:
			return out, err
		}
		taken = taken || !replied || refusal.Status != http.StatusMisdirectedRequest
		if time.Since(began) > k.group.Stretch(leaderPatience) || sleep.For(ctx, retryEvery) != nil {
			return out, failure(k.noLeader())
		}
	}
}

// VoterWaiting returns what keeps this node from voting, or "" if it votes or is no voter.
func (k *Keeper) VoterWaiting() string {
	if !slices.Contains(k.Current().Voters, k.cfg.Name) {
		return ""
	}
	return k.group.Waiting()
}

func (k *Keeper) noLeader() error {
	message := "the inventory has no leader that node %s can reach; a majority of its voters %v must be up"
	if waiting := k.group.Waiting(); waiting != "" {
		if k.MayTrustDisk() {
			waiting += ", unless it is started with --trust-disk (or run lacuna node trust there)"
		}
		return wire.Unavailablef(message+", and this node has restarted: %s", k.cfg.Name, k.Current().Voters, waiting)
	}
	return wire.Unavailablef(message, k.cfg.Name, k.Current().Voters)
}

func (k *Keeper) knownLeader() string {
	if known := k.group.Leader(); known != "" && slices.Contains(k.Current().Voters, k.cfg.Name) {
		return known
	}
	return *k.lastLeader.Load()
}

// guessLeader tries what is known first, and then each voter in turn.
func (k *Keeper) guessLeader(attempt int) string {
	voters, known := k.Current().Voters, k.knownLeader()
	if known != "" && attempt%2 == 0 {
		return known
	}
	if !k.Current().Records(k.cfg.self()) {
		voters = slices.Concat(k.founders(), voters) // it can reach only those in --peers
	}
	return voters[attempt/2%len(voters)]
}

// forward makes one attempt, which it abandons if the node falls silent: at once if another has taken the lead.
func (k *Keeper) forward(ctx context.Context, node string, r request) (outcome, error) {
	if node == k.cfg.Name {
		return k.takeRequest(ctx, r)
	}
	if !k.peers.Healthy(node) {
		return outcome{}, untaken(node + " does not answer")
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	believed := k.knownLeader()
	go func() {
		defer cancel()
		for heard := time.Now(); time.Since(heard) < k.group.Stretch(silentLeader) && sleep.For(ctx, retryEvery) == nil; {
			if k.peers.Healthy(node) {
				heard = time.Now()
			} else if !slices.Contains([]string{"", believed, node}, k.knownLeader()) {
				return
			}
		}
	}()
	return call[outcome](ctx, k, node, peer.Query, methodRequest, r)
}

// takeRequest is the leader's end of request.
func (k *Keeper) takeRequest(ctx context.Context, r request) (outcome, error) {
	l := k.leader.Load()
	if l == nil {
		if leader := k.knownLeader(); r.Relay && leader != "" {
			r.Relay = false
			return k.forward(ctx, leader, r)
		}
		return outcome{}, untaken(k.cfg.Name + " does not lead")
	}
	var s *inventory.Snapshot
	var err error
	switch {
	case r.Declare != nil:
		return l.declare(ctx, r)
	case r.Join != nil:
		// Joining waits for no shard, since the newcomer may be what a shard lacks.
		if s, err = l.join(ctx, r.Join); err != nil {
			return outcome{}, err
		}
		return outcomeOf(s), nil
	case r.SetState != nil:
		s, err = l.decide(r, fmt.Sprintf("the state of node %.70q", r.SetState.Name), clusterPlan(func(c *placement.Cluster) (*placement.Cluster, error) {
			return c.SetState(r.SetState.Name, r.SetState.State)
		}))
	case r.Spread != nil:
		s, err = l.decide(r, fmt.Sprintf("the cells of %.100q", r.Spread.Region), r.planSpread)
	case r.SetRetention != nil, r.SetRetentionOf != nil:
		s, err = l.setRetention(ctx, r)
	case r.SetBackdating != nil:
		s, err = l.decide(r, "the span for backdating", clusterPlan(func(c *placement.Cluster) (*placement.Cluster, error) {
			return c.SetBackdating(*r.SetBackdating)
		}))
	case r.RecallHorizon != nil:
		s, err = l.editFor(r.By, func(s *inventory.Snapshot) (*inventory.Change, error) {
			return s.With(s.RecallHorizon(*r.RecallHorizon)), nil
		})
	case r.FreeMachine != nil:
		s, err = l.reset(r)
	case r.EndUpgrade != nil:
		s, err = l.endUpgrade(r)
	case r.NoteOwn != nil:
		s, err = l.edit(r.planOwnNotes)
	case r.Refit != nil:
		s, err = l.refit(r)
	case r.Pardon != nil:
		s, err = l.editCluster(r.Pardon.plan)
	case r.EndSeries != nil:
		s, err = l.endSeries(*r.EndSeries)
	case r.AddToken != nil:
		s, err = l.decide(r, tokenSubject(r.AddToken.Name), r.planAddToken)
	case r.RevokeToken != nil:
		s, err = l.decide(r, tokenSubject(*r.RevokeToken), r.planRevocation)
	default:
		err = wire.Invalidf("the leader %s does not know this kind of change; run the same version on every node", k.cfg.Name)
	}
	if err != nil {
		return outcome{}, err
	}
	// These changes should show on every node at once, not only after a barrier.
	k.reachHealthy(ctx)
	if r.Pardon != nil {
		err = l.spreadBy(k.spreadPardon, s)
	} else if err = l.spread(s); err == nil && r.RevokeToken != nil {
		err = l.outlastLeases(ctx, s)
	}
	return outcomeOf(s), unconfirmed(err)
}

func tokenSubject(name string) string { return fmt.Sprintf("the token %.255q", name) }

func (r request) planSpread(s *inventory.Snapshot) (*inventory.Change, error) {
	return s.SpreadRegion(r.Spread.Region, r.Spread.Cells)
}

func (r request) planAddToken(s *inventory.Snapshot) (*inventory.Change, error) {
	return s.AddToken(*r.AddToken)
}

func (r request) planRevocation(s *inventory.Snapshot) (*inventory.Change, error) {
	return s.RevokeToken(*r.RevokeToken)
}

// join adds a node or moves it, unless another process of that name answers at the known address.
func (l *leader) join(ctx context.Context, j *joinRequest) (*inventory.Snapshot, error) {
	if known, member := l.Current().Node(j.Node.Name); member {
		ctx, cancel := context.WithTimeout(ctx, helloTimeout)
		defer cancel()
		if h, err := call[hello](ctx, l.Keeper, known.Name, peer.Live, methodHello, struct{}{}); err == nil && h.Life != j.Life {
			return nil, wire.Errorf(http.StatusConflict, wire.CodeConflict, "a node named %s is already running at %s; choose another --name", known.Name, known.Addr)
		}
	}
	return l.editCluster(func(c *placement.Cluster) (*placement.Cluster, error) { return c.Join(j.Node) })
}
