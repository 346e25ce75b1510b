package backup

import (
	"context"
	"errors"
	"io/fs"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/base/waittest"
	"github.com/lacuna-archive/lacuna/model"
)

type memory struct {
	mu      sync.Mutex
	objects map[string][]byte
}

func newMemory() *memory { return &memory{objects: map[string][]byte{}} }

func (m *memory) clone() *memory { return &memory{objects: maps.Clone(m.objects)} }

func (m *memory) Put(_ context.Context, name string, data []byte) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.objects[name] = data
	return nil
}

func (m *memory) Get(_ context.Context, name string) ([]byte, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if data, found := m.objects[name]; found {
		return data, nil
	}
	return nil, fs.ErrNotExist
}

func (m *memory) List(_ context.Context, folder string) (map[string]int64, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	sizes := map[string]int64{}
	for name, data := range m.objects {
		if strings.HasPrefix(name, folder+"/") {
			sizes[name] = int64(len(data))
		}
	}
	return sizes, nil
}

func (m *memory) Delete(_ context.Context, name string) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	delete(m.objects, name)
	return nil
}

// watched does something before one of its calls. If that fails, so do this call and all later ones, as if the process had died.
type watched struct {
	*memory
	at    int64
	do    func() error
	calls atomic.Int64
	dead  atomic.Bool
}

var errKilled = errors.New("killed")

func (w *watched) isAlive() bool {
	if w.calls.Add(1) == w.at && w.do() != nil {
		w.dead.Store(true)
	}
	return !w.dead.Load()
}

func (w *watched) Put(ctx context.Context, name string, data []byte) error {
	if !w.isAlive() {
		return errKilled
	}
	return w.memory.Put(ctx, name, data)
}

func (w *watched) Get(ctx context.Context, name string) ([]byte, error) {
	if !w.isAlive() {
		return nil, errKilled
	}
	return w.memory.Get(ctx, name)
}

func (w *watched) List(ctx context.Context, folder string) (map[string]int64, error) {
	if !w.isAlive() {
		return nil, errKilled
	}
	return w.memory.List(ctx, folder)
}

func (w *watched) Delete(ctx context.Context, name string) error {
	if !w.isAlive() {
		return errKilled
	}
	return w.memory.Delete(ctx, name)
}

// atEveryCall runs something on one copy of a store after another, and does something else before a later call each time.
func atEveryCall(m *memory, run func(Shelf), do func(Shelf) error, then func(*memory)) {
	for at := int64(1); ; at++ {
		w := &watched{memory: m.clone(), at: at}
		w.do = func() error { return do(Shelf{w.memory}) }
		run(Shelf{w})
		then(w.memory)
		if w.calls.Load() < at {
			return
		}
	}
}

// wholeNights returns those of a store, which must all be whole.
func wholeNights(t *testing.T, m *memory) Nights {
	t.Helper()
	all, err := Shelf{m}.Nights(t.Context())
	check(t, err)
	for _, night := range all.Finished {
		if lost, err := (Shelf{m}).Verifier().Lost(t.Context(), night); err != nil || len(lost) > 0 || len(all.Unreadable) > 0 {
			t.Fatalf("night %d has lost %v: %v, %v", night.Serial, lost, err, all.Unreadable)
		}
	}
	return all
}

// expectNoWaste prunes all but the last night, and demands that only its objects are left.
func expectNoWaste(t *testing.T, m *memory) {
	t.Helper()
	_, err := Shelf{m}.Prune(t.Context(), Policy{Last: 1, Drop: wholeNights(t, m).Unfinished}, false)
	check(t, err)
	nights, size := wholeNights(t, m).Finished, 0
	for name, data := range m.objects {
		if !strings.HasPrefix(name, rootFolder) && name != rootTwinName(nights[0].Name) {
			size += len(data)
		}
	}
	if len(nights) != 1 || nights[0].Bytes != int64(size) {
		t.Fatalf("%d bytes are left for %+v", size, nights)
	}
}

