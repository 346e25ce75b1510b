package engine

import (
	"encoding/binary"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/internal/replica/protocol"
)

// A frame is the version, the sender's inventory revision, and then items for any of the shards.
// An item is its shard, its kind and its body.
const frameVersion = 3

const (
	itemMessage = iota
	itemPullRequest
	itemPullReply
	itemPullRefusal
)

type route struct {
	node string
	bulk bool
}

// outboxes gathers the items for each route until the events, or the frame, that caused them are done. It holds back
// the log's sync for as long, or all their records but the first would wait for the next.
type outboxes struct {
	dirty, syncDue atomic.Bool

	mu     sync.Mutex
	frames []outFrame
}

type outFrame struct {
	route
	data []byte
}

func (e *Engine) send(node string, bulk bool, shard int, kind byte, body func([]byte) []byte) {
	o, to := &e.outboxes, route{node, bulk}
	o.mu.Lock()
	defer o.mu.Unlock()
	i := 0
	for i < len(o.frames) && o.frames[i].route != to {
		i++
	}
	if i == len(o.frames) {
		header := binary.AppendUvarint(append(make([]byte, 0, 128), frameVersion), e.cfg.Revision())
		o.frames = append(o.frames, outFrame{to, header})
	}
	o.frames[i].data = body(append(binary.AppendUvarint(o.frames[i].data, uint64(shard)), kind))
	o.dirty.Store(true)
}

func (e *Engine) flushOutboxes() {
	o := &e.outboxes
	if o.syncDue.Load() && o.syncDue.Swap(false) {
		e.syncing.kick()
	}
	if !o.dirty.Load() {
		return
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, f := range o.frames {
		e.cfg.Send(f.node, f.bulk, f.data)
	}
	clear(o.frames)
	o.frames = o.frames[:0]
	o.dirty.Store(false)
}

// Receive takes a frame from a node, and returns that node's inventory revision. It keeps the frame.
func (e *Engine) Receive(from string, frame []byte) (revision uint64, err error) {
	defer e.flushOutboxes()
	in := &codec.Reader{B: frame}
	if version := in.Byte(); version != frameVersion {
		return 0, fmt.Errorf("%s speaks version %d of the replica protocol, and this node %d; run one release on both",
			from, version, frameVersion)
	}
	revision = in.Uvarint()
	for len(in.B) > 0 && in.Err() == nil {
		size := len(in.B)
		r, kind := e.find(in.Int(maxShard)), in.Int(itemPullRefusal)
		if kind == itemMessage {
			if m := protocol.ReadMessage(in); in.Err() == nil && r != nil {
				r.deliver(from, m, size-len(in.B))
			}
			continue
		}
		if item := readPullItem(in); in.Err() == nil && r != nil {
			r.deliverPull(from, kind, item)
		}
	}
	return revision, in.Err()
}

func (r *replica) deliver(from string, m *protocol.Message, size int) {
	load := &r.mailLoad[0]
	if m.Bulk() {
		load = &r.mailLoad[1]
	}
	cost := int64(size + mailOverhead)
	if load.Load() > maxMailBytes {
		return
	}
	load.Add(cost)
	event := func() {
		load.Add(-cost)
		if r.waiting != nil {
			r.hearUnopened(from, m)
		} else {
			r.core.Receive(from, m)
			r.endPullsFromOtherLives(from, m.SenderLife())
		}
	}
	if m.Heavy() || m.Bulk() {
		r.mail.share(m.Bulk(), size, event)
	} else {
		r.mail.run(event)
	}
}
