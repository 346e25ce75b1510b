package spool

import (
	"cmp"
	"encoding/binary"
	"errors"
	"math"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/internal/feed/spool/recordlog"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/model/scrape"
)

// A scrape is an entry whose value is its digest. Its samples' values lie in its bundle. Its list of series is a record of
// its own, which stays for as long as a waiting or a kept scrape has it. See journal/spooling-scrapes.md.

// packed is the samples of an entry.
type packed struct {
	key    uint64
	count  int
	values []byte
	// list is nil until it has been read.
	list *list
}

// list is the series of some scrapes, and the target as it was when they were taken.
type list struct {
	key    uint64
	target *Target
	series scrape.List
	// failed tells whether it has a series of [scrape.FailedMetric], once that is known.
	failed *bool
}

// listUse is what needs a stored list.
type listUse struct {
	waiting int
	size    int64
	// keptAt is when the newest kept scrape that has it was sent, or Forever if that is not known yet.
	keptAt int64
}

func listKey(id uint64) recordlog.Key { return recordlog.Key{Kind: kindList, ID: id} }

// TakeScrape is [Tx.Take] for a target. A scrape that has failed is a Take of NaN.
func (tx *Tx) TakeScrape(s *Source, t int64, taken scrape.Scrape) error {
	err := tx.Take(s, t, taken.Digest())
	if err == nil {
		tx.attach(s, s.target, taken)
	}
	return err
}

// PutScrape is [Tx.Put] for a target, as that was when the scrape was taken.
func (tx *Tx) PutScrape(s *Source, epoch, seq, t int64, of *Target, taken scrape.Scrape) {
	tx.Put(s, epoch, seq, t, taken.Digest())
	tx.attach(s, of, taken)
}

func (tx *Tx) attach(s *Source, of *Target, taken scrape.Scrape) {
	e := &tx.entries[len(tx.entries)-1]
	e.scrape, s.scrapedAt = s.pack(of, taken), max(s.scrapedAt, e.time)
	// The stream may end at this slot, and a relay's last reading before it lies slots away.
	isAnother := of.sum() != cmp.Or(s.scrapedFor, s.applied.target) || s.beginsTarget(s.Tick(e.time))
	if isAnother && e.epoch < s.Tick(e.time) && !tx.spool.cfg.OwnMachine {
		tx.Put(s, e.epoch, e.seq-1, s.Tick(e.time), math.NaN())
	}
	s.scrapedFor = of.sum()
}

func (s *Source) pack(target *Target, taken scrape.Scrape) *packed {
	key := xxh3.HashSeed(binary.LittleEndian.AppendUint64(appendInts(nil, int64(target.shape)), taken.List.Hash()), s.id)
	if s.list == nil || s.list.key != key {
		s.list = &list{key: key, target: target, series: taken.List}
	}
	return &packed{key, len(taken.Values), scrape.AppendValues(make([]byte, 0, 4*len(taken.Values)), taken.Values), s.list}
}

// weight returns how many plain entries take about as much room.
func (e entry) weight() int {
	if e.scrape == nil {
		return 1
	}
	return 1 + e.scrape.count/4
}

func weigh(entries []entry) (weight int) {
	for _, e := range entries {
		weight += e.weight()
	}
	return weight
}

// readList gives a scrape of a source its list. If that is lost, the error is [recordlog.ErrDamaged].
func (s *Spool) readList(source *Source, p *packed) error {
	switch {
	case p == nil || p.list != nil:
		return nil
	case source.list != nil && source.list.key == p.key:
		p.list = source.list
		return nil
	}
	value, err := s.log.Get(listKey(p.key))
	if errors.Is(err, recordlog.ErrDamaged) {
		s.warnDamage.Do(func() { s.cfg.Log.Error("some scrapes in the spool are damaged, and will show as a hole") })
	}
	if err != nil {
		return err
	}
	r := &codec.Reader{B: value}
	target := readTarget(r)
	p.list = &list{key: p.key, target: target, series: scrape.List(r.B)}
	source.list = p.list
	return r.Err()
}

// unpack needs the list.
func (p *packed) unpack() scrape.Scrape {
	values, _, _ := scrape.ReadValues(p.values, p.count) // they lay under a checksum
	return scrape.Scrape{List: p.list.series, Values: values}
}

// samples returns those of a scrape whose list has been read.
func (p *packed) samples() []scrape.Sample {
	samples, _ := p.unpack().Samples() // as in unpack
	return samples
}

// extend adds an entry to a run, if their numbers fit. A run has only one list, so that a scrape which is over its
// quota has no other refused with it.
func extend(run *client.Run, e entry) bool {
	if e.scrape == nil {
		return run.Extend(e.epoch, e.seq, e.time, e.value)
	}
	n := len(run.Scrapes)
	if n == 0 {
		run.Epoch, run.Seq = e.epoch, e.seq
	} else if e.epoch != run.Epoch || e.seq != run.Seq+int64(n) || e.time/model.Day != run.Times[0]/model.Day ||
		e.scrape.list.series.Hash() != run.Scrapes[0].List.Hash() {
		return false
	}
	run.Times, run.Scrapes = append(run.Times, e.time), append(run.Scrapes, e.scrape.unpack())
	return true
}

