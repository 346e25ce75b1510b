package store_test

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/lacuna-archive/lacuna/internal/base/facttest"
	"github.com/lacuna-archive/lacuna/internal/base/goldentest"
	"github.com/lacuna-archive/lacuna/internal/base/vfs/memfs"
	"github.com/lacuna-archive/lacuna/internal/store"
	"github.com/lacuna-archive/lacuna/model"
)

const longDays = 12

// longHistories has periods of which a day has many, few, or less than one.
func longHistories(rng *rand.Rand) (facts []model.Fact) {
	for i, period := range []int64{model.Hour / 6, model.Hour / 6, model.Hour, 7 * model.Hour, model.Day, 50 * model.Hour} {
		id, start, slots := model.SourceID(i), model.Ceil(origin, period), int(longDays*model.Day/period)
		if i == 0 {
			facts = append(facts, facttest.MostlyRegular(rng, id, period, start, slots)...)
		} else {
			facts = append(facts, facttest.History(rng, id, period, start, slots, 1+rng.IntN(1+slots/20))...)
		}
	}
	return facts
}

// insist repeats what fails for want of a volume, after the mend that the shard's owner would call for.
func (r *replica) insist(try func() error) (err error) {
	for range 2 * longDays {
		if err = try(); !errors.Is(err, store.ErrUnreadable) {
			break
		}
		if r.Unreadable() == nil {
			r.t.Fatalf("the shard does not report this: %v", err)
		}
		must(r.t, r.Reread(false))
	}
	return err
}

// mended returns the replica once it can read all its holes.
func (r *replica) mended() *replica {
	must(r.t, r.insist(func() error {
		_, err := r.says(model.Span{From: origin, To: model.MaxTime}, 0, 0)
		return err
	}))
	return r
}

// says spells out all that questions and pulls learn from the timelines about a window, and their digests between two times.
func (r *replica) says(window model.Span, from, to int64) (lines []string, _ error) {
	reader, err := r.Read(r.Sources(), window)
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	for i, id := range r.Sources() {
		digest, err := reader.Digest(i, from, to)
		if err != nil {
			return nil, err
		}
		t := reader.Timeline(i)
		life := model.Span{From: model.Ceil(origin, t.Period()), To: model.Forever}
		var census, listed model.Census
		t.Census(&census, t.Period(), life, window.Whole(t.Period()))
		t.List(new(model.HoleList), &listed, t.Period(), life, window)
		least, greatest := reader.Extremes(i) // the sign of a zero among them means nothing
		lines = append(lines, fmt.Sprintln(id, digest, least+0, greatest+0, t.Tail(), t.Ending(), census, listed,
			t.Holes(nil, life, window), t.KnownAround(window.From), t.KnownAround(window.To)))
	}
	return lines, nil
}

// bent returns a fact that may conflict with the true one.
func bent(rng *rand.Rand, f model.Fact) model.Fact {
	other := f
	switch rng.IntN(4) {
	case 0:
		other.Seq += rng.Int64N(5) - 2
	case 1:
		other.Epoch += (rng.Int64N(5) - 2) * f.Period
	case 2:
		k := f.Known()
		other = model.Fact{Source: f.Source, Kind: model.Mark, Period: f.Period, Step: f.Period, Epoch: k.Epoch, Time: k.From, Seq: k.Before + rng.Int64N(2)}
	}
	if other.Validate() != nil {
		return f
	}
	return other
}

func flipInAVolume(t *testing.T, rng *rand.Rand, fs *memfs.FS) {
	if volumes := filesNamed(fs, "index"); len(volumes) > 0 {
		must(t, fs.Damage(volumes[rng.IntN(len(volumes))], func(data []byte) []byte {
			data[rng.IntN(len(data))] ^= 1 << rng.IntN(8)
			return data
		}))
	}
}

