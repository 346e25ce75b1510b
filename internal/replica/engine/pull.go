package engine

import (
	"encoding/binary"
	"errors"
	"math/bits"
	"slices"

	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/internal/base/invariant"
	"github.com/lacuna-archive/lacuna/internal/replica/protocol"
	"github.com/lacuna-archive/lacuna/internal/store"
)

const (
	// anyLife lets a pull take from a replica in any state: what a store holds is always true.
	anyLife = 0
	// maxCopying is how many shards of a node fetch whole files at once. Each has one piece on its way, and some install.
	maxCopying = 20
	// maxGives is how many requests of peers wait to be answered. Further ones are sent again.
	maxGives = 1024
	// pullTries is how often a request is sent before its pull fails.
	pullTries = 4
)

var errPull = errors.New("the peer did not answer, or has restarted")

// pull drives one store.Pull over the network. Its steps that touch the store run in the background.
type pull struct {
	node     string
	life     uint64 // the giver's
	own      uint64 // this replica's
	store    *store.Pull
	done     func(error)
	progress float64

	request   pullItem
	state     pullState
	sent      int
	asked     int64 // the engine's tick at which the request was first sent
	tries     int
	wantsSlot bool // it fetches whole files
	hasSlot   bool
	outdated  bool // its request asks for what the other peer may have given since
}

type pullState int

const (
	pullWorking pullState = iota
	pullHeld
	pullAsked
)

// pullItem is the body of a request, a reply or a refusal.
type pullItem struct {
	id, life uint64
	data     []byte
}

func (p pullItem) append(dst []byte) []byte {
	return codec.AppendSized(binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(dst, p.id), p.life), p.data)
}

func readPullItem(r *codec.Reader) pullItem { return pullItem{r.Uint64(), r.Uint64(), r.Sized()} }

func (r *replica) Pull(node string, life uint64, done func(error)) {
	p := &pull{node: node, life: life, own: r.life.Load(), store: r.store.NewPull(), done: done}
	r.pulls = append(r.pulls, p)
	r.step(p, nil)
}

// step applies a reply, if there is one, and makes the next request.
func (r *replica) step(p *pull, reply []byte) {
	p.state, p.outdated = pullWorking, false
	var request []byte
	r.background(&r.engine.takes, func() error {
		if reply != nil {
			facts, err := p.store.Take(reply)
			if err != nil {
				return err
			}
			for some := range slices.Chunk(facts, protocol.MaxFacts) {
				r.store.Apply(some)
			}
		}
		request = p.store.Request()
		return nil
	}, func(err error) {
		if err != nil || request == nil {
			r.endPull(p, err)
			return
		}
		done, total := p.store.Progress()
		if p.wantsSlot = done < total; total > 0 {
			p.progress = 0.99 * float64(done) / float64(total)
		}
		p.request, p.state, p.tries = pullItem{r.engine.cfg.Random(), p.life, request}, pullHeld, 0
		r.ask(p)
	})
}

// ask sends a held request, unless the node has no room or budget for the reply.
func (r *replica) ask(p *pull) {
	e := r.engine
	if !p.wantsSlot {
		r.freeSlot(p)
	}
	if e.copyBudget.Load() <= 0 || e.headsFull() || r.closed.Load() {
		return
	}
	if r.comesSecond(p) {
		p.outdated = true
		return
	}
	if p.outdated {
		r.step(p, nil)
		return
	}
	if p.wantsSlot && !p.hasSlot {
		if slices.ContainsFunc(r.pulls, func(o *pull) bool { return o.hasSlot }) {
			return // the other peer's files are coming, and these would repeat them
		}
		if p.hasSlot = e.copying.Add(1) <= maxCopying; !p.hasSlot {
			e.copying.Add(-1)
			return
		}
	}
	p.state, p.sent = pullAsked, r.now
	if p.tries++; p.tries == 1 {
		p.asked = e.now.Load()
	}
	e.send(p.node, true, r.shard, itemPullRequest, p.request.append)
}