// newLists returns the records of the lists that some edits need, and the log lacks.
func (s *Spool) newLists(edits []edit) (changes []recordlog.Change) {
	added := map[uint64]bool{}
	for _, edit := range edits {
		for _, e := range edit.kept {
			if p := e.scrape; p != nil && p.list != nil && !added[p.key] && s.log.Size(listKey(p.key)) == 0 {
				added[p.key] = true
				changes = append(changes, recordlog.Change{Key: listKey(p.key), Value: p.list.encode()})
			}
		}
	}
	return changes
}

func (l *list) encode() []byte { return append(appendTexts(nil, l.target.text), l.series...) }

// countList adds to the waiting scrapes that have a list. It counts as waiting with them, and otherwise as kept.
func (s *Spool) countList(key uint64, more int) {
	use := s.lists[key]
	if use == nil {
		use = s.noteList(key, 0)
	}
	if use.waiting == 0 {
		s.size, s.keptLists = s.size+use.size, s.keptLists-use.size
	}
	use.waiting += more
	if use.waiting == 0 {
		s.size, s.keptLists = s.size-use.size, s.keptLists+use.size
		s.listsMayBeIdle = s.listsMayBeIdle || s.isIdle(use)
	}
}

func (s *Spool) noteList(key uint64, keptAt int64) *listUse {
	use := &listUse{size: int64(s.log.Size(listKey(key))), keptAt: keptAt}
	s.lists[key], s.keptLists = use, s.keptLists+use.size
	return use
}

func (s *Spool) isIdle(use *listUse) bool {
	return use.waiting == 0 && (use.keptAt == 0 || s.kept.Size() == 0 || time.UnixMilli(use.keptAt).Before(s.kept.TrimmedTo()))
}

// dropIdleLists needs no commit: a list that is back after the next start is found idle again.
func (s *Spool) dropIdleLists() {
	var idle []recordlog.Key
	for key, use := range s.lists {
		if s.isIdle(use) {
			idle, s.keptLists = append(idle, listKey(key)), s.keptLists-use.size
			delete(s.lists, key)
		}
	}
	s.listsMayBeIdle = false
	if len(idle) > 0 {
		s.log.Abandon(idle)
	}
}

// learnKeptLists takes in when the newest kept scrape of each list was sent, for those that the spool was opened with.
func (s *Spool) learnKeptLists(keptAt map[uint64]int64) {
	for key, use := range s.lists {
		if use.keptAt == model.Forever {
			use.keptAt, s.listsMayBeIdle = keptAt[key], true
		}
	}
}

// holdOverQuota keeps the scrapes of a refused run, and all later ones of the same series, until the listing has another quota.
func (s *Spool) holdOverQuota(source *Source, e entry, refusal client.Refusal) {
	source.holdList(e.scrape.key)
	s.warnOfQuota(source, refusal)
}

func (s *Source) holdList(key uint64) {
	if s.overQuota == nil {
		s.overQuota = map[uint64]bool{}
	}
	s.overQuota[key] = true
}

func (s *Spool) warnOfQuota(source *Source, refusal client.Refusal) {
	if time.Since(source.warnedOfQuota) >= time.Minute {
		source.warnedOfQuota = time.Now()
		s.cfg.Log.Error("scrapes with too many series wait in the spool, and their time is a hole",
			"machine", source.Machine, "target", source.Metric, "reason", refusal.Message)
	}
}

func (s *Source) adoptQuota(lives []life) {
	quota := 0
	for i := 0; i < len(lives) && lives[i].Target != nil; i++ {
		quota += lives[i].Target.Quota
	}
	if quota != s.quota {
		s.quota, s.overQuota = quota, nil
	}
}

// retryOverQuota has such scrapes offered again, as the quotas of a day depend on more than the listing.
func (s *Spool) retryOverQuota() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.releaseLists()
}

func (s *Spool) releaseLists() {
	for _, source := range s.sources {
		if source.overQuota != nil {
			source.overQuota = nil
			s.resweep()
		}
	}
}

// appendScrapes writes, for each entry that has one: how many have none before it, the key of its list, and its values.
func appendScrapes(b []byte, entries []entry) []byte {
	next := 0
	for i, e := range entries {
		if p := e.scrape; p != nil {
			b = binary.LittleEndian.AppendUint64(binary.AppendUvarint(b, uint64(i-next)), p.key)
			b, next = codec.AppendSized(binary.AppendUvarint(b, uint64(p.count)), p.values), i+1
		}
	}
	return b
}

func readScrapes(r *codec.Reader, entries []entry) {
	for len(entries) > 0 && len(r.B) > 0 {
		entries = entries[r.Int(len(entries)-1):]
		key := r.Bytes(8)
		if r.Err() != nil {
			return
		}
		entries[0].scrape = &packed{key: binary.LittleEndian.Uint64(key), count: r.Int(scrape.MaxSamples), values: r.Sized()}
		entries = entries[1:]
	}
}
