package peer

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lacuna-archive/lacuna/internal/base/buffers"
	"github.com/lacuna-archive/lacuna/internal/peer/trail"
	"github.com/lacuna-archive/lacuna/wire"
)

const (
	// maxQueued bounds the bytes that wait for one connection. Beyond it,
	// messages are dropped, calls fail, and large lent replies become refusals.
	maxQueued = 128 << 20
	// frameCost is charged for every queued frame, so that empty ones count too.
	frameCost = 128
	// maxHandlers bounds the calls that one connection has running.
	maxHandlers = 8192
	bufferSize  = 64 << 10
	// writeBufferSize lets a piece and its header leave in one system call.
	writeBufferSize = pieceSize + 8<<10
	// A frame of up to ownBytes is written by its sender, if none has been for quietFor. Waking the connection's
	// writer costs more than the write, but frames that come faster than that gain more from leaving together.
	ownBytes = 32 << 10
	quietFor = 100 * time.Microsecond
)

var errCongested = errors.New("too much is waiting for it already")

// conn multiplexes calls and messages on one socket. The side that dialed
// sends them, and the other side replies; but see shared.go.
type conn struct {
	t     *Transport
	node  string
	ctx   context.Context
	close context.CancelCauseFunc
	wake  chan struct{}
	life  atomic.Pointer[string] // of the process that answered, once this side has dialed

	// These are set once the connection runs.
	theirs hello
	track  *trail.Track

	// Only who has the turn to write uses these.
	mark  []byte
	out   *bufio.Writer
	spill *spillConn

	mu      sync.Mutex
	writing bool       // the turn is taken: by a sender, or by writeLoop, which also has it at first
	wrote   time.Time  // when it was last given back
	whole   []outgoing // to be written in one piece each, in order
	large   []outgoing // to be split
	queued  int
	lastID  uint64
	waiting map[uint64]chan frame         // our calls
	running map[uint64]context.CancelFunc // their calls
}

// outgoing is a frame in a queue.
type outgoing struct {
	frame
	// lent tells that its payload goes back to package buffers once it is written.
	lent bool
}

func (o *outgoing) written() {
	if o.lent {
		buffers.Put(o.payload)
	}
}

func newConn(ctx context.Context, t *Transport, node string) *conn {
	c := &conn{
		t: t, node: node, wake: make(chan struct{}, 1), writing: true,
		waiting: map[uint64]chan frame{}, running: map[uint64]context.CancelFunc{},
	}
	c.ctx, c.close = context.WithCancelCause(ctx)
	return c
}

// run serves the socket until either side closes it and the handlers have returned.
func (c *conn) run(socket net.Conn, theirs hello) {
	c.theirs, c.track = theirs, c.t.trailTo(c.node).Open(theirs.Life)
	defer c.track.Close()
	var tasks sync.WaitGroup
	context.AfterFunc(c.ctx, func() { socket.Close() })
	c.out, c.spill = bufio.NewWriterSize(socket, writeBufferSize), beneath(socket)
	c.spill.begin()
	tasks.Go(func() { c.close(c.writeLoop()) })
	c.close(c.readLoop(&frameReader{r: bufio.NewReaderSize(socket, bufferSize), limit: MaxPayload}, &tasks))
	tasks.Wait()
}

// enqueue reports whether the frame was queued. Only new work is ever refused:
// replies and cancellations are bounded by the calls that they belong to.
func (c *conn) enqueue(f frame) bool { return c.enqueueOutgoing(outgoing{frame: f}) }

func (c *conn) enqueueOutgoing(f outgoing) bool {
	c.mu.Lock()
	if c.queued > maxQueued && (f.kind == kindMessage || f.kind == kindCall) {
		c.mu.Unlock()
		return false
	}
	idle := !c.writing
	c.writing = true
	if idle && len(f.payload) <= ownBytes && time.Since(c.wrote) >= quietFor {
		c.mu.Unlock()
		c.writeOwn(f)
		return true
	}
	c.queued += frameCost + len(f.payload)
	// Messages keep their order, and a cancellation must not overtake its call.
	if len(f.payload) > pieceSize && f.kind != kindMessage || f.kind == kindCancel && len(c.large) > 0 {
		c.large = append(c.large, f)
	} else {
		c.whole = append(c.whole, f)
	}
	c.mu.Unlock()
	if idle {
		signal(c.wake)
	}
	return true
}

// writeOwn writes a frame without waiting, and passes the turn to writeLoop if anything is left to do.
func (c *conn) writeOwn(f outgoing) {
	c.writeMark()
	writePiece(c.out, f.frame, 0, len(f.payload))
	f.written()
	sent := c.out.Flush() == nil && !c.spill.pending()
	c.mu.Lock()
	defer c.mu.Unlock()
	if sent && len(c.whole)+len(c.large) == 0 {
		c.writing, c.wrote = false, time.Now()
	} else {
		signal(c.wake)
	}
}

// flush empties the connection's buffer, ahead of a drain.
func (c *conn) flush() error {
	const record = 16 << 10
	if c.t.cfg.TLS != nil && c.out.Buffered() > record {
		return c.spill.gather(c.out.Flush)
	}
	return c.out.Flush()
}