// comesSecond tells whether a pull waits for the other peer's, after which it will find next to nothing. Each peer comes
// first for half of the shards, and only while it answers promptly.
func (r *replica) comesSecond(p *pull) bool {
	lowerFirst := bits.OnesCount(uint(r.shard))%2 == 0
	return !p.hasSlot && slices.ContainsFunc(r.pulls, func(o *pull) bool {
		prompt := o.state != pullAsked || r.engine.now.Load()-o.asked < int64(r.engine.cfg.Silence)
		ahead := o.state != pullHeld || o.node < p.node == lowerFirst
		return o.node != p.node && ahead && prompt && r.engine.cfg.Healthy(o.node)
	})
}

func (r *replica) freeSlot(p *pull) {
	if p.hasSlot {
		p.hasSlot = false
		copying := r.engine.copying.Add(-1)
		invariant.Check(copying >= 0, "a slot for copying is given back only once")
	}
}

func (r *replica) endPull(p *pull, err error) {
	r.freeSlot(p)
	if i := slices.Index(r.pulls, p); i >= 0 {
		r.pulls = slices.Delete(r.pulls, i, i+1)
		if p.wantsSlot && err != nil {
			r.engine.takes.add(p.store.Close)
		}
		p.done(err)
	}
}

func (r *replica) endPulls() {
	for _, p := range slices.Clone(r.pulls) {
		r.endPull(p, store.ErrClosed)
	}
}

// endPullsFromOtherLives ends the pulls that a node would refuse, since it has started again. A request that its
// crash has lost would otherwise be waited out, and hold up the pulls from the other nodes.
func (r *replica) endPullsFromOtherLives(node string, life uint64) {
	isVain := func(p *pull) bool {
		return p.node == node && p.state != pullWorking && p.life != anyLife && p.life != life
	}
	for i := slices.IndexFunc(r.pulls, isVain); i >= 0; i = slices.IndexFunc(r.pulls, isVain) {
		r.endPull(r.pulls[i], errPull)
	}
}

func (r *replica) tickPulls() {
	for _, p := range slices.Clone(r.pulls) {
		switch {
		case p.state == pullWorking:
		case p.own != r.life.Load():
			r.endPull(p, errPull)
		case p.state == pullHeld:
			r.ask(p)
		case r.now-p.sent < r.engine.cfg.Silence || r.engine.isQueued(p):
		case p.tries < pullTries:
			r.ask(p)
		default:
			r.endPull(p, errPull)
		}
	}
}

func (r *replica) deliverPull(from string, kind int, item pullItem) {
	e := r.engine
	if kind == itemPullRequest {
		give := func() { r.give(from, item) }
		if bytes := store.FileBytesAsked(item.data); bytes > 0 {
			e.givePaced(bytes, give)
		} else if e.gives.waiting() < maxGives {
			e.gives.add(give)
		}
		return
	}
	r.mail.run(func() {
		i := slices.IndexFunc(r.pulls, func(p *pull) bool { return p.state == pullAsked && p.request.id == item.id })
		switch {
		case r.waiting != nil && kind == itemPullRefusal:
			r.hearTrade(from, item.data)
		case i < 0:
		case kind == itemPullRefusal:
			r.endPull(r.pulls[i], errPull)
		default:
			e.noteReply(r.pulls[i])
			e.noteCatchUp(item.data)
			e.copyBudget.Add(-int64(len(item.data)))
			e.Counters.PulledBytes.Add(int64(len(item.data)))
			r.step(r.pulls[i], append([]byte{}, item.data...))
		}
	})
}

// give answers a request. A store loses facts only between lives, so the life is checked afterwards.
func (r *replica) give(to string, request pullItem) {
	kind := byte(itemPullReply)
	reply, err := r.store.GiveGuarded(request.data, r.engine.cfg.MayForget)
	if err != nil || request.life != anyLife && request.life != r.life.Load() {
		kind, reply = itemPullRefusal, nil
	}
	r.engine.noteCatchUp(reply)
	r.engine.send(to, true, r.shard, kind, pullItem{id: request.id, data: reply}.append)
	r.engine.flushOutboxes()
}
