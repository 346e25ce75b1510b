package backup

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/base/waittest"
	"github.com/lacuna-archive/lacuna/internal/lab/nodetest"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// fragile is an archive in virtual time that can go back to old disks.
type fragile struct {
	story
	cluster *nodetest.Cluster
	start   int64
	disks   []string
}

func newFragile(t *testing.T) *fragile {
	cluster := nodetest.StartInMemory(t, 3)
	return &fragile{story: story{t, cluster.Client()}, cluster: cluster, start: model.Floor(time.Now().UnixMilli(), monthLength) - monthLength - 2*model.Day}
}

func withFragile(t *testing.T, test func(*fragile)) {
	t.Parallel()
	waittest.InVirtualTime(t, func(t *testing.T) { test(newFragile(t)) })
}

// load declares a machine, and saves one value for each hour of a day.
func (f *fragile) load(name string, day int64, value float64) {
	f.Helper()
	if !slices.Contains(f.names(), name) {
		f.declare(hourly(name, "ayr", &f.start, 64))
	}
	f.take(name, f.start, 1+24*day, f.start+day*model.Day, slices.Repeat([]float64{value}, 24)...)
}

func (f *fragile) restart(each func(i int, dir string)) {
	for i := range 3 {
		f.cluster.Stop(i)
	}
	time.Sleep(time.Second)
	for i := range 3 {
		each(i, f.cluster.Config(i).Dir)
		f.cluster.Start(i)
		f.cluster.Config(i).TrustDisk = false
	}
	f.cluster.WaitReady()
}

func (f *fragile) copyDisks() {
	f.disks = []string{f.TempDir(), f.TempDir(), f.TempDir()}
	f.restart(func(i int, dir string) {
		check(f, errors.Join(os.RemoveAll(dir+"/reserve"), os.CopyFS(f.disks[i], os.DirFS(dir))))
	})
}

func (f *fragile) goBack(trustDisk bool) {
	f.restart(func(i int, dir string) {
		f.cluster.Reboot(i)
		f.cluster.Wipe(i)
		f.cluster.Config(i).TrustDisk = trustDisk
		check(f, os.CopyFS(dir, os.DirFS(f.disks[i])))
		check(f, os.RemoveAll(dir+"/inventory/progress")) // like snapshots of one instant, the copies do not show their age
	})
	f.Client = f.cluster.Client() // one without a receipt
}

// expectPrune has a prune keep only the last night, and expects it to hold some others back.
func (s story) expectPrune(m *memory, needed ...Night) {
	s.Helper()
	pruned, err := Shelf{m}.Prune(s.Context(), Policy{Last: 1}, false)
	isSame := func(a Needed, b Night) bool { return a.Name == b.Name && a.Why != "" }
	if err != nil || len(pruned.Kept) != 1+len(needed) || !slices.EqualFunc(pruned.Needed, needed, isSame) {
		s.Fatalf("the prune gives %+v, %v; want it to need %d nights", pruned, err, len(needed))
	}
}

func TestABackupStaysUntilALaterOneHasAllOfIt(t *testing.T) {
	for lost, change := range map[string]func(*fragile){
		"readings": func(f *fragile) { f.load("n1", 1, 8) },
		"machine":  func(f *fragile) { f.declare(hourly("n2", "ayr", &f.start, 64)) },
		"stream": func(f *fragile) {
			f.declare(client.Machine{Name: "n1", Streams: map[string]client.Stream{"load": {Period: client.Hour}}})
		},
		"term": func(f *fragile) {
			f.declare(client.Machine{Name: "n1", Term: 2, Since: new(f.start + 9*model.Day), Site: "troon"})
		},
		"retraction": func(f *fragile) {
			f.declare(client.Machine{Name: "n1", Retracted: map[string][]client.Span{"jobs": {{From: f.start, To: f.start + model.Hour}}}})
		},
		"limit": func(f *fragile) {
			f.declare(client.Machine{Name: "n1", Streams: jobsAs(client.Stream{Max: new(client.Float(99))})})
		},
		"history": func(f *fragile) {
			f.declare(client.Machine{Name: "n1", Streams: jobsAs(client.Stream{History: new(f.start - model.Day)})})
		},
		"hold": func(f *fragile) {
			f.declare(client.Machine{Name: "n1", Term: 2, Since: new(f.start + 9*model.Day), Streams: jobsAs(client.Stream{Hold: 9 * client.Hour})})
		},
		"void": func(f *fragile) { f.void("n1") },
	} {
		t.Run(lost, func(t *testing.T) {
			withFragile(t, func(f *fragile) {
				m := newMemory()
				f.load("n1", 0, 8)
				f.copyDisks()
				change(f)
				night, file := f.night(m), backUp(f.T, f.Client)
				replace := func() error {
					return CheckReplaces(f.Context(), bytes.NewReader(file), bytes.NewReader(backUp(f.T, f.Client)))
				}
				f.goBack(lost == "readings")
				f.load("n1", 3, 8)
				f.night(m)
				f.expectPrune(m, night)
				if err := replace(); !errors.As(err, new(*Lack)) {
					f.Errorf("replacing the file gives %v", err)
				}
				f.restoreNight(m, night).night(m)
				f.expectPrune(m)
				check(f, replace())
			})
		})
	}
}

