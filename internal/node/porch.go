package node

import (
	"bytes"
	"encoding/binary"
	"math"
	"net"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/lacuna-archive/lacuna/internal/api"
	"github.com/lacuna-archive/lacuna/internal/base/socket"
	"github.com/lacuna-archive/lacuna/wire"
)

const (
	// firstBytesPatience is how long the porch waits for a connection's first bytes. Without them, it lets the connection in.
	firstBytesPatience = 250 * time.Millisecond
	// A connection keeps one of porchPlacesEachCore for porchPause before its refusal. That bounds what a client
	// takes that dials again at once. Further connections stay with the kernel meanwhile.
	porchPause, porchPlacesEachCore = 80 * time.Millisecond, 512
	// firstBytes holds a ClientHello, or a question with its headers.
	firstBytes = 8 << 10
	// spareEachCore is how many questions, waiting or on new connections, keep a core from running dry.
	spareEachCore = 8
)

// porch is a listener that turns away the new connections of a flood, if the node cannot even afford to refuse it through
// its HTTP server. It only looks at their first bytes, so that producers, rules and probes still come in.
// journal/the-door.md has the measurements.
type porch struct {
	net.Listener
	excess refusals
	// hasEnough tells whether the node has questions enough to keep it busy.
	hasEnough func() bool
	// places has a token for each connection that is looked at, or waits for its refusal.
	places  chan struct{}
	refused prometheus.Counter

	opening sync.Once
	letIn   chan arrival
	closing sync.Once
	closed  chan struct{}
}

// refusals is what the porch needs of an [api.Excess].
type refusals interface {
	HasRefused(host string) bool
	Note(host string) (swamped bool)
	NoteConnection()
}

type arrival struct {
	conn net.Conn
	err  error
}

func newPorch(l net.Listener, excess refusals, hasEnough func() bool, places int, registerer prometheus.Registerer) *porch {
	return &porch{
		Listener: l, excess: excess, hasEnough: hasEnough,
		places: make(chan struct{}, places), letIn: make(chan arrival), closed: make(chan struct{}),
		refused: promauto.With(registerer).NewCounter(prometheus.CounterOpts{
			Name: "lacuna_connections_refused_total", Help: "New connections of a flood of questions that were turned away unread.",
		}),
	}
}

func (p *porch) Accept() (net.Conn, error) {
	p.opening.Do(func() { go p.watch() })
	select {
	case a := <-p.letIn:
		return a.conn, a.err
	case <-p.closed:
		return nil, net.ErrClosed
	}
}

func (p *porch) Close() error {
	p.closing.Do(func() { close(p.closed) })
	return p.Listener.Close()
}

// watch only accepts. One goroutine gets too little of a busy node to keep the kernel's queue empty if it does more.
func (p *porch) watch() {
	for {
		conn, err := p.Listener.Accept()
		if err == nil && p.detains(conn) {
			continue
		}
		if !p.pass(arrival{conn, err}) {
			return
		}
	}
}

// detains tells whether a connection must be vetted, and then begins that.
func (p *porch) detains(conn net.Conn) bool {
	host, _, _ := net.SplitHostPort(conn.RemoteAddr().String())
	if !p.excess.HasRefused(host) {
		return false
	}
	p.excess.NoteConnection()
	if !p.hasEnough() {
		return false
	}
	p.places <- struct{}{}
	go p.vet(conn, host)
	return true
}

// pass hands a connection to Accept, and tells whether the porch is still open.
func (p *porch) pass(a arrival) bool {
	select {
	case p.letIn <- a:
		return true
	case <-p.closed:
		if a.err == nil {
			_ = a.conn.Close() // it has had no reply
		}
		return false
	}
}

var firstRooms = sync.Pool{New: func() any { return new([firstBytes]byte) }}

func (p *porch) vet(conn net.Conn, host string) {
	defer func() { <-p.places }()
	room := firstRooms.Get().(*[firstBytes]byte)
	defer firstRooms.Put(room)
	first := socket.Peek(conn, room[:], firstBytesPatience)
	refusal := refusalOf(first)
	if refusal == nil {
		p.pass(arrival{conn: conn})
		return
	}
	p.refused.Inc()
	p.excess.Note(host)
	time.Sleep(porchPause)
	socket.Dismiss(conn, first, refusal)
}

// refusalOf returns the reply to a connection that is turned away, or nil if its first bytes let it in.
func refusalOf(first []byte) []byte {
	const handshakeRecord, recordHeader = 0x16, 5
	if len(first) < recordHeader || first[0] != handshakeRecord {
		return api.RefuseUnread(first)
	}
	whole := len(first) >= recordHeader+int(binary.BigEndian.Uint16(first[3:]))
	if whole && bytes.Contains(first, []byte("http/1.1")) && !bytes.Contains(first, []byte(wire.ProducerProtocol)) {
		return []byte(shedAlert)
	}
	return nil
}

// hasSpareQuestions tells whether the new connections of a flood would only wait, or be refused.
func (n *Node) hasSpareQuestions() bool {
	spare := spareEachCore * n.cfg.Cores
	return n.handshaking() >= spare || n.excess.Swamped() && n.queries.Waiting()+n.connections.newcomers(spare) >= spare
}

// waitingOutside returns how many questions wait for a connection. A swamped node cannot count them.
func (n *Node) waitingOutside() int {
	if n.excess.Swamped() {
		return math.MaxInt32
	}
	return n.handshaking()
}
