package peer

import (
	"context"
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lacuna-archive/lacuna/internal/base/sleep"
)

const (
	// A peer that owes a reply gets a heartbeat after beatEvery, and then more
	// seldom, down to one in slowestBeat: nobody expects a long call to end soon. The others
	// take turns, one every beatSpacing, but none goes unheard for longer than longestRest.
	// So a failure is found as quickly, and as cheaply, in a cluster of any size.
	beatEvery   = 30 * time.Millisecond
	slowestBeat = 270 * time.Millisecond
	beatSpacing = 50 * time.Millisecond
	longestRest = 1500 * time.Millisecond
	// longestTurn is the most time between heartbeats while replies stand in for them. The gauge needs their
	// round trips, and the other end closes a connection that stays silent.
	longestTurn = 5 * time.Second
	// suspectAfter is how much longer than usual a heartbeat may take.
	suspectAfter = 100 * time.Millisecond
	// giveUpAfter is the silence after which a link's connections are closed.
	// Dialing afresh recovers sooner than TCP's own back-off does.
	giveUpAfter = 4 * time.Second
	// stalledAfter is the same for one connection, while heartbeats still pass.
	stalledAfter = 2500 * time.Millisecond
	redialEvery  = 200 * time.Millisecond
)

// uptime is a monotonic clock that fits in an atomic integer.
func (t *Transport) uptime() int64 { return int64(time.Since(t.began)) }

// link is the outgoing half of the relation with one peer.
type link struct {
	t             *Transport
	node, address string
	ctx           context.Context
	stop          context.CancelFunc

	current   atomic.Pointer[string] // the address, or the alternative at which the peer last answered
	down      atomic.Pointer[error]  // why the last dial or heartbeat failed
	life      atomic.Pointer[string] // of the process that last answered at the address
	suspectAt atomic.Int64           // the uptime from which the peer is suspected
	replied   atomic.Int64           // the uptime of its last reply to a call
	echoed    atomic.Int64           // the uptime of its last echo
	sound     atomic.Bool            // what that echo said
	wasSound  atomic.Bool            // any echo of that process
	losses    losses
	seen      chan struct{} // the peer has dialed us
	overdue   chan struct{} // a call has waited for it
	wanted    chan struct{} // a call has found it down

	mu     sync.Mutex
	conns  [laneCount]*conn
	dialed chan struct{} // closed when down is next set by watch
}

func newLink(t *Transport, node, address string) *link {
	l := &link{t: t, node: node, address: address, seen: make(chan struct{}, 1), overdue: make(chan struct{}, 1)}
	l.wanted, l.dialed = make(chan struct{}, 1), make(chan struct{})
	l.ctx, l.stop = context.WithCancel(t.ctx)
	l.life.Store(new(string))
	l.current.Store(&address)
	return l
}

func (l *link) healthy() bool { return l.t.uptime() < l.suspectAt.Load() }

// HeardSince reports whether a node has answered a heartbeat or a call since some time, and may still run. Unlike
// Healthy, it stays true through the silences of a link that loses packets.
func (t *Transport) HeardSince(node string, since time.Time) bool {
	l := (*t.links.Load())[node]
	if l == nil {
		return node == t.cfg.Name
	}
	return max(l.echoed.Load(), l.replied.Load()) > max(int64(since.Sub(t.began)), 0) && !t.Gone(node)
}

// revive notes that the peer has just dialed us, so that the answer to its
// first message is not refused on the strength of an older failure.
func (l *link) revive() {
	l.down.Store(nil)
	signal(l.seen)
}

