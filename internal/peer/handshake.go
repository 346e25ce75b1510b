package peer

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"time"
)

// magic opens every connection, and names the version of the protocol.
const magic = "lacuna-peer/2\n"

const handshakeTimeout = 3 * time.Second

// What a connection is for.
const (
	purposeFrames    = "frames"
	purposeHeartbeat = "heartbeat"
	purposeStream    = "stream"
)

// hello is what each side says first: magic, a 16-bit length, and this as JSON.
type hello struct {
	From    string `json:"from"`
	To      string `json:"to"`
	Cluster string `json:"cluster"`
	Purpose string `json:"purpose"`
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
		return h, fmt.Errorf("no greeting (do both nodes have the cluster's credentials?): %w", err)
	}
	if string(head[:len(magic)]) != magic {
		return h, refusal("the other end does not speak this version's peer protocol; check that the address is a node's --peer-listen, and that both nodes have the cluster's credentials")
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
		return refusal(fmt.Sprintf("the address given for node %q belongs to node %q; correct --peers", dialer.To, listener.From))
	}
	if dialer.Cluster != "" && listener.Cluster != "" && dialer.Cluster != listener.Cluster {
		return fmt.Errorf("%w: node %q belongs to cluster %q and node %q to cluster %q; check their --data and --peers",
			ErrOtherCluster, dialer.From, dialer.Cluster, listener.From, listener.Cluster)
	}
	return nil
}

// dial opens a connection and completes its handshake.
func (t *Transport) dial(ctx context.Context, node, address, purpose string) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	raw, err := t.cfg.Dial(ctx, node, address)
	if err != nil {
		return nil, err
	}
	keep := context.AfterFunc(ctx, func() { raw.Close() })
	socket := raw
	if t.cfg.TLS != nil {
		socket = tls.Client(raw, t.cfg.TLS)
	}
	if err = limitRetransmission(raw); err == nil {
		err = greet(socket, hello{From: t.cfg.Name, To: node, Cluster: *t.cluster.Load(), Purpose: purpose})
	}
	if !keep() {
		return nil, fmt.Errorf("%s does not answer: %w", address, ctx.Err())
	}
	if err != nil {
		raw.Close()
		return nil, err
	}
	return socket, nil
}

func greet(socket net.Conn, ours hello) error {
	if err := writeHello(socket, ours); err != nil {
		return err
	}
	theirs, err := readHello(socket)
	if err != nil {
		return err
	}
	return mismatch(ours, theirs)
}

func (t *Transport) acceptLoop() {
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
	socket := raw
	if t.cfg.TLS != nil {
		socket = tls.Server(raw, t.cfg.TLS)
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
	if theirs.Purpose == purposeHeartbeat {
		echo(socket)
		return
	}
	newConn(t.ctx, t, theirs.From).run(socket)
}

func (t *Transport) welcome(socket net.Conn) (hello, error) {
	if err := socket.SetDeadline(time.Now().Add(handshakeTimeout)); err != nil {
		return hello{}, err
	}
	theirs, err := readHello(socket)
	if err != nil {
		return theirs, err
	}
	ours := hello{From: t.cfg.Name, To: theirs.From, Cluster: *t.cluster.Load()}
	if err := errors.Join(writeHello(socket, ours), mismatch(theirs, ours)); err != nil {
		return theirs, err
	}
	if l := (*t.links.Load())[theirs.From]; l != nil && l.down.Load() != nil {
		l.revive()
	}
	return theirs, socket.SetDeadline(time.Time{})
}