// twoNights returns an archive that has gained a third day since the second of two nights. The days lie in two months.
func twoNights(t *testing.T) (story, *memory) {
	s, m := inMemory(t), newMemory()
	start := model.Floor(time.Now().UnixMilli(), monthLength) - monthLength - model.Day
	s.declare(hourly("n1", "ayr", &start, 64))
	for n := range int64(3) {
		run := eights("n1", start+n*model.Day, 24)
		run.Epoch, run.Seq = start, 1+24*n
		write(t, s.Client, client.Write{Runs: []client.Run{run}})
		if n < 2 {
			s.night(m)
		}
	}
	return s, m
}

func TestAKilledBackupOrPruneSpoilsNoNight(t *testing.T) {
	waittest.InVirtualTime(t, func(t *testing.T) {
		s, m := twoNights(t)
		kill := func(Shelf) error { return errKilled }
		then := func(m *memory) {
			if len(wholeNights(t, m).Finished) == 0 || s.night(m).Readings != 72 {
				t.Fatal("readings are lost")
			}
			expectNoWaste(t, m)
		}
		atEveryCall(m, func(shelf Shelf) { _, _ = Copier{}.WriteNight(t.Context(), s.Client, shelf, quietly) }, kill, then)
		atEveryCall(m, func(shelf Shelf) { _, _ = shelf.Prune(t.Context(), Policy{Last: 1}, false) }, kill, then)
	})
}

func TestBackupsAndPrunesRunSideBySide(t *testing.T) {
	waittest.InVirtualTime(t, func(t *testing.T) {
		s, m := twoNights(t)
		backUp := func(shelf Shelf) {
			if _, err := (Copier{}).WriteNight(t.Context(), s.Client, shelf, quietly); err != nil {
				t.Error(err)
			}
		}
		prune := func(shelf Shelf) {
			if _, err := shelf.Prune(t.Context(), Policy{Last: 1}, false); err != nil {
				t.Error(err)
			}
		}
		both := func(shelf Shelf) error { backUp(shelf); prune(shelf); return nil }
		for _, run := range []func(Shelf){backUp, prune} {
			atEveryCall(m, run, both, func(m *memory) { expectNoWaste(t, m) })
		}
		former := wholeNights(t, m).Finished
		atEveryCall(m, backUp, func(shelf Shelf) error {
			_, err := shelf.Prune(t.Context(), Policy{Drop: []string{former[0].Name, former[1].Name}}, false)
			return err
		}, func(m *memory) { expectNoWaste(t, m) })
	})
}

func TestABackupThatWasTakenForDeadLeavesNoBrokenNight(t *testing.T) {
	waittest.InVirtualTime(t, func(t *testing.T) {
		s, m := twoNights(t)
		var failure error
		failed := 0
		atEveryCall(m, func(shelf Shelf) { _, failure = Copier{}.WriteNight(t.Context(), s.Client, shelf, quietly) }, func(shelf Shelf) error {
			all, _ := shelf.Nights(t.Context())
			if _, err := shelf.Prune(t.Context(), Policy{Drop: all.Unfinished}, false); err != nil {
				t.Error(err)
			}
			return nil
		}, func(m *memory) {
			if n := len(wholeNights(t, m).Finished); (failure == nil) != (n == 3) {
				t.Fatalf("there are %d nights after %v", n, failure)
			} else if failure != nil {
				failed++
			}
		})
		if failed == 0 {
			t.Error("none was taken for dead")
		}
	})
}

