package peer

import (
	"cmp"
	"context"
	"crypto/tls"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"time"

	"github.com/lacuna-archive/lacuna/internal/peer/trail"
)

// magic opens every connection, and names the version of the handshake and the framing. What is
// said after that can change without it, since a Screen lets nodes agree on that.
const (
	magic = "lacuna-peer/3\n"
	// unscreenedMagic is that of the versions that could not agree on features.
	unscreenedMagic = "lacuna-peer/2\n"
)

const errUnscreened = refusal("another node runs a version of lacuna that cannot work with this one: " +
	"stop all nodes, upgrade them, and start them again")

const handshakeTimeout = 3 * time.Second

// What a connection is for.
const (
	purposeFrames    = "frames"
	purposeLive      = "live" // frames of that lane, which may carry messages both ways
	purposeHeartbeat = "heartbeat"
	purposeStream    = "stream"
	purposeIdentify  = "identify" // the greetings are all
)

// hello is what each side says first: magic, a 16-bit length, and this as JSON.
type hello struct {
	From    string `json:"from"`
	To      string `json:"to"`
	Cluster string `json:"cluster"`
	Purpose string `json:"purpose"`
	// Life tells a process from others of the same name.
	Life string `json:"life"`
	// Introduction is for the other end's Screen.
	Introduction json.RawMessage `json:"introduction,omitempty"`
	// A listener that refuses gives its reason, or the address where the dialer's twin runs.
	Refusal string `json:"refusal,omitempty"`
	Twin    string `json:"twin,omitempty"`
	// Revoked says that the reason is a key that no waiting will make valid.
	Revoked bool `json:"revoked,omitempty"`
	// Key is the public half of the sender's [Screen.Signer], and Proof a signature by it.
	Key   []byte `json:"key,omitempty"`
	Proof []byte `json:"proof,omitempty"`
	// Had holds, for each Life of the receiver, the last stamps of package trail that the sender has had from it.
	Had map[string][]byte `json:"had,omitempty"`

	// screenings is this transport's count when the handshake began.
	screenings uint64
}

// refusal is a handshake that failed because of how the nodes are set up.
type refusal string

func (r refusal) Error() string { return string(r) }

// ErrOtherCluster is wrapped by the error about a node that belongs to another cluster.
const ErrOtherCluster = refusal("wrong cluster")

func writeHello(w io.Writer, h hello) error {
	body, err := json.Marshal(h)
	if err != nil {
		return err
	}
	_, err = w.Write(append(binary.BigEndian.AppendUint16([]byte(magic), uint16(len(body))), body...))
	return err
}

func readHello(r io.Reader) (h hello, err error) {
	var head [len(magic) + 2]byte
	if _, err := io.ReadFull(r, head[:]); err != nil {
		return h, fmt.Errorf("no greeting (does the other node run an older lacuna, "+
			"or lack the cluster's credentials?): %w", err)
	}
	if string(head[:len(magic)]) == unscreenedMagic {
		return h, errUnscreened
	}
	if string(head[:len(magic)]) != magic {
		return h, refusal("the other end does not speak this version's peer protocol; " +
			"check that the address is a node's --peer-listen, and that both nodes have the cluster's credentials")
	}
	body := make([]byte, binary.BigEndian.Uint16(head[len(magic):]))
	if _, err := io.ReadFull(r, body); err != nil {
		return h, err
	}
	return h, json.Unmarshal(body, &h)
}

// mismatch says why the senders of two greetings must not talk.
func mismatch(dialer, listener hello) error {
	if dialer.To != listener.From {
		return refusal(fmt.Sprintf("the address given for node %q belongs to node %q; correct --peers", dialer.To,
			listener.From))
	}
	if dialer.Cluster != "" && listener.Cluster != "" && dialer.Cluster != listener.Cluster {
		return fmt.Errorf("%w: node %q belongs to cluster %q and node %q to cluster %q; check their --data and --peers",
			ErrOtherCluster, dialer.From, dialer.Cluster, listener.From, listener.Cluster)
	}
	return nil
}

// dial opens a connection, completes its handshake, and returns the other end's greeting.
func (t *Transport) dial(ctx context.Context, node, address, purpose string) (_ net.Conn, theirs hello, _ error) {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	raw, err := t.connect(ctx, node, address)
	if err != nil {
		return nil, theirs, err
	}
	keep := context.AfterFunc(ctx, func() { raw.Close() })
	var socket net.Conn = newSpillConn(raw)
	if t.cfg.TLS != nil {
		socket = t.whileTrusted(tls.Client(socket, t.cfg.TLS))
	}
	if err = limitRetransmission(raw); err == nil {
		theirs, err = t.greet(socket, t.hello(node, purpose))
	}
	if !keep() {
		return nil, theirs, fmt.Errorf("%s does not answer: %w", address, ctx.Err())
	}
	if err != nil {
		raw.Close()
		return nil, theirs, cmp.Or(certificateRefusal(err), err)
	}
	return socket, theirs, nil
}

func (t *Transport) hello(to, purpose string) hello {
	h := hello{From: t.cfg.Name, To: to, Cluster: *t.cluster.Load(), Purpose: purpose, Life: t.life, screenings: t.screenings.Load()}
	if known, ok := t.trails.Load(to); ok {
		h.Had = known.(*trail.Trail).Had()
	}
	if s := t.screen.Load(); s != nil {
		h.Introduction = (*s).Introduce()
	}
	return h
}