// The twin has the same facts in format 2, and so keeps every hole in memory.
func TestSealingChangesNoHoleVerdictOrDigest(t *testing.T) {
	eachSeed(t, 40, func(t *testing.T, rng *rand.Rand) {
		fs, truth, horizon := memfs.New(), longHistories(rng), int64(origin)
		r, twin, peer := openOn(t, fs), openOn(t, memfs.New()), openOn(t, memfs.New())
		twin.format, peer.sealedTo = 2, origin+rng.Int64N(longDays)*model.Day
		facts := facttest.Scatter(rng, truth)
		pick := func() model.Fact { return truth[rng.IntN(len(truth))] }
		moment := func() int64 {
			f := pick()
			return max(horizon, [...]int64{f.Known().From, f.Known().To, model.Floor(f.Time, model.Day), f.Time}[rng.IntN(4)])
		}
		flush := func() { must(t, errors.Join(r.insist(r.Flush), twin.Flush())) }
		for step := range 70 {
			some := append(slices.Clone(facts[:min(rng.IntN(20), len(facts))]), pick())
			facts = facts[len(some)-1:]
			r.Apply(some)
			twin.Apply(some)
			switch event := rng.IntN(20); {
			case event < 8:
				flush()
				fallthrough
			case event < 10:
				r.sealedTo = origin + rng.Int64N(2*longDays)*model.Day
				if r.insist(r.doChores) != nil { // it has met a damaged volume
					must(t, r.insist(r.doChores))
				}
				r.CloseOld()
			case event < 12:
				flush()
				_, err := r.Compact(int64(step) * model.Hour)
				must(t, err)
			case event < 14:
				flush()
				fs = fs.PowerCut(rng)
				var err error
				r.Shard, err = store.Open(fs, "shard", r.options())
				must(t, err)
			case event == 14:
				flush()
				horizon += model.Day
				must(t, errors.Join(r.Expire(horizon, nil), twin.Expire(horizon, nil), peer.Expire(horizon, nil)))
			case event < 17:
				flipInAVolume(t, rng, fs)
			case event == 17:
				must(t, errors.Join(r.Scrub(func(int) error { return nil }), r.Reread(false)))
				peer.pull(r)
				must(t, errors.Join(peer.Flush(), peer.doChores()))
				if want := twin.holesFrom(horizon); !slices.Equal(peer.holesFrom(horizon), want) {
					t.Fatalf("step %d: a pull has left\n%v, want\n%v", step, peer.holesFrom(horizon), want)
				}
			}
			for range 4 {
				from, to, window := moment(), moment(), model.Span{From: moment()}
				window.To = max(window.From+1, [...]int64{moment(), window.From + model.Hour, window.From + model.Day}[rng.IntN(3)])
				f := bent(rng, pick())
				ask := func(r *replica) (lines []string) {
					must(t, r.insist(func() (err error) {
						lines, err = r.says(window, from, to)
						return err
					}))
					var news bool
					err := r.insist(func() (err error) {
						news, err = r.Check(&f)
						return err
					})
					return append(lines, fmt.Sprint(news, err))
				}
				got := ask(r)
				for i, want := range ask(twin) {
					if got[i] != want {
						t.Fatalf("step %d, about %v and %v:\n%v, want\n%v", step, window, f, got[i], want)
					}
				}
			}
		}
		must(t, r.Damage())
	})
}

// holesFrom lists those that begin after a time.
func (r *replica) holesFrom(from int64) (holes []model.Hole) {
	window := model.Span{From: from, To: model.MaxTime}
	reader, err := r.Read(r.Sources(), window)
	must(r.t, err)
	defer reader.Close()
	for i := range r.Sources() {
		t := reader.Timeline(i)
		holes = append(holes, slices.DeleteFunc(t.Stretch(nil, from, model.Forever), func(h model.Hole) bool { return h.From <= from+t.Period() })...)
	}
	return holes
}

// gappyDay returns a day's hourly readings of some sources, but for every fourth, or else only those.
func gappyDay(day int64, sources int, left bool) (facts []model.Fact) {
	for id := range model.SourceID(sources) {
		for hour := day * 24; hour < day*24+24; hour++ {
			if hour%4 == 2 == left {
				facts = append(facts, model.Fact{Source: id, Period: model.Hour, Step: model.Hour, Epoch: origin, Seq: hour + 1,
					Time: origin + hour*model.Hour, Values: []float64{float64(hour)}})
			}
		}
	}
	return facts
}

// sealedDisk has longDays of gappyDay.
func sealedDisk(t *testing.T, sources int) *memfs.FS {
	fs := memfs.New()
	r := openSealed(t, fs)
	for day := range int64(longDays) {
		r.Apply(gappyDay(day, sources, false))
	}
	must(t, errors.Join(r.Flush(), r.doChores()))
	return fs
}

// openSealed keeps only the last day's holes in memory.
func openSealed(t *testing.T, fs *memfs.FS) *replica {
	r := &replica{t: t, sealedTo: origin + (longDays-1)*model.Day}
	var err error
	r.Shard, err = store.Open(fs, "shard", r.options())
	must(t, errors.Join(err, r.Damage()))
	return r
}

// readBy returns the files that do reads, without their serials.
func readBy(fs *memfs.FS, do func()) string {
	read := map[string]bool{}
	fs.SetFault(func(op memfs.Op, name string) error {
		if name = filepath.Base(name); op == memfs.OpRead && name != "manifest" {
			read[name[:strings.LastIndexByte(name, '-')]] = true
		}
		return nil
	})
	do()
	fs.SetFault(nil)
	return strings.Join(slices.Sorted(maps.Keys(read)), " ")
}