// writeLoop alternates between all waiting whole frames and one piece of a large one.
func (c *conn) writeLoop() error {
	var (
		batch         []outgoing
		large         outgoing
		offset, freed int
	)
	for {
		if err := cmp.Or(c.flush(), c.spill.drain()); err != nil {
			return err
		}
		c.mu.Lock()
		c.queued -= freed
		batch, c.whole = c.whole, batch[:0]
		if large.kind != 0 && offset == len(large.payload) {
			c.queued -= frameCost + offset
			large.written()
			c.large[0] = outgoing{}
			c.large, large, offset = c.large[1:], outgoing{}, 0
		}
		if len(c.large) > 0 {
			large = c.large[0]
		}
		idle := len(batch) == 0 && large.kind == 0
		if idle {
			c.writing, c.wrote = false, time.Now()
		}
		c.mu.Unlock()

		freed = 0
		if idle {
			select {
			case <-c.wake:
				continue
			case <-c.ctx.Done():
				return nil
			}
		}
		c.writeMark()
		for _, f := range batch {
			writePiece(c.out, f.frame, 0, len(f.payload))
			f.written()
			freed += frameCost + len(f.payload)
		}
		clear(batch)
		if large.kind != 0 {
			end := min(offset+pieceSize, len(large.payload))
			writePiece(c.out, large.frame, offset, end)
			offset = end
		}
	}
}

func (c *conn) readLoop(r *frameReader, handlers *sync.WaitGroup) error {
	for {
		f, err := r.next()
		if err != nil {
			return err
		}
		if !c.t.isScreened(&c.theirs) {
			return errScreenAgain
		}
		switch f.kind {
		case kindMessage:
			if f.method == markMethod {
				if err := c.t.stopIfPutBack(c.node, c.track.TakeMark(f.payload)); err != nil {
					return err
				}
			} else if receive, ok := c.t.receivers.Load(f.method); ok {
				receive.(Receiver)(c.node, f.payload)
			}
		case kindCall:
			c.answer(f, handlers)
		case kindCancel:
			c.finish(f.id)
		case kindReply, kindFailure:
			if reply := c.forget(f.id); reply != nil {
				reply <- f
			}
		default:
			return fmt.Errorf("damaged frame: unknown kind %d", f.kind)
		}
	}
}

// answer starts the handler of a call.
func (c *conn) answer(call frame, handlers *sync.WaitGroup) {
	ctx, cancel := context.WithCancel(c.ctx)
	c.mu.Lock()
	c.running[call.id] = cancel
	congested := len(c.running) > maxHandlers
	c.mu.Unlock()
	if congested {
		c.reply(call, nil, unreachable(c.t.cfg.Name, errCongested))
		return
	}
	handlers.Add(1)
	c.t.answerers.Go(func() {
		defer handlers.Done()
		payload, err := c.t.dispatch(ctx, c.node, call.method, call.payload)
		if ctx.Err() == nil {
			c.reply(call, payload, err)
		}
	})
}

func (c *conn) reply(call frame, payload []byte, err error) {
	c.finish(call.id)
	_, lent := c.t.lenders.Load(call.method)
	if len(payload) > MaxPayload {
		err = errTooLarge(call.method, len(payload))
	} else if lent && len(payload) > pieceSize && c.congested() { // it is on no account while it waits
		err = wire.Overloadedf("node %s takes answers more slowly than %s gives them", c.node, c.t.cfg.Name)
	}
	if err != nil {
		c.enqueue(frame{kind: kindFailure, id: call.id, payload: EncodeFailure(err)})
		return
	}
	c.enqueueOutgoing(outgoing{frame{kind: kindReply, id: call.id, payload: payload}, lent})
}

func (c *conn) congested() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.queued > maxQueued
}

// finish ends the context of one of their calls.
func (c *conn) finish(id uint64) {
	c.mu.Lock()
	cancel := c.running[id]
	delete(c.running, id)
	c.mu.Unlock()
	if cancel != nil {
		cancel()
	}
}

// forget removes one of our calls, and returns where its reply was to go.
func (c *conn) forget(id uint64) chan frame {
	c.mu.Lock()
	defer c.mu.Unlock()
	reply := c.waiting[id]
	delete(c.waiting, id)
	return reply
}

// call tells the link of the reply. It signals overdue after wait, then less and less often for as long as
// the reply is late, and if the caller gives up on it.
func (c *conn) call(ctx context.Context, method string, payload []byte, wait time.Duration, l *link) ([]byte, error) {
	reply := make(chan frame, 1)
	c.mu.Lock()
	c.lastID++
	id := c.lastID
	c.waiting[id] = reply
	c.mu.Unlock()
	if !c.enqueue(frame{kindCall, id, method, payload}) {
		c.forget(id)
		return nil, unreachable(c.node, errCongested)
	}
	late := time.NewTimer(wait)
	defer late.Stop()
	for {
		select {
		case f := <-reply:
			l.replied.Store(c.t.uptime())
			if f.kind == kindFailure {
				return nil, DecodeFailure(f.payload)
			}
			return f.payload, nil
		case <-late.C:
			signal(l.overdue)
			wait = min(3*wait, slowestBeat)
			late.Reset(wait)
		case <-c.ctx.Done():
			return nil, unreachable(c.node, context.Cause(c.ctx))
		case <-ctx.Done():
			signal(l.overdue)
			c.forget(id)
			c.enqueue(frame{kind: kindCancel, id: id})
			return nil, ctx.Err()
		}
	}
}