// void hides a machine's first hour.
func (f *fragile) void(name string) {
	_, err := f.Declare(f.Context(), wire.Correcting([]wire.Correction{
		{ID: "0123456789abcdef", Kind: wire.Voided, Machine: name, From: f.start, To: f.start + model.Hour, Reason: "a broken script"},
	}))
	check(f, err)
}

func TestANightAfterARollbackHasTheArchivesOwnValues(t *testing.T) {
	for _, name := range []string{"wrong", "other"} {
		t.Run(name, func(t *testing.T) {
			withFragile(t, func(f *fragile) {
				m := newMemory()
				f.load("first", 0, 1)
				f.copyDisks()
				f.load("wrong", 1, 60)
				before := f.night(m)
				f.goBack(false)
				f.load(name, 1, 2)
				after := f.night(m)
				inMemory(f.T).restoreNight(m, after).expectState(0, f.state(0))
				if f.expectPrune(m, before); after.Added == after.Bytes {
					f.Error("the day that was still true was copied again")
				}
			})
		})
	}
}

func TestANightNoticesARollbackThatLeftNoBreak(t *testing.T) {
	withFragile(t, func(f *fragile) {
		m := newMemory()
		f.load("n1", 3, 1)
		f.night(m)
		f.copyDisks()
		f.load("n1", 0, 60)
		before := f.night(m)
		f.goBack(false)
		f.load("n1", 0, 2)
		cluster, err := f.CurrentCluster(f.Context())
		check(f, err)
		before.Break = cluster.Break
		packer, err := zstd.NewWriter(nil)
		check(f, errors.Join(err, (&nightWriter{shelf: Shelf{m}, packer: packer}).putRoot(f.Context(), rootName(before.Name), before)))
		inMemory(f.T).restoreNight(m, f.night(m)).expectState(0, f.state(0))
	})
}

func TestANightStaysForItsLastPause(t *testing.T) {
	withFragile(t, func(f *fragile) {
		m := newMemory()
		f.load("n1", 0, 8)
		f.copyDisks()
		write(f.T, f.Client, client.Write{Marks: []client.Mark{{Machine: "n1", Metric: "jobs", Seq: 24, Through: f.start + 9*model.Day}}})
		night := f.night(m)
		f.goBack(true)
		f.night(m)
		f.expectPrune(m, night)
	})
}

func TestAVouchProvesNoReadingRestored(t *testing.T) {
	withFragile(t, func(f *fragile) {
		m, fresh := newMemory(), inMemory(f.T)
		f.load("n1", 0, 8)
		f.load("n1", 3, 8)
		night := f.night(m)
		if _, err := (Options{}).RestoreNight(f.Context(), fresh.Client, Shelf{&watched{memory: m, at: 6, do: func() error { return errKilled }}}, night, quietly); err == nil {
			f.Fatal("the restore was not interrupted")
		}
		vouch(f.T, fresh.Client)
		if half := fresh.night(m); half.Readings != 24 {
			f.Fatalf("%d readings were restored", half.Readings)
		}
		f.expectPrune(m, night)
		fresh.restoreNight(m, night).night(m)
		f.expectPrune(m)
	})
}