func TestEveryLostObjectIsNamedAndCopiedAgain(t *testing.T) {
	waittest.InVirtualTime(t, func(t *testing.T) {
		s, sound := twoNights(t)
		night := s.night(sound)
		expectNoWaste(t, sound)
		for name, data := range sound.objects {
			flipped := slices.Clone(data)
			flipped[len(data)/2] ^= 1
			for harm, left := range map[string][]byte{"missing": nil, "cut short": data[:len(data)/2], "empty": {}, "flipped": flipped} {
				m := sound.clone()
				if m.objects[name] = left; left == nil {
					delete(m.objects, name)
				}
				all, err := Shelf{m}.Nights(t.Context())
				check(t, err)
				if name == rootName(night.Name) && left == nil {
					if _, err := all.Pick(""); err == nil {
						t.Error("a night exists without its root")
					}
					continue
				}
				lost, err := Shelf{m}.Verifier().Lost(t.Context(), night)
				check(t, err)
				worn, err := Shelf{m}.Worn(t.Context(), all.Finished)
				if named := slices.Concat(lost, worn); err != nil || len(named) != 1 || named[0].Object != name || len(lost) > 0 != sound.isDay(name) {
					t.Errorf("%s is %s, and the night has lost %v, and a copy of %v: %v", name, harm, lost, worn, err)
				}
				if _, err := (Shelf{m}).Prune(t.Context(), Policy{Last: 1}, false); err == nil && harm != "flipped" && sound.isDay(name) {
					t.Errorf("%s is %s, and a prune relies on it", name, harm)
				}
				next := s.night(m)
				lost, err = Shelf{m}.Verifier().Lost(t.Context(), next)
				check(t, err)
				if worn, err := (Shelf{m}).Worn(t.Context(), []Night{next}); err != nil || len(lost)+len(worn) > 0 || next.Readings != 72 {
					t.Errorf("%s was %s, and the next night has %d readings, and has lost %v and %v: %v", name, harm, next.Readings, lost, worn, err)
				}
			}
		}
	})
}

func TestWhichNightsAPruneKeeps(t *testing.T) {
	all := Nights{roots: map[string]int64{}, Unfinished: []string{"2027-02-28T020000Z-killed", "2027-03-01T230000Z-running"}}
	for _, n := range []struct{ name, began, archives string }{
		{"lost", "2026-12-30 02", "a"}, {"jan", "2027-01-31 02", "b"}, {"feb1", "2027-02-01 02", "b"}, {"feb2", "2027-02-02 02", "b"},
		{"early", "2027-03-02 02", "c b"}, {"late", "2027-03-02 14", "c b"},
	} {
		began, err := time.Parse("2006-01-02 15", n.began)
		check(t, err)
		all.roots[rootName(n.name)] = 1
		all.Finished = append(all.Finished, Night{
			Name: n.name, Began: began.UnixMilli(), Archives: strings.Fields(n.archives), Machines: 1, Unvouched: n.name == "early",
		})
	}
	for want, policy := range map[string]Policy{
		"late lost":                {Last: 1},
		"late early lost":          {Last: 2},
		"late feb2 feb1 lost":      {Daily: 3},
		"late feb2 jan lost":       {Daily: 1, Monthly: 3},
		"early feb2 lost":          {Last: 1, Drop: []string{"late"}},
		"late early feb2 feb1 jan": {Drop: []string{"lost"}},
	} {
		kept, removed, err := policy.split(all)
		var names []string
		for _, night := range kept {
			names = append(names, night.Name)
		}
		if got := strings.Join(names, " "); err != nil || got != want || len(kept)+len(removed) != 7 || removed[0] != all.Unfinished[0] {
			t.Errorf("%+v keeps %s, and removes %s: %v; want it to keep %s", policy, got, removed, err, want)
		}
	}
}

// onPut does something once, before it takes any readings.
type onPut struct {
	*memory
	once chan func()
}

func afterFirstReadings(m *memory, do func()) onPut {
	o := onPut{m, make(chan func(), 1)}
	o.once <- do
	return o
}

func (o onPut) Put(ctx context.Context, name string, data []byte) error {
	if strings.HasPrefix(name, dataFolder) {
		(<-o.once)()
		o.once <- func() {}
	}
	return o.memory.Put(ctx, name, data)
}
