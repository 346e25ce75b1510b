package spool

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/fnv"
	"math"
	"path/filepath"
	"syscall"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/internal/feed/spool/recordlog"
)

// An archive loses facts that it has acknowledged if it is restored from a backup, or put back on old disks. So the spool keeps
// them for a while, in a trail beside its log, in the room that unsaved facts leave. audit.go sends them again.

const (
	keptName = "kept"
	keepFor  = 2 * 24 * time.Hour
	// A fact from further ahead than this is not kept: a reset may drop it, and then be lost itself.
	keptAhead = 5 * time.Second
)

// keptFact is an entry with the numbers under which it was saved.
type keptFact struct {
	entry
	// filed is the checksum of the name, term and hold under which it was; see [life.checksum].
	filed uint32
	// seam is when that term began.
	seam int64
}

// acknowledged is the facts that one write has had saved.
type acknowledged struct {
	// sent is the archive's time, no later than that write.
	sent  int64
	facts []keptFact
	// step is the shortest of their sources. It is not stored.
	step time.Duration
}

// checksum covers all that decides which answers count a fact of the life, and as what.
func (l *life) checksum(metric string) uint32 {
	sum := fnv.New32a()
	fmt.Fprintf(sum, "%q %q %q %d %d %d", l.of.Name, metric, l.of.Site, labelSum(l.of.Labels), l.Period, l.Hold)
	if l.Target != nil {
		fmt.Fprint(sum, " ", shapeOf(l.Target))
	}
	return sum.Sum32()
}

func (a *acknowledged) add(source *Source, e entry) {
	if e.time > a.sent+keptAhead.Milliseconds() {
		return
	}
	e.source, a.step = source.id, min(cmp.Or(a.step, source.step()), source.step())
	term := termAt(source.holds, e.last())
	if p := source.displacedAt(e.last()); p != nil {
		term.checksum = p.checksum(source.Metric)
	}
	a.facts = append(a.facts, keptFact{e, term.checksum, term.seam})
}

func (a *acknowledged) addRun(source *Source, run *client.Run, entries []lentEntry) {
	for i, e := range entries {
		a.add(source, entry{epoch: run.Epoch, seq: run.Seq + int64(i), time: e.time, value: e.value, hold: run.Hold, scrape: e.scrape})
	}
}

func (a *acknowledged) addMark(source *Source, mark *client.Mark) {
	a.add(source, entry{epoch: mark.Epoch, seq: mark.Seq, time: mark.Through, value: math.NaN(), hold: mark.Hold})
}

// encode returns the time, the facts as a bundle, and for each its checksum, and its seam less the one before.
func (a *acknowledged) encode() []byte {
	entries := make([]entry, len(a.facts))
	for i := range a.facts {
		entries[i] = a.facts[i].entry
	}
	b := codec.AppendSized(appendInts(nil, a.sent), encodeBundle(entries))
	var seam int64
	for _, f := range a.facts {
		b, seam = binary.AppendVarint(binary.LittleEndian.AppendUint32(b, f.filed), f.seam-seam), f.seam
	}
	return b
}

func decodeAcknowledged(value []byte) (a acknowledged, _ error) {
	r := &codec.Reader{B: value}
	a.sent = r.Varint()
	entries, err := decodeBundle(r.Sized())
	if err != nil {
		return a, errMalformed
	}
	a.facts = make([]keptFact, len(entries))
	var seam int64
	for i, e := range entries {
		a.facts[i] = keptFact{e, r.Uint32(), seam + r.Varint()}
		seam = a.facts[i].seam
	}
	if r.Err() != nil || len(r.B) > 0 {
		return acknowledged{}, errMalformed
	}
	return a, nil
}

// doubt is about the facts that were kept when a spool was found to be a copy, or damaged. It may have forgotten that some
// were retracted. So none of them is sent before it has learnt the listings of an archive that has lost nothing.
type doubt struct {
	// They were sent before Until, by the archive's clock.
	Until int64 `json:"until"`
	// Setbacks is that of the state at the time.
	Setbacks int `json:"setbacks,omitzero"`
}

// openKept finds the facts that are kept. Those in an image that has been given another site are another machine's.
func (s *Spool) openKept(doubted, isImage bool) (err error) {
	if s.kept, err = recordlog.OpenTrail(filepath.Join(s.cfg.Dir, keptName)); err != nil {
		return err
	}
	for _, source := range s.sources {
		if isImage && source.Next == s.latest && source.applied.site != s.cfg.Site {
			return s.kept.Trim(-1, time.Time{})
		}
	}
	if !doubted && !isImage {
		return nil
	}
	s.keptTrouble(s.kept.From(0)(func(value []byte) error {
		write, err := decodeAcknowledged(value)
		for _, f := range write.facts { // the log may have forgotten their sources
			s.nextSource = max(s.nextSource, f.source+1)
		}
		if was := s.state.Doubted; doubted {
			s.state.Doubted.Until = max(was.Until, write.sent+1)
			if was.Until == 0 {
				s.state.Doubted.Setbacks = s.state.Setbacks
			}
		}
		return err
	}))
	return nil
}

// keep adds facts to the trail. Nothing is owed of them, so they are left out if that fails.
func (s *Spool) keep(a *acknowledged) {
	if len(a.facts) == 0 {
		return
	}
	s.audits.step = min(s.audits.step, a.step)
	s.noteBreak(a.sent)
	for _, f := range a.facts {
		if f.scrape != nil && s.lists[f.scrape.key] != nil {
			s.lists[f.scrape.key].keptAt = max(s.presentOfArchive(), 1)
		}
	}
	err := s.kept.Append(a.encode(), time.UnixMilli(a.sent), s.cfg.Limit/8)
	if isDiskFull(err) { // the newest are worth most
		err = errors.Join(err, s.kept.Trim(s.kept.Size()/2, time.Time{}))
	}
	s.keptTrouble(err)
}

func isDiskFull(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

// trimKept leaves the trail only the room that unsaved facts do not need.
func (s *Spool) trimKept(before time.Time) {
	size := s.kept.Size()
	s.keptTrouble(s.kept.Trim(s.cfg.Limit-s.size-s.keptLists, before))
	if s.kept.TrimmedTo().UnixMilli() >= s.state.Doubted.Until {
		s.state.Doubted = doubt{}
	}
	if s.listsMayBeIdle || s.kept.Size() < size {
		s.dropIdleLists()
	}
}

func (s *Spool) keptTrouble(err error) {
	if err != nil {
		s.warnKept.Do(func() {
			s.cfg.Log.Warn("saved readings cannot be kept, so they would be holes if the archive lost them", "error", err)
		})
	}
}

// commitToLog commits changes. On a full disk, it gives up the kept facts for them.
func (s *Spool) commitToLog(changes []recordlog.Change) error {
	err := s.log.Commit(changes)
	if !isDiskFull(err) || s.kept.Size() == 0 {
		return err
	}
	s.keptTrouble(errors.Join(err, s.kept.Trim(-1, time.Time{})))
	s.listsMayBeIdle = true
	s.log.NoteRoom()
	return s.log.Commit(changes)
}
