package spool

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/feed/spool/recordlog"
)

// drain takes all that a spool would send, as "machine epoch/number=value", in order.
func drain(t *testing.T, s *Spool) (readings []string) {
	t.Helper()
	for _, source := range s.sources {
		source.Start = origin
	}
	s.resweep()
	for _, lane := range []client.Lane{client.Live, client.Backlog} {
		l := s.lend(lane)
		for _, run := range l.write.Runs {
			for i, value := range run.Values {
				readings = append(readings, fmt.Sprintf("%s %d/%d=%v", run.Machine, run.Epoch-origin, run.Seq+int64(i), value))
			}
		}
		s.settleLoan(l, client.WriteResult{})
	}
	slices.Sort(readings)
	return readings
}

// takeDistinct gives each of some machines its own number as a reading.
func takeDistinct(t *testing.T, s *Spool, prefix string, slot int64) (broken bool) {
	t.Helper()
	must(t, s.Update(func(tx *Tx) {
		for i := range 4 {
			source, _ := tx.Source(fmt.Sprint(prefix, i), "load", 30_000)
			if broken = source.Broken; broken {
				tx.Restart(source, origin+slot*30_000)
			}
			_ = tx.Take(source, origin+slot*30_000, float64(i))
		}
	}))
	return broken
}

// harm damages the first bytes of some data in one of the ways of disks.
func harm(random *rand.Rand, data []byte, used int) []byte {
	data, at := bytes.Clone(data), random.IntN(used)
	switch random.IntN(5) {
	case 0:
		return data[:at]
	case 1:
		clear(data[at:min(at+512, used)])
	case 2:
		copy(data[at:min(at+512, used)], data[random.IntN(used):])
	default:
		data[at] ^= 1 << random.IntN(8)
	}
	return data
}

// checkDamaged opens damaged copies of a file. Each must send some of the readings and no others.
func checkDamaged(t *testing.T, data []byte, used, copies int, all []string) (kept int) {
	t.Helper()
	random := rand.New(rand.NewPCG(3, 4))
	for i := range copies {
		dir := t.TempDir()
		must(t, os.WriteFile(filepath.Join(dir, recordlog.HeadName), harm(random, data, used), 0o600))
		s := open(t, dir)
		// New sources must not inherit the entries of lost ones.
		takeDistinct(t, s, "new", 100)
		got := drain(t, s)
		old := slices.DeleteFunc(slices.Clone(got), func(r string) bool { _, ok := slices.BinarySearch(all, r); return !ok })
		if waiting, _ := s.Status(); len(got) != len(old)+4 || waiting != 0 {
			t.Fatalf("copy %d sent %q, and %d bytes still wait", i, got, waiting)
		}
		kept += len(old)
		must(t, errors.Join(s.Close(), os.RemoveAll(dir)))
	}
	return kept
}

func TestDamageCostsOnlyWhatItTouches(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	s := open(t, dir)
	for slot := range int64(20) {
		takeDistinct(t, s, "n", slot)
	}
	data, err := os.ReadFile(filepath.Join(dir, recordlog.HeadName))
	must(t, err)
	data = bytes.TrimRight(data, "\x00")
	const copies = 40
	all := drain(t, s)
	if kept := checkDamaged(t, append(data, 0, 0, 0), len(data), copies, all); kept < copies*len(all)*3/4 {
		t.Errorf("only %d readings of %d were kept", kept, copies*len(all))
	}
}

func TestDamagedFormat1Opens(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), recordlog.HeadName)
	writeFormat1(t, path, goldenFormat1(t))
	data, err := os.ReadFile(path)
	must(t, err)
	all := []string{"n0 0/1=1", "n0 0/2=1", "n1 0/1=1", "n1 0/2=1"}
	checkDamaged(t, data, len(bytes.TrimRight(data, "\x00")), 30, all)

	// One flipped bit in a key used to move the other sources up by one.
	values, dir := goldenFormat1(t), t.TempDir()
	values[slices.IndexFunc(values, func(v stored) bool { return v.bucket == "sources" })].key[6] ^= 1
	writeFormat1(t, filepath.Join(dir, recordlog.HeadName), values)
	if got := drain(t, open(t, dir)); len(got) > 0 {
		t.Errorf("got %q from sources whose ids are in doubt", got)
	}
}

func TestDamageBreaksTheNumberingOnce(t *testing.T) {
	dir := t.TempDir()
	s := open(t, dir)
	takeDistinct(t, s, "n", 0)
	takeDistinct(t, s, "n", 1)
	path := filepath.Join(dir, recordlog.HeadName)
	data, err := os.ReadFile(path)
	must(t, err)
	data[len(bytes.TrimRight(data, "\x00"))-1] ^= 1
	must(t, os.WriteFile(path, data, 0o600))
	// The running program finds it too, and goes on.
	if got := drain(t, s); len(got) != 4 {
		t.Errorf("got %q, want the first readings", got)
	}
	for slot, want := range []bool{true, false} {
		must(t, s.Close())
		s = open(t, dir)
		if broken := takeDistinct(t, s, "n", 2+int64(slot)); broken != want {
			t.Errorf("start %d: broken is %v", slot, broken)
		}
	}
}

func TestIdleSourcesMakeRoom(t *testing.T) {
	dir := t.TempDir()
	s := open(t, dir)
	s.maxSources = 8
	takeDistinct(t, s, "gone", 0)
	drain(t, s)
	takeDistinct(t, s, "unsent", 0)
	takeDistinct(t, s, "live", (time.Now().UnixMilli()-origin)/30_000)
	must(t, s.Update(func(tx *Tx) {
		if _, err := tx.Source("extra", "load", 30_000); !errors.Is(err, ErrTooManySources) {
			t.Errorf("got %v, with no idle source left", err)
		}
	}))
	must(t, s.Close())
	if s = open(t, dir); len(s.sources) != 8 || len(drain(t, s)) != 8 {
		t.Errorf("%d sources are left", len(s.sources))
	}
}

func TestExpiredSourcesAreForgottenAndNeverDeclared(t *testing.T) {
	dir := t.TempDir()
	s := open(t, dir)
	takeDistinct(t, s, "sent", 0)
	drain(t, s)
	takeDistinct(t, s, "expired", 0)
	takeDistinct(t, s, "kept", 10)
	must(t, s.Close())
	s = open(t, dir)
	if due, _ := s.chores(); len(due.undeclared) != 8 {
		t.Errorf("%d sources would be declared, want the 8 with readings", len(due.undeclared))
	}
	s.horizon = origin + 5*30_000
	due, _ := s.chores()
	sent := drain(t, s)
	if s.forgetExpired(); len(due.undeclared) != 4 || len(sent) != 4 || len(s.sources) != 4 {
		t.Errorf("%d sources would be declared, %d readings were sent, and %d sources are left", len(due.undeclared), len(sent), len(s.sources))
	}
}