func (t *Transport) greet(socket net.Conn, ours hello) (hello, error) {
	if err := t.prove(socket, &ours); err != nil {
		return hello{}, err
	}
	if err := writeHello(socket, ours); err != nil {
		return hello{}, err
	}
	theirs, err := readHello(socket)
	theirs.screenings = ours.screenings
	if err == nil {
		err = mismatch(ours, theirs)
	}
	if err == nil {
		_, err = t.certify(socket, theirs)
	}
	if err == nil {
		err = t.checkPast(theirs)
	}
	if s := t.screen.Load(); s != nil && err == nil && theirs.Cluster == ours.Cluster && theirs.Introduction != nil {
		(*s).Answered(theirs.From, theirs.Introduction)
	}
	switch {
	case err != nil:
		return theirs, err
	case theirs.Twin != "":
		return theirs, t.foundTwin(theirs.Twin)
	case theirs.Revoked:
		return theirs, t.foundRevoked(refusal(theirs.Refusal))
	case theirs.Refusal != "":
		return theirs, refusal(theirs.Refusal)
	}
	return theirs, t.admit(theirs)
}

// judge returns why a caller is refused, and notes it in the reply where the caller cannot tell.
func (t *Transport) judge(socket net.Conn, theirs hello, ours *hello) error {
	if revoked, err := t.certify(socket, theirs); err != nil {
		ours.Refusal, ours.Revoked, ours.Introduction = err.Error(), revoked, nil
		return err
	}
	if s := t.screen.Load(); s != nil && theirs.To == t.cfg.Name && theirs.Purpose != purposeIdentify {
		(*s).Called(theirs.From, theirs.Cluster, theirs.Introduction)
	}
	if err := mismatch(theirs, *ours); err != nil {
		return err
	}
	if err := t.checkPast(theirs); err != nil {
		ours.Refusal = fmt.Sprintf("node %s has been put back in time, and is starting again", t.cfg.Name)
		return err
	}
	if err := t.admit(theirs); err != nil {
		ours.Refusal = err.Error()
		return err
	}
	if theirs.Purpose == purposeIdentify {
		return nil
	}
	if ours.Twin = t.runningTwin(theirs); ours.Twin != "" {
		return fmt.Errorf("node %s is already running at %s", theirs.From, ours.Twin)
	}
	return nil
}

func (t *Transport) acceptLoop() {
	if t.cfg.AwaitScreen {
		select {
		case <-t.screenSet:
		case <-t.ctx.Done():
		}
	}
	for {
		raw, err := t.cfg.Listener.Accept()
		switch {
		case errors.Is(err, net.ErrClosed):
			return
		case err != nil:
			t.cfg.Logger.Warn("cannot accept a peer's connection", "error", err)
			time.Sleep(redialEvery)
		case !t.spawn(func() { t.serve(raw) }):
			raw.Close()
		}
	}
}

// serve completes the handshake of an accepted connection and puts it to its purpose.
func (t *Transport) serve(raw net.Conn) {
	keep := context.AfterFunc(t.ctx, func() { raw.Close() })
	defer keep()
	var socket net.Conn = newSpillConn(raw)
	if t.cfg.TLS != nil {
		socket = t.whileTrusted(tls.Server(socket, t.cfg.TLS))
	}
	theirs, err := t.welcome(socket)
	if err == nil {
		err = limitRetransmission(raw)
	}
	if err != nil {
		t.cfg.Logger.Debug("refused a connection on the peer port", "from", raw.RemoteAddr(), "error", err)
		raw.Close()
		return
	}
	if theirs.Purpose == purposeStream {
		t.streams.deliver(socket)
		return
	}
	defer raw.Close()
	switch theirs.Purpose {
	case purposeHeartbeat:
		t.host(socket, &theirs)
	case purposeFrames, purposeLive:
		c := newConn(t.ctx, t, theirs.From)
		if theirs.Purpose == purposeLive && theirs.From < t.cfg.Name {
			defer t.share(c, theirs.Life)()
		}
		c.run(socket, theirs)
	}
}

func (t *Transport) welcome(socket net.Conn) (hello, error) {
	if err := socket.SetDeadline(time.Now().Add(handshakeTimeout)); err != nil {
		return hello{}, err
	}
	theirs, err := readHello(socket)
	if errors.Is(err, errUnscreened) {
		if t.unscreenedUntil.Swap(t.uptime()+int64(giveUpAfter)) < t.uptime() {
			t.cfg.Logger.Warn("refused a peer", "from", socket.RemoteAddr(), "error", err)
		}
		return theirs, errors.Join(err, writeHello(socket, hello{})) // the magic tells it why
	} else if err != nil {
		return theirs, err
	}
	ours := t.hello(theirs.From, "")
	theirs.screenings = ours.screenings
	refused := errors.Join(t.prove(socket, &ours), t.judge(socket, theirs, &ours))
	if err := errors.Join(refused, writeHello(socket, ours)); err != nil {
		return theirs, err
	}
	if l := (*t.links.Load())[theirs.From]; l != nil && l.down.Load() != nil {
		l.revive()
	}
	return theirs, socket.SetDeadline(time.Time{})
}
