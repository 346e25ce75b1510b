// .ci/repeatable adds this file to Go's runtime. With SCHEDULE=N in the environment and one processor, N alone decides
// the order of a testing/synctest bubble's goroutines, timers, selects and maps. journal/repeatable-worlds.md has the reasons.
package runtime

import (
	"internal/runtime/math"
	"internal/stringslite"
	"unsafe"
)

var seeded struct {
	// seed is 0 if none is given. The runtime then works as ever.
	seed uint64
	// turns begins anew at each moment of virtual time, and draws at each turn of a goroutine. So a draw more or less,
	// as for a host's longer name, changes nothing after that turn. outside serves goroutines that are in no bubble.
	turns, draws, outside seededStream
	moment                int64
	// patience is how many more locks and channels the running goroutine may use before it must yield. 0 is no limit.
	patience uint64
	// tags has a draw for each object in the heap, at its address.
	tags *[1 << 31]uint16
}

type seededStream uint64

//go:nosplit
func (s *seededStream) next() uint64 {
	*s += 0x9e3779b97f4a7c15
	high, low := math.Mul64(uint64(*s), uint64(*s)^0xd1b54a32d192ed03)
	return high ^ low
}

// seededInit replaces the system's random bytes, from which the keys of all hashes come.
func seededInit(random *[32]byte) {
	for i := argc + 1; argv_index(argv, i) != nil; i++ {
		if text := gostringnocopy(argv_index(argv, i)); stringslite.HasPrefix(text, "SCHEDULE=") {
			for _, c := range text {
				seeded.seed = seeded.seed*0x100000001b3 + uint64(c)
			}
			clear(random[:])
			tags, _ := mmap(nil, unsafe.Sizeof(*seeded.tags), _PROT_READ|_PROT_WRITE, _MAP_ANON|_MAP_PRIVATE, -1, 0)
			*(*uintptr)(unsafe.Pointer(&seeded.tags)) = uintptr(tags)
		}
	}
}

//go:nosplit
func seededRand() uint64 {
	if gp := getg().m.curg; gp != nil && gp.bubble != nil {
		return seeded.draws.next()
	}
	return seeded.outside.next()
}

// seededPut makes a goroutine wait in the one queue that seededPick reads.
func seededPut(gp *g) {
	lock(&sched.lock)
	globrunqput(gp)
	unlock(&sched.lock)
}

// seededPick takes a goroutine from the queue. Those outside the bubble wake in real time, so they go first and cost no draw.
func seededPick() *g {
	lock(&sched.lock)
	chosen := sched.runq.head.ptr()
	for gp := chosen; gp != nil && chosen.bubble != nil; gp = gp.schedlink.ptr() {
		chosen = gp
	}
	if bubble := chosen.bubble; bubble != nil {
		if bubble.now != seeded.moment {
			seeded.moment, seeded.turns = bubble.now, seededStream(seeded.seed^uint64(bubble.now))
		}
		chosen = sched.runq.head.ptr()
		for range seeded.turns.next() % uint64(sched.runq.size) {
			chosen = chosen.schedlink.ptr()
		}
		seeded.draws, seeded.patience = seededStream(seeded.turns.next()), 0
		if n := seeded.turns.next(); n%4 == 0 {
			seeded.patience = 1 + n>>8%(4<<(n>>2%8))
		}
	}
	for range sched.runq.size {
		if gp := sched.runq.pop(); gp != chosen {
			sched.runq.pushBack(gp)
		}
	}
	unlock(&sched.lock)
	return chosen
}

// seededYield stands in for preemption, which goes by real time.
//
//go:linkname seededYield internal/sync.runtime_seededYield
func seededYield() {
	if gp := getg(); seeded.patience > 0 && gp.bubble != nil && gp == gp.m.curg && canPreemptM(gp.m) {
		if seeded.patience--; seeded.patience == 0 {
			Gosched()
		}
	}
}

//go:linkname mallocgc
func mallocgc(size uintptr, typ *_type, needzero bool) unsafe.Pointer {
	object := mallocUntagged(size, typ, needzero)
	if seeded.seed != 0 && getg().bubble != nil {
		seeded.tags[uintptr(object)/8%uintptr(len(seeded.tags))] = 0
	}
	return object
}

// seededAddress is what a map hashes in place of a pointer, whose value depends on all that was allocated before.
//
//go:linkname seededAddress internal/runtime/maps.seededAddress
func seededAddress(p uintptr) uintptr {
	span := spanOfHeap(p)
	if seeded.seed == 0 || span == nil {
		return p
	}
	object := span.objBase(p)
	if span.spanclass == tinySpanClass {
		object = p
	} else if !span.spanclass.noscan() && span.spanclass.sizeclass() != 0 && !heapBitsInSpan(span.elemsize) {
		object += mallocHeaderSize
	}
	tag := &seeded.tags[object/8%uintptr(len(seeded.tags))]
	if *tag == 0 {
		*tag = uint16(seededRand()) | 1
	}
	return uintptr(*tag)<<32 + p - object
}