func TestARestoredArchivesBackupsReplaceTheLostOnes(t *testing.T) {
	withFragile(t, func(f *fragile) {
		facts := f.slowHistories(rand.New(rand.NewPCG(5, 6)))
		f.writeAll(facts[:2*len(facts)/3])
		for _, days := range []int64{1000, 100} {
			m := newMemory()
			f.keepDays(days)
			fresh := inMemory(f.T).restoreNight(m, f.night(m))
			fresh.night(m)
			f.expectPrune(m)
			check(f, CheckReplaces(f.Context(), bytes.NewReader(backUp(f.T, f.Client)), bytes.NewReader(backUp(f.T, fresh.Client))))
		}
	})
}

func TestANewClustersShorterRetentionProvesNothingExpired(t *testing.T) {
	withFragile(t, func(f *fragile) {
		m, fresh := newMemory(), inMemory(f.T)
		f.load("n1", 0, 8)
		night := f.night(m)
		fresh.keepDays(7)
		fresh.restore(backUp(f.T, f.Client)).night(m)
		f.expectPrune(m, night)
	})
}

func TestAResetOrAnExpiryLetsANightGo(t *testing.T) {
	withFragile(t, func(f *fragile) {
		m, now := newMemory(), model.Floor(time.Now().UnixMilli(), 1000)
		f.load("retired", 0, 8)
		f.declare(secondly("n1", now-model.Hour))
		f.take("n1", 0, 1, now+300_000, 50)
		f.night(m)
		check(f, f.ResetMachine(f.Context(), "n1"))
		f.declare(client.Machine{Name: "retired", End: new(f.start + model.Day)})
		f.keepDays(7)
		f.night(m)
		f.expectPrune(m)
	})
}

// firstDayOf returns the name of an object of readings, in a store with one night.
func firstDayOf(m *memory) string {
	names := slices.Collect(maps.Keys(m.objects))
	return names[slices.IndexFunc(names, func(name string) bool { return strings.HasSuffix(name, "-1") })]
}

func (m *memory) flip(name string) {
	m.objects[name] = slices.Clone(m.objects[name])
	m.objects[name][len(m.objects[name])/2]++
}

func TestARepairOutlastsABackupBesideIt(t *testing.T) {
	withFragile(t, func(f *fragile) {
		f.load("n1", 0, 8)
		for _, repairsFirst := range []bool{true, false} {
			m := newMemory()
			f.night(m)
			m.flip(firstDayOf(m))
			beside := sync.OnceFunc(func() {
				_, err := Copier{Repair: !repairsFirst}.WriteNight(f.Context(), f.Client, Shelf{m}, quietly)
				check(f, err)
			})
			_, err := Copier{Repair: repairsFirst}.WriteNight(f.Context(), f.Client, Shelf{m}, func(_, _ int64) { beside() })
			check(f, err)
			f.expectPrune(m)
			expectNoWaste(f.T, m)
		}
	})
}

func TestADamagedNightReplacesNoWholeOne(t *testing.T) {
	withFragile(t, func(f *fragile) {
		m := newMemory()
		f.load("n1", 0, 8)
		whole := f.night(m)
		f.load("n1", 1, 8)
		m.flip(monthFolder(model.Floor(f.start, monthLength)) + "/" + f.night(m).Name + "-1")
		f.expectPrune(m, whole)
	})
}

// failing gives an error for one object, which it still lists.
type failing struct {
	*memory
	name string
	err  error
}

func (f failing) Get(ctx context.Context, name string) ([]byte, error) {
	if name == f.name {
		return nil, &fs.PathError{Op: "read", Path: name, Err: f.err}
	}
	return f.memory.Get(ctx, name)
}

func TestWhatIsListedAndCannotBeReadIsNotPassedOver(t *testing.T) {
	withFragile(t, func(f *fragile) {
		m := newMemory()
		f.load("n1", 0, 8)
		f.night(m)
		day, last := firstDayOf(m), f.night(m)
		all, err := Shelf{failing{m, rootName(last.Name), fs.ErrNotExist}}.Nights(f.Context())
		check(f, err)
		if night, err := all.Pick(""); err == nil {
			f.Errorf("night %d is taken for the last", night.Serial)
		}

		shelf := Shelf{failing{m, day, syscall.EIO}}
		if lost, err := shelf.Verifier().Lost(f.Context(), last); err != nil || len(lost) != 1 {
			f.Errorf("it has lost %v: %v", lost, err)
		}
		_, err = Copier{Repair: true}.WriteNight(f.Context(), f.Client, shelf, quietly)
		check(f, err)
		if _, err := shelf.Prune(f.Context(), Policy{Last: 1}, false); err != nil || m.objects[day] != nil {
			f.Errorf("the unreadable object stays after the repair: %v", err)
		}
	})
}