// The part of day 20000 is named 20001, and the floor 0.
func TestEachTaskReadsOnlyTheOldFilesThatItNeeds(t *testing.T) {
	fs := sealedDisk(t, 400) // which fill several blocks
	peer := openSealed(t, fs.Clone())
	var r *replica
	ask := func(day int64) func() {
		return func() {
			window := model.Span{From: origin + day*model.Day + model.Hour, To: origin + day*model.Day + 5*model.Hour}
			_, err := r.says(window, 0, model.Forever)
			must(t, err)
		}
	}
	for _, task := range []struct {
		name string
		do   func()
		want string
	}{
		{"a start", func() { r = openSealed(t, fs) }, "20012 index-20000-20001 index-20001-20011 index-20011-20012"},
		{"a pull from an equal peer", func() { r.pull(peer) }, ""},
		{"a question about the last day", ask(longDays - 1), ""},
		{"one about an old day", ask(5), "index-20004-20005 index-20005-20006 index-20006-20007"},
		{"a day's expiry", func() { must(t, r.Expire(origin+model.Hour*24, nil)) }, "0 20001 index-20001-20002 index-20002-20003 index-20002-20011 " +
			"index-20003-20004 index-20004-20005 index-20005-20006 index-20006-20007 index-20007-20008 index-20008-20009 " +
			"index-20009-20010 index-20010-20011 index-20011-20012"}, // it has ended a volume, and so the summary
		{"late readings", func() { r.Apply(gappyDay(5, 400, true)) }, "index-20005-20006 index-20006-20007"},
	} {
		if got := readBy(fs, task.do); got != task.want {
			t.Errorf("%s reads %q, want %q", task.name, got, task.want)
		}
	}
}

func TestAPullListsSealedHolesOnlyIfTheyDiffer(t *testing.T) {
	fs := sealedDisk(t, 1)
	giver, taker := openSealed(t, fs), openSealed(t, fs.Clone())
	var talk []byte
	for _, day := range []int64{longDays - 1, 3} {
		giver.Apply(gappyDay(day, 1, true)[:1])
		var longest int
		for p := taker.NewPull(); p.Request() != nil; {
			reply, err := giver.Give(p.Request())
			must(t, err)
			if longest = max(longest, len(p.Request())); longest > 1 { // the sizes of files may change
				talk = fmt.Appendf(talk, "%x: %x\n", p.Request(), reply)
			}
			facts, err := p.Take(reply)
			must(t, err)
			taker.Apply(facts)
		}
		if listsAll := longest > 4*6*longDays; taker.Digest() != giver.Digest() || listsAll != (day == 3) {
			t.Errorf("for day %d, a request had %d bytes, and the digests are %d and %d", day, longest, taker.Digest(), giver.Digest())
		}
	}
	goldentest.Compare(t, "pull", "3", talk)
}

func TestAFactWhoseHolesCannotBeReadGetsNoVoteAndIsNotLost(t *testing.T) {
	fs := sealedDisk(t, 2)
	r, sound, late := openSealed(t, fs), openSealed(t, fs.Clone()), gappyDay(5, 2, true)
	fs.SetFault(func(op memfs.Op, _ string) error { return map[memfs.Op]error{memfs.OpRead: syscall.EIO}[op] })
	_, vote := r.Check(&late[0])
	r.Apply(late)
	sound.Apply(late)
	_, answer := r.says(model.Span{From: origin + (longDays-1)*model.Day, To: model.MaxTime}, 0, model.Forever)
	for what, err := range map[string]error{"a vote": vote, "a question": answer, "a flush": r.Flush(), "the mend": r.Reread(false)} {
		if !errors.Is(err, store.ErrUnreadable) {
			t.Errorf("%s gave %v", what, err)
		}
	}
	fs.SetFault(nil)
	must(t, errors.Join(r.Reread(false), r.Unreadable(), r.Flush()))
	if got := openSealed(t, fs.PowerCut(rand.New(rand.NewPCG(1, 1)))); !slices.Equal(got.index(origin), sound.index(origin)) {
		t.Error("the late facts are lost")
	}
}

