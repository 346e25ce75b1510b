package peer

import (
	"context"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"
)

// Screen lets a node's owner decide whom it talks to. Both ends of each new connection apply it.
type Screen interface {
	// Introduce returns what peers judge this node by.
	Introduce() json.RawMessage
	// Admit returns why this node must not talk to one that introduced itself so.
	Admit(node string, introduction json.RawMessage) error
	// Certified returns why no node of that name is let in with a key of its own, or with a shared one. It comes first.
	// The node may have proved that it has the private half of another key too.
	Certified(node string, ownKey bool, proved ed25519.PublicKey) (revoked bool, _ error)
	// Signer returns this node's such key, or nil.
	Signer() ed25519.PrivateKey
	// Called tells of a node, of any cluster, that has dialed this one by its name. It comes before Admit.
	Called(node, cluster string, introduction json.RawMessage)
	// Answered tells of a node of this cluster that this one has dialed by its name, whether or not it refuses.
	Answered(node string, introduction json.RawMessage)
	// Alternatives returns where else to look for a node that does not answer at its address. The introduction
	// is that of a process that was admitted under its name and is still connected, or nil.
	Alternatives(node string, introduction json.RawMessage) []string
}

// SetScreen must be called at most once.
func (t *Transport) SetScreen(s Screen) {
	t.screen.Store(&s)
	close(t.screenSet)
}

// ScreenAgain follows a change in what the Screen admits. The connections for frames deliver nothing more, and the
// heartbeats end, so that both ends greet each other again.
func (t *Transport) ScreenAgain() { t.screenings.Add(1) }

var errScreenAgain = errors.New("the nodes must greet each other again")

// isScreened tells whether the Screen's verdict on a peer's greeting still stands.
func (t *Transport) isScreened(theirs *hello) bool { return theirs.screenings == t.screenings.Load() }

func (t *Transport) admit(theirs hello) error {
	s := t.screen.Load()
	if s == nil {
		return nil
	}
	if err := (*s).Admit(theirs.From, theirs.Introduction); err != nil {
		return refusal(err.Error())
	}
	return nil
}

// twinTimeout leaves the caller time to finish its own handshake.
const twinTimeout = time.Second

// runningTwin returns the address at which another process runs under a caller's name, or "". A
// caller that is not the process at its known address has either replaced it or is a copy of it.
// Only asking that address tells which.
func (t *Transport) runningTwin(caller hello) string {
	l := (*t.links.Load())[caller.From]
	if l == nil || l.down.Load() != nil || *l.life.Load() == caller.Life {
		return ""
	}
	address := *l.current.Load()
	if !slices.Contains(l.candidates(), address) {
		t.relink(l) // whoever answered there has lost its claim
		return ""
	}
	ctx, cancel := context.WithTimeout(t.ctx, twinTimeout)
	defer cancel()
	socket, resident, err := t.dial(ctx, l.node, address, purposeIdentify)
	if err != nil {
		return ""
	}
	socket.Close()
	if resident.Life == caller.Life {
		return ""
	}
	return address
}

// untilTwinReturns returns a test that fails once a new link has found another process at a caller's
// address. A copy gets in while its original is out of reach. Ending its heartbeat makes it dial
// again, and be refused.
func (t *Transport) untilTwinReturns(caller hello) func() bool {
	resident := func() *string {
		if l := (*t.links.Load())[caller.From]; l != nil {
			return l.life.Load()
		}
		return nil
	}
	before := resident()
	return func() bool {
		now := resident()
		return now == before || now == nil || *now == "" || *now == caller.Life
	}
}

// Twin delivers an error once a peer has found another process running under this node's name.
func (t *Transport) Twin() <-chan error { return t.twin }

func (t *Transport) foundTwin(address string) error {
	err := refusal(fmt.Sprintf("a node named %s is already running at %s; choose another --name or, "+
		"if this is a copy of its data folder, name only other copies in --peers", t.cfg.Name, address))
	select {
	case t.twin <- err:
	default:
	}
	return err
}