func TestAPruneLeavesAShelfWithinItsOwn(t *testing.T) {
	withFragile(t, func(f *fragile) {
		outer, inner := newMemory(), newMemory()
		f.load("n1", 0, 8)
		f.night(outer)
		f.night(inner)
		for _, folder := range []string{"data/", "index/", "nights/", "data/2027-01-01/"} {
			for name, data := range inner.objects {
				outer.objects[folder+name] = data
			}
		}
		before := len(outer.objects)
		if f.expectPrune(outer); len(outer.objects) != before {
			f.Errorf("%d of %d objects are left", len(outer.objects), before)
		}
	})
}

func TestARestoreIntoItsOwnArchiveDropsNoTermAndNoVoid(t *testing.T) {
	withFragile(t, func(f *fragile) {
		f.load("n1", 0, 8)
		f.copyDisks()
		f.declare(client.Machine{Name: "n1", Term: 2, Since: new(f.start + model.Day), Site: "troon"})
		f.load("n1", 1, 5)
		f.void("n1")
		file := f.backUpAfter(2)
		f.goBack(true)
		f.load("n1", 2, 1)
		f.expectClashes(Options{}, file, Overtaken, "n1")
		f.told(Options{OneMachine: []string{"n1"}}, file)
		split := f.backUpAfter(3)
		for _, s := range []story{f.restore(file, split), inMemory(f.T).restore(split, split, file)} {
			if a := f.jobsOn(s, 2, "sum"); a.Stored != 24 {
				f.Errorf("the last day has %d readings", a.Stored)
			}
			for day, want := range []struct {
				site   string
				sum    float64
				stored int64
			}{{"ayr", 23 * 8, 23}, {"troon", 24 * 5, 24}} {
				from := f.start + int64(day)*model.Day
				a, err := s.Query(f.Context(), client.Query{Metric: "jobs", Over: "sum", Match: `site="` + want.site + `"`, From: from, To: from + model.Day})
				if check(f, err); a.Stored != want.stored || a.Series[0].Lower[0] > want.sum || a.Series[0].Upper[0] < want.sum {
					f.Errorf("got %+v, want %+v", a, want)
				}
			}
		}
	})
}

func TestAStreamIsBackedUpFromItsOwnHorizon(t *testing.T) {
	withFragile(t, func(f *fragile) {
		f.load("n1", 0, 8)
		other := scraped(0, "jobs")
		seam := f.start + model.Day
		target := other.Streams[nodeTarget]
		target.Start = &seam
		f.declare(client.Machine{Name: "n1", Streams: map[string]client.Stream{"jobs": {End: &seam}}})
		f.declare(client.Machine{Name: "n1", Term: 2, Since: &seam, Streams: map[string]client.Stream{nodeTarget: target}})
		check(f, f.SetRetention(f.Context(), wire.RetentionChange{Retention: "5d", Target: new("node"), Confirm: true}))
		_, totals, err := Check(bytes.NewReader(backUp(f.T, f.Client)))
		if night := f.night(newMemory()); err != nil || totals.Readings != 24 || night.Readings != 24 {
			f.Errorf("the file has %+v, and the night %d readings: %v", totals, night.Readings, err)
		}
	})
}

func TestANightOfAMachineThatStartsIn1970(t *testing.T) {
	withFragile(t, func(f *fragile) {
		m := newMemory()
		f.declare(hourly("early", "ayr", new(int64(0)), 64), hourly("late", "ayr", new(int64(0)), 64))
		f.take("early", 0, 1, 20*model.Day, 8)
		f.night(m)
		f.take("late", 0, 1, f.start, 8)
		inMemory(f.T).restoreNight(m, f.night(m)).expectState(0, f.state(0))
	})
}