// signal leaves a mark in a channel that has room for one.
func signal(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

// conn returns the lane's connection, which queues frames while it is dialed.
func (l *link) conn(lane Lane) *conn {
	l.mu.Lock()
	defer l.mu.Unlock()
	if c := l.conns[lane]; c != nil && c.ctx.Err() == nil {
		return c
	}
	c := newConn(l.ctx, l.t, l.node)
	l.conns[lane] = c
	purpose := purposeFrames
	if lane == Live {
		purpose = purposeLive
	}
	l.t.spawn(func() {
		socket, theirs, err := l.t.dial(c.ctx, l.node, *l.current.Load(), purpose)
		if err != nil {
			c.close(err)
			return
		}
		c.life.Store(&theirs.Life)
		c.run(socket, theirs)
		signal(l.overdue) // its process may have ended
	})
	return c
}

// watch keeps a heartbeat going until the link is stopped.
func (l *link) watch() {
	log := l.t.cfg.Logger.With("peer", l.node)
	reported := ""
	for {
		socket, theirs, err := l.find()
		if err == nil {
			log.Info("peer is reachable", "address", *l.current.Load())
			reported = ""
			if *l.life.Swap(&theirs.Life) != theirs.Life {
				l.wasSound.Store(false)
			}
			l.setDown(nil)
			err = l.beat(socket, &theirs)
			l.suspectAt.Store(0)
			silent := os.IsTimeout(err)
			if l.closeConns(theirs.Life, silent, err); !silent && sleep.For(l.ctx, leastRedial) == nil {
				continue // that process has ended, perhaps a whole rest ago, and the next may be serving calls
			}
		}
		if l.ctx.Err() != nil {
			return
		}
		l.setDown(&err)
		// One line an outage, and one more if the peer turns out to be misconfigured.
		if reported == "" || errors.As(err, new(refusal)) && reported != err.Error() {
			reported = err.Error()
			log.Warn("peer is unreachable", "address", l.address, "error", err)
		}
		select {
		case <-l.ctx.Done():
			return
		case <-l.seen:
			l.down.Store(nil)
		case <-l.wanted:
			time.Sleep(leastRedial)
		case <-time.After(redialEvery):
		}
	}
}

// beat sends one byte at a time for the peer to echo, until that fails.
func (l *link) beat(socket net.Conn, theirs *hello) error {
	defer socket.Close()
	defer context.AfterFunc(l.ctx, func() { socket.Close() })()
	beat, reply := [1]byte{beatWantsLoad}, [1]byte{}
	var usual time.Duration
	countLoss := l.losses.counter(socket)
	for l.t.isScreened(theirs) {
		sent := time.Now()
		l.suspectAt.Store(min(l.suspectAt.Load(), l.t.uptime()+int64(usual+suspectAfter)))
		if err := socket.SetDeadline(sent.Add(giveUpAfter)); err != nil {
			return err
		}
		if _, err := socket.Write(beat[:]); err != nil {
			return err
		}
		if _, err := io.ReadFull(socket, reply[:]); err != nil {
			return err
		}
		countLoss()
		sound := reply[0]&echoSound != 0
		l.sound.Store(sound)
		l.wasSound.Store(l.wasSound.Load() || sound)
		l.t.gauge.Loaded(l.node, loadOf(reply[0]))
		l.echoed.Store(l.t.uptime())
		l.t.gauge.Pinged(l.node, time.Since(sent))
		usual += (time.Since(sent) - usual) / 16
		if err := l.rest(int64(sent.Sub(l.t.began)), usual); err != nil {
			return err
		}
	}
	return errScreenAgain
}

// rest returns when the next heartbeat is due, given the uptime at which the last was sent. A reply to a call
// does as well as an echo. No other frame does: it would not show that this node can still reach the peer.
func (l *link) rest(sent int64, usual time.Duration) error {
	turn := min(longestTurn, beatSpacing*time.Duration(max(1, len(*l.t.links.Load()))))
	for echoed := l.t.uptime(); ; {
		due := min(echoed+int64(turn), max(echoed, l.replied.Load())+int64(longestRest))
		left := time.Duration(due - l.t.uptime())
		if left < sleep.Beat {
			return nil
		}
		l.suspectAt.Store(due + int64(usual+suspectAfter))
		select {
		case <-time.After(sleep.ToBeat(left)):
		case <-l.overdue:
			replied := l.replied.Load()
			time.Sleep(beatEvery - time.Duration(l.t.uptime()-max(sent, replied)))
			if l.replied.Load() == replied {
				return nil
			}
		case <-l.ctx.Done():
			return l.ctx.Err()
		}
	}
}

// echo is the other end of beat. It goes on for as long as the caller is welcome.
func (t *Transport) echo(socket net.Conn, welcome func() bool) {
	var beat [1]byte
	for socket.SetDeadline(time.Now().Add(2*giveUpAfter)) == nil && welcome() {
		if _, err := io.ReadFull(socket, beat[:]); err != nil {
			return
		}
		beat[0] = t.echoTo(beat[0])
		if _, err := socket.Write(beat[:]); err != nil {
			return
		}
	}
}

// closeConns closes the connections to one process of the peer, or after a silence all of them.
func (l *link) closeConns(life string, silent bool, cause error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, c := range l.conns {
		if c == nil {
			continue
		}
		if theirs := c.life.Load(); silent || theirs != nil && *theirs == life {
			c.close(cause)
		}
	}
	if c := l.shared(); c != nil {
		c.close(cause)
	}
}