func TestAReaderOutlivesItsVolumesAndParts(t *testing.T) {
	fs := sealedDisk(t, 1)
	r := openSealed(t, fs)
	want := r.holesFrom(0)
	reader, err := r.Read(r.Sources(), model.Span{From: origin, To: origin + 3*model.Day})
	must(t, err)
	r.Apply(gappyDay(8, 1, true))
	must(t, errors.Join(r.Flush(), r.Expire(origin+6*model.Day, nil), reader.Widen(0, model.Always)))
	n, err := reader.Count(0, reader.Span())
	if got := reader.Timeline(0).Stretch(nil, origin, model.Forever); !slices.Equal(got, want) || n != 3*18 || err != nil {
		t.Errorf("it counts %d (%v), and has the holes\n%v, want\n%v", n, err, got, want)
	}
	reader.Close()
	r.Apply(gappyDay(longDays, 1, false))
	must(t, r.Flush())
	if left := filesNamed(fs, "index-20000-"); len(left) > 0 {
		t.Errorf("%v stays", left)
	}
}

func TestSealingAndExpirySurviveAPowerCutAtEveryStepAndAFullDisk(t *testing.T) {
	rng, before := rand.New(rand.NewPCG(1, 1)), sealedDisk(t, 2)
	r := openSealed(t, before)
	r.Apply(slices.Concat(gappyDay(3, 2, true), gappyDay(7, 1, true)))
	must(t, r.Flush())
	const horizon = origin + 2*model.Day
	want := r.holesFrom(horizon)
	work := func(r *replica) error { return errors.Join(r.doChores(), r.Expire(horizon, nil), r.doChores()) }
	check := func(when string, r *replica, fs *memfs.FS) {
		for range 2 {
			if checkIndex(t, fs); !slices.Equal(r.holesFrom(horizon), want) {
				t.Fatalf("%s, the holes differ", when)
			}
			must(t, work(r))
		}
		if openSealed(t, fs); len(filesNamed(fs, "index")) > longDays-2+1 {
			t.Fatalf("%s, the folder has %v", when, fs.Files("shard"))
		}
	}
	errPower := errors.New("the power is off")
	for fuse, err := 0, errPower; err != nil; fuse++ {
		fs, left := before.Clone(), fuse
		r := openSealed(t, fs)
		fs.SetFault(func(op memfs.Op, _ string) error {
			if op != memfs.OpRead {
				left--
			}
			return map[bool]error{true: errPower}[left < 0]
		})
		err = work(r)
		fs = fs.PowerCut(rng)
		check(fmt.Sprint("with the power cut at step ", fuse), openSealed(t, fs), fs)
	}
	for room, err := int64(0), errPower; err != nil; room += 1 + room/4 {
		fs := before.Clone()
		r := openSealed(t, fs)
		fs.SetRoom(room)
		err = work(r)
		fs.SetRoom(-1)
		check(fmt.Sprint("with room for ", room), r, fs)
	}
}

func TestHolesAndReadingsAgreeWhileDaysAreFilledSealedAndClosed(t *testing.T) {
	const sources, hours = 3, longDays * 24
	r := newReplica(t) // on real files, which fail if they are read once closed
	r.sealedTo = model.MaxTime
	var late []model.Fact
	for day := range int64(longDays) {
		r.Apply(gappyDay(day, sources, false))
		late = append(late, gappyDay(day, sources, true)...)
	}
	rand.New(rand.NewPCG(1, 1)).Shuffle(len(late), func(i, j int) { late[i], late[j] = late[j], late[i] })
	missing := func() (total int64, _ error) {
		span := model.Span{From: origin, To: origin + hours*model.Hour}
		reader, err := r.Read(r.Sources(), span)
		if err != nil {
			return 0, err
		}
		defer reader.Close()
		for i := range sources {
			absent := reader.Timeline(i).Counts(model.Hour, span, span).Missing()
			if stored, err := reader.Count(i, span); err != nil || stored+absent != hours {
				return 0, errors.Join(err, fmt.Errorf("%d readings are stored, and %d absent", stored, absent))
			}
			total += absent
		}
		return total, nil
	}
	var others errgroup.Group
	var done atomic.Bool
	for _, work := range []func() error{
		r.doChores,
		func() error { _, err := missing(); return err },
		func() error { _, err := r.Compact(model.MaxTime); r.CloseOld(); return err },
	} {
		others.Go(func() (err error) {
			for ; err == nil && !done.Load(); runtime.Gosched() {
				err = work()
			}
			return err
		})
	}
	var failure error
	for some := range slices.Chunk(late, 8) {
		r.Apply(some)
		news, err := r.Check(&some[0])
		if failure = errors.Join(failure, err, r.Flush()); news {
			t.Errorf("%v is still news", some[0])
		}
	}
	done.Store(true)
	left, err := missing()
	if must(t, errors.Join(others.Wait(), failure, err)); left != 0 {
		t.Errorf("%d readings stay absent", left)
	}
}
